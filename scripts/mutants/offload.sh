# shellcheck shell=bash
# What keeps offloaded points exact, and from being lost.
mutant offload-block-sum storage/remote/fetch.go '!b.seed(block).matches(b.frame(frames, block))' 'false' ./internal/storage/remote
mutant offload-block-place storage/remote/object.go 'd.ResetWithSeed(uint64(s))' 'd.Reset()' ./internal/storage/remote
mutant offload-cache-sum storage/remote/cache.go ' || !b.seed(block).matches(frame)' '' ./internal/storage/remote
mutant offload-bad-source storage/remote/object.go 'f.whole.Sum64() != f.ref.Checksum' 'false' ./internal/storage/remote
mutant offload-hedge storage/remote/fetch.go 'r.hedged >= mostHedges' 'false' ./internal/storage/remote
mutant offload-read-back storage/remote/remote.go 'whole := xxhash.New()' 'whole := xxhash.New(); if whole != nil { return nil }' ./internal/sim/promises -run SpoilsUploads
mutant offload-mounted storage/offload/owner.go 'func (s *Service) mustOwn(ctx context.Context, id uint64) error {' 'func (s *Service) mustOwn(ctx context.Context, id uint64) error { if id != 0 { return nil }' ./internal/sim/promises -run NotMounted
mutant offload-shared-store storage/offload/change.go 'err != nil || req.Trial' 'true || req.Trial' ./internal/sim/promises -run DoesNotShare
mutant offload-delay storage/offload/sweep.go 'w.Runtime.Now()-since >= delay' 'true' ./internal/sim/promises -run ByTheDelay
mutant offload-site storage/offload/owner.go ' && tt.samePlace(s.here())' '' ./internal/sim/promises -run NeitherACopy
mutant offload-yield storage/offload/owner.go 'tt.Shared = true' '' ./internal/sim/promises -run NeitherACopy
mutant offload-open-job storage/offload/judge.go 'slices.Contains(open, o.Upload.Job)' 'len(open) < 0' ./internal/sim/promises -run LongUpload
mutant offload-other-groups storage/offload/judge.go 'if named[o] ||' 'if named[o] && o.Upload.Group == req.Group ||' ./internal/sim/promises -run ParentHasDropped
mutant offload-heir storage/home/offload.go 'upTo = r.state.Stats().Copied' '' ./internal/sim/promises -run OlderThanTheOffload
mutant offload-backup backup/describe.go 'f.Ref.Object = nil' '' ./internal/sim/promises -run BackupOfOffloaded
mutant offload-no-repair storage/state/manifest.go '!ok && !f.ref.Offloaded()' '!ok' ./internal/sim/promises -run CopiesNoOffloaded
mutant offload-own-limiter gateway/offloaded.go 'return q.gw.farLimiter' 'return q.gw.limiter' ./internal/gateway -run WaitsForAStoreKeepsNothing
mutant offload-promised storage/holder/offloaded.go 'c.promises == promises' 'c.promises >= promises' ./internal/storage/holder -run Offloaded
mutant offload-copied-store storage/offload/claim.go 'err == nil && !same' 'err == nil && !same && false' ./internal/sim/promises -run MovingToACopy
mutant offload-left-for-heir storage/offload/progress.go '&& !g.MovesLast()' '&& false' ./internal/sim/promises -run WasLeft
mutant offload-mark-stores storage/offload/mark.go 'return id != to' 'return id != to && false' ./internal/storage/offload -run AMarkNeeds
mutant offload-mark-job storage/offload/mark.go 'left && id.Job <= within.Job' 'left' ./internal/storage/offload -run WithinAMark
mutant offload-delete-slot storage/home/erase.go 'known.needsStore(tally)' 'false' ./internal/sim/promises -run WaitForAStore
mutant offload-listed-size storage/offload/losses.go 'ref.Size == 0 || ' 'true || ' ./internal/sim/promises -run AnObjectThatIsDamaged
mutant offload-read-damage storage/remote/fetch.go 'c.damage.note(b)' '' ./internal/sim/promises -run AnObjectThatIsDamaged
mutant offload-dead-damage storage/offload/losses.go 's.forgetDead(ctx, damaged)' '' ./internal/sim/promises -run AnObjectThatIsDamaged
mutant offload-blank storage/offload/owner.go 'errors.Is(err, store.ErrFull)' 'false' ./internal/sim/promises -run AFullOffloadStore
mutant offload-foreign-blank storage/offload/sweep.go 'at != 0 && ' 'false && ' ./internal/sim/promises -run AFullOffloadStore
mutant offload-spare-store storage/offload/claim.go 'case spare:' 'case false:' ./internal/sim/promises -run FormerStore
mutant offload-probe-first storage/offload/claim.go 'return s.probeAll(ctx, &probeRequest{Store: at, Trial: key})' 'return nil' ./internal/sim/promises -run RefusedTakeOver
mutant offload-among-backups storage/offload/claim.go ' && known == 0' '' ./internal/sim/promises -run BackupsAround
mutant proxy-refusal storage/store/answers.go ' || slices.Contains(lastingStatus, status)' '' ./internal/storage/store -run NotS3s
mutant offload-side-wait storage/sides/fetch.go 'ended, farPatience)' 'ended, time.Hour)' ./internal/sim/promises -run SideFilesThatWait
mutant offload-side-slot storage/sides/build.go 'building = s.buildingFar' '' ./internal/sim/promises -tags checked -run SideFilesThatWait
mutant offload-purge-turn storage/upkeep/scheduler.go 'return pace.RewriteOffloaded' '' ./internal/sim/promises -run APurgeThatWaits
