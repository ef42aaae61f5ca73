# shellcheck shell=bash
mutant sides-trimmed-is-whole storage/sides/store.go 'f.omitted&^spare == 0' 'f.omitted&^(spare|coarse) == 0' ./internal/sim/promises -run CoarseLevelsAreKeptOnce
mutant sides-no-reassembly storage/sides/build.go 's.named(nameOf(ref)) == nil && s.hasAll(ref)' 'false' ./internal/sim/promises -run CoarseLevelsAreKeptOnce
mutant reads-never-put-off storage/paged/batch.go 'b.waits < mostWaits && b.fits(b.askedBytes)' 'false' ./internal/storage/paged -run PutOffWaitTogether
mutant reads-batch-error storage/paged/batch.go 'r.err != nil && r.by == &b.orders' 'false' ./internal/storage/paged -run FailsWithItsRead
mutant reads-not-joined storage/paged/trip.go 'r.file == f && r.kind == kind &&' 'false &&' ./internal/sim/promises -run ShareTheirRequests
mutant reads-short-together storage/paged/async_linux.go '>= int64(q.size)' '>= 0' ./internal/storage/paged -run FaultsAreErrors
mutant reads-always-last storage/paged/stay.go 's.lost.Add(int64(len(e.data)))' '' ./internal/storage/paged -run ReadingForLater
mutant reads-results-unsorted query/worker/order.go 'asked[p.task] = results[i]' 'asked[i], _ = results[i], p' ./internal/gateway -run Chart
mutant nothing-postponed storage/paged/view.go '!v.postpones(pages)' 'true' ./internal/storage/paged -run AskAheadForMore
mutant nothing-reserved storage/paged/session.go 'b.reservation.add(r, bytes)' '' ./internal/storage/paged -run AskAheadForMore
mutant small-summaries-go-first storage/paged/cache.go 'smallLaps = 8' 'smallLaps = 0' ./internal/storage/paged -run SmallSummary
mutant reads-never-deeper storage/paged/depth.go 'depth += cost' '' ./internal/storage/paged -run QuickDisk
mutant reads-stay-deep storage/paged/depth.go 'depth -= cost' '' ./internal/storage/paged -run QuickDisk
mutant crew-wide-on-slow-disks query/worker/crew.go ' && cfg.Store.Backlog() < quickDisk' '' ./internal/query/worker -run CrewIsWide
mutant ends-in-turn sampling/sample/sample.go 'added.open().ReadRanksAhead([]int64{first, last + 1})' '' ./internal/sampling/stitch -run BothEnds
mutant encoding-as-a-long-chart gateway/admit.go 'min(q.cost.Class(), admission' 'max(q.cost.Class(), admission' ./internal/gateway -run NotEncodedBehind
