# shellcheck shell=bash
# One process for each member, copies of a cluster, and disks from when a node was alone.
unit=./internal/membership simulated=./internal/sim/promises
mutant twin-admitted membership/roster.go 'case in.Own != p.highest:' 'case false:' $unit
mutant twin-stays-connected membership/roster.go $'p.hangUp()\n\tif p.heard' 'if p.heard' $unit
mutant twin-forgotten membership/roster.go 'r.settle(id)' '' $unit
mutant twin-untold membership/roster.go 'append(r.fellows(to), to)' '[]cluster.NodeID{to}' $unit
mutant twin-takes-back membership/run.go 'case highest.comparePlaces(last) == 0:' 'case true:' $unit
mutant twin-beside-holder membership/claim.go 'if g.ID == c.self.Node && (' 'if false && (' $simulated -run OldClones
mutant twin-ends-successor membership/claim.go '(!replaced ||' '(true ||' $unit -run Claims
mutant old-clones membership/claim.go 'case said && !stale,' 'case said && (!stale || true),' $simulated -run OldClones
mutant removed-votes membership/roster.go 'case p.removed && t.votes:' 'case false:' $unit
mutant foreign-runs membership/directory.go 'b.runs.ClusterID != t.ClusterID' 'false' $unit
mutant foreign-log membership/directory.go 'b.hasLog && b.damage == nil' 'false' $unit
mutant create-over-slices membership/create.go '== ".slice"' '== ".none"' $unit
mutant copy-admitted membership/roster.go 'if !sameSite(in.Site, r.site) {' 'if false {' $simulated -run NeverCaptures
mutant copy-without-site membership/strangers.go 'in.Site == 0 &&' 'false &&' $unit
mutant lone-stranger membership/strangers.go 'case outgrownBy(t, m.id, r.Node):' 'case false:' $simulated -run WronglyBelieved
mutant copy-keeps-site membership/claim.go 'return verdict{run: own, site: c.newSite()}' 'return verdict{run: own, site: c.site}' $simulated -run NeverCaptures
mutant copy-asks-original membership/claim.go 'if said || !c.moves() ||' 'if true || said ||' $simulated -run StartsSlowly
mutant copy-goes-back membership/claim.go 'theirs >= c.site {' 'true {' $unit -run Claims
mutant copy-is-heard membership/hello.go 'h.Run.Node != 0 && sameSite(h.Site, w.Site)' 'h.Run.Node != 0' $simulated -run OriginalsSeeds
mutant site-not-followed membership/seeds.go 'if g.Site > site &&' 'if false && g.Site > site &&' $simulated -run FollowsItsNewSeeds
mutant lone-believed node/history.go 'return len(silent) > 0' 'return len(silent) < 0' $simulated -run OldLoneDiskNeverServes
mutant lone-one-seed membership/seeds.go 'return addr == seed })' 'return true })' $simulated -run WaitsForEverySeed
mutant lone-admits-any membership/join.go 'p.mayAdmit(ctx, n, newcomer)' 'error(nil)' $simulated -run AdmitsOnlyItsSeeds
mutant vouch-callers membership/seeds.go 'p.callers()...' 'p.callers()[:0]...' ./internal/node/server -run AsksItsCallers
mutant grown-without-seeds membership/process.go 'err = p.requireSeeds()' '' $simulated -run DoesNotStartWithoutSeeds
mutant twin-draws-calls membership/hello.go 'm.runs.highest(h.Run.Node) == h.Run' 'true' $unit -run DrawsNoCalls
mutant seeds-forgotten membership/claim.go 'slices.Contains(c.lastSeeds, addr)' 'false' $simulated -run NeverUpdated
mutant clone-asks-once membership/place.go 'v = p.confirm(ctx, c)' '' $simulated -run PausedAsksAgain
mutant site-unsaved membership/hello.go 'if begun &&' 'if (begun || true) &&' $simulated -run FounderCannotSave
