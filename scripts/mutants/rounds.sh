# shellcheck shell=bash
# The tick, and the log's segments and checkpoints.
mutant tick-never-longer replication/control/tick.go 'if share > busyShare {' 'if false {' ./internal/sim/overload -run OnlyWhileSomeNodeIsBusy
mutant tick-never-shorter replication/control/tick.go 'return min(needed, enough)' 'return needed' ./internal/sim/overload -run OnlyWhileSomeNodeIsBusy
mutant tick-takes-a-bursts-cores replication/control/tick.go 'if queried && share' 'if false && share' ./internal/sim/overload -run WhileQueriesFillANode
mutant tick-ignores-queries replication/control/tick.go '&& c.cfg.QueriesWait()' '&& false' ./internal/sim/overload -run GrowsAsSoonAsAQueryWaits
mutant log-unsalted replication/raftlog/state.go 'return uint32(h.Salt)' 'return 1' ./internal/replication/raftlog -run StaleBatches
mutant log-spare-unsynced replication/raftlog/log.go 'l.publish(path, path+tempSuffix)' 'l.cfg.FS.Rename(path, path+tempSuffix)' ./internal/replication/raftlog -run OutlastsLossesOfPower
mutant log-salted-early replication/raftlog/reuse.go ' && l.cfg.MayReuse()' '' ./internal/replication/raftlog -run OnlyOnceTheyMayBe
mutant log-salted-alone replication/raftlog/reuse.go ' && !l.votesAloneAfter(updates)' '' ./internal/replication/raftlog -run CanBeSalvaged
mutant bundle-awaits-seal storage/home/bundle.go 'r.loggedSeals.Load() > 0' 'r.loggedSeals.Load() < 0' ./internal/sim/overload -run SealHoldsUpNoOther
mutant checkpoint-with-heads replication/consensus/checkpoint.go 'g.sinceBytes-bufferedWeight*g.buffered' 'g.sinceBytes-2*g.buffered' ./internal/replication/consensus -run CheckpointsFollowSeals
mutant checkpoint-before-heir replication/consensus/checkpoint.go 'r.leader != 0 && r.earns' 'r.earns' ./internal/sim/promises -run SlowHeirIsNotDeposed
mutant tick-crowds-queries replication/control/tick.go 'share *= queriedWeight' 'share *= 1' ./internal/sim/overload -run KeepsMoreOfItsCoresIdle
mutant backfill-takes-cores gateway/write/line.go 'case yields:' 'case yields && false:' ./internal/sim/overload -run OnlyABackfillGivesWay
mutant late-seals-all storage/home/seal.go 'if r.sealer.only != nil {' 'if false {' ./internal/sim/overload -run SealOnlyTheirDevices
mutant tick-below-a-trip replication/control/tick.go 'tick < time.Duration(p.cover.Load())' 'false' ./internal/sim/overload -run NoShorterThanSlowSyncs
mutant replay-tiers storage/upkeep/merges.go ' && uint64(last-firstEnd) >= half/2' '' ./internal/storage/upkeep -run SealsOfAReplay
mutant tick-ignores-batches replication/control/tick.go '|| c.isThrifty()' '' ./internal/sim/overload -run MostPostsAreBatches
mutant burst-in-steps gateway/write/pace.go 'if l.isPressed(now) &&' 'if false &&' ./internal/sim/overload -run BurstOfLivePosts
mutant tick-ignores-a-queue gateway/write/travel.go ' || l.lanes[0].stands(began)' '' ./internal/sim/overload -run WhileALineStands
mutant sluggish-leads replication/consensus/steer.go 'heir = s.fitHeir(s.want)' '' ./internal/sim/overload -run SluggishLeader
mutant sluggish-regains net/liveness/pulses.go ' || ps.lateness.sluggish' '' ./internal/sim/overload -run SluggishLeader
mutant all-sluggish net/liveness/sluggish.go '+2*others[len(others)/2]' '' ./internal/sim/overload -run AllSluggish
mutant cut-for-each-gateway gateway/write/trip.go 'ofTick(parcels))' 'uncovered(parcels))' ./internal/sim/overload -run ShareOneCut
mutant sync-for-each-leader storage/home/bundle_count.go 's.Host.BeginTick(wait)' '' ./internal/sim/overload -run ShareOneSync
mutant fleet-as-batches gateway/write/pace.go 'fleetPosts = 32' 'fleetPosts = 1 << 30' ./internal/sim/overload -run AFleetOfLargePosts
mutant loaded-is-sluggish net/liveness/sluggish.go ' && !l.loaded' '' ./internal/sim/overload -run OwnWorkSlows
mutant wedged-leads replication/consensus/steer.go 'heir = s.withoutHalted().fittest(false)' '' ./internal/sim/promises -run TakesUnderHalf
mutant halted-heir replication/consensus/steer.go '!f.halted && f.steady' 'f.steady' ./internal/sim/promises -run TakesUnderHalf
