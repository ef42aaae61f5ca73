#!/usr/bin/env bash
# Removes one safeguard at a time, to show that the checks notice. No file is changed: Go gets an overlay.
#
#   scripts/mutants.sh                                      runs the tests on every mutant
#   scripts/mutants.sh --list                               names them, and fails if one no longer applies, or its test is gone
#   scripts/mutants.sh NAME                                 on one
#   scripts/mutants.sh NAME build -o FILE ./cmd/shardline   runs any go command on one
set -euo pipefail
cd "$(dirname "$0")/.."

names=(fsync cut-wait hub-cut silent-hub vacancy joined-probes finder-page restart-rule duplicate-check slice-fsync sealed-duplicates
  absent-version stepped-back
  stuck-lead stuck-pulse halted-leader dead-control own-pause slow-step jam-at-work audit-compare audit-control bucket-rule
  stall late-refusal never-refuse fair-gate stream-rest still-queue shared-failure braced-peer no-place
  no-patience blind-start fickle-reader busy-unreachable no-modesty least-share outwait-brake outage-backlog starved-peer fair-allowance
  delete-id delete-cut-wait delete-holes erased-replay erased-bulk merge-as-of merge-cut lasting-disks copied-damage buried-seal buried-reads lookup-doubt
  claim-digest claim-finish claim-restore restore-write restore-bulk restore-adopt restore-close restore-count restore-orphan restore-alive restore-again lost-delete purge-share
  delete-cursor delete-new-series relaxed-rule late-copy early-receipt rule-in-force
  sieve-hemmed sieve-window sieve-blocks sieve-sharpen sieve-miss sieve-warp sieve-slopes sieve-short sieve-level sieve-guess sieve-leads sieve-rival sieve-timed
  fields-range fields-size fields-flat fields-trend fields-dropout fields-step fields-window split-rest split-margin
  shared-window hidden-end hidden-latest
  fold-lone fold-inner fold-overlap fold-holes fold-cut-cell fold-cut-end fold-lost-level fold-quote fold-quotes
  backup-holes adopt-twice adopt-clash pin reserve
  s3-answers export-moved
  level-outline level-shared-sum level-end-links level-exit-mean level-last-mean level-entry level-expired level-unknown level-vague level-seam-gap
  level-detour-end level-lost-page level-few-points level-seam-column level-late level-holes level-damage level-dead
  level-closed-shared level-closed-last level-closed-entry level-closed-exit level-drawn-expired level-drawn-few
  level-part-range level-part-expired level-part-week level-part-before level-part-after
  refresh-late refresh-files refresh-merged refresh-delete refresh-old-delete refresh-buried
  refresh-grid refresh-look-ahead refresh-last refresh-whole-bucket refresh-count refresh-override
  fork-stale fork-stale-bulk fork-counts fork-tied fork-trust fork-distrust fork-empty fork-cut fork-receipt fork-bequeath fork-meet
  fork-follow fork-dry-run fork-lineage fork-keys fork-early-end fork-override fork-damaged
  newcomer-silence old-delay
  waits-for-itself arriving-copy stray-copy one-sided sketch-met sketch-whole sketch-tail sketch-head
  removal-asks removal-silent removal-all removal-lost
  paged-loading paged-short paged-error paged-failed paged-stall paged-pin paged-summary paged-turns leaderless-reminder
  min-last second-round own-commit empty-voter old-checkpoint leaver-ack read-barrier)
cluster=(./internal/sim/promises -run '^TestSimulation$')
deletes=(./internal/sim/promises -run '^TestDeletes$')
consensus=(./internal/replication/consensus)

# mutant NAME FILE OLD NEW TEST_ARGS... declares a mutant, in the files of scripts/mutants. FILE is under internal/.
declared=() declared_at=()
# shellcheck disable=SC2317 # those files call it
mutant() {
  names+=("$1")
  declared_at+=("$1 ${#declared[@]} $(($# - 1))")
  declared+=("${@:2}")
}
for topic in scripts/mutants/*.sh; do
  # shellcheck source=/dev/null
  source "$topic"
done

# choose NAME sets the file, the text to replace, its replacement, and the tests that must then fail.
choose() {
  local entry at count
  for entry in "${declared_at[@]}"; do
    if [[ $entry == "$1 "* ]]; then
      read -r _ at count <<<"$entry"
      file=internal/${declared[at]} old=${declared[at + 1]} new=${declared[at + 2]}
      tests=("${declared[@]:at+3:count-3}")
      return
    fi
  done
  tests=("${cluster[@]}")
  case $1 in
  fsync) set -- replication/raftlog/log.go 'l.file.SyncData()' 'error(nil)' ;;
  cut-wait) set -- gateway/write/bundle.go 'if err := c.cfg.Control.Cover(ctx, positions); err != nil {' \
    'c.cfg.Runtime.Go(func() { _ = c.cfg.Control.Cover(context.Background(), positions) }); if err := error(nil); err != nil {' ;;
  hub-cut)
    tests=(./internal/sim/promises -run '^TestHubsKeep')
    set -- gateway/write/hub.go 'c.cover(ctx, parcels) == nil' 'true'
    ;;
  silent-hub)
    tests=(./internal/sim/promises -run 'AtAHub')
    set -- gateway/write/hub.go ' && peers.Await(hub, began) != liveness.Down' ' && began >= 0'
    ;;
  vacancy)
    tests=(./internal/storage/state)
    set -- storage/state/late.go 'max(v.first, first), min(v.last, last)' 'max(v.first, first), max(v.last, last)'
    ;;
  joined-probes)
    tests=(./internal/storage/home -run EachPartOfABundle)
    set -- storage/home/find.go 'p.File = places[p.File]' ''
    ;;
  finder-page)
    tests=(./internal/storage/head)
    set -- storage/head/finder.go 'page += 256' 'page += 512'
    ;;
  restart-rule) set -- replication/consensus/lifecycle.go 'h.run(r, peers, created)' 'h.run(r, peers, created || true)' ;;
  duplicate-check) set -- storage/state/write.go 's.stored = s.heads.AppendStored(s.stored[:0], &r.head, col.T)' 's.stored = nil' ;;
  slice-fsync) set -- base/durable/durable.go 'err = f.Sync()' 'err = nil' ;;
  sealed-duplicates) set -- storage/state/write.go 'case sv.conflicts.has(ordinal):' 'case false:' ;;
  stuck-lead | stuck-pulse)
    tests=(./internal/sim/promises -run 'Wedged')
    case $1 in
    stuck-lead) set -- replication/consensus/steer.go 'heir = s.fittest(r.stuck())' 'heir = 0' ;;
    stuck-pulse) set -- replication/consensus/run.go 'max(disk, now-stall.since)' 'disk' ;;
    esac
    ;;
  halted-leader)
    tests=(./internal/sim/overload -run 'Wedged')
    set -- replication/route/probe.go 'view.Halted && view.Leader == node' 'false'
    ;;
  dead-control)
    tests=(./internal/replication/route -run 'FindsNoLeader')
    set -- replication/route/route.go 'r.tellOutage()' '_ = r'
    ;;
  own-pause)
    tests=(./internal/sim/overload -run 'OwnPause')
    set -- gateway/round.go '!q.permit.Hindered()' 'true'
    ;;
  slow-step)
    tests=("${consensus[@]}" -run 'SlowIsNotStuck')
    set -- replication/consensus/watchdog.go 'a.moves.Load() + progress' 'a.moves.Load()'
    ;;
  jam-at-work)
    tests=(./internal/node/machine)
    set -- node/machine/jam.go 'working >= jamSamples-1' 'working > jamSamples'
    ;;
  audit-compare)
    tests=(./internal/storage/state -run 'Audit')
    set -- replication/audit/audit.go 'r.Hash == hash' 'true'
    ;;
  audit-control)
    tests=(./internal/replication/control -run 'Audit')
    set -- replication/control/warden.go 'now-audited >= auditEvery' 'now-audited < 0'
    ;;
  bucket-rule)
    tests=(./internal/model/retention -run 'SendersRule')
    set -- model/selector/bucket.go '!strings.Contains(m.Value, "/")' '!strings.Contains(m.Value, "//")'
    ;;
  backup-holes | adopt-*)
    tests=(./internal/sim/promises -run '^TestBackups$|Prune|Frozen')
    case $1 in
    backup-holes) set -- backup/describe.go 'view.Hidden.In(run.File.ID) == nil' 'true' ;;
    adopt-twice) set -- storage/state/adopt.go 'done.Step = e.Step' 'done.Step = 0' ;;
    adopt-clash) set -- storage/state/adopt.go 'if slices.ContainsFunc(e.Files, s.clashes) {' 'if slices.ContainsFunc(e.Files, s.clashes) && false {' ;;
    esac
    ;;
  s3-answers)
    tests=(./internal/storage/store)
    set -- storage/store/answers.go 'if !isAnswer(' 'if false && !isAnswer('
    ;;
  export-moved)
    tests=(./internal/gateway -run Export)
    set -- gateway/jobs.go '|| p.aged ||' '||'
    ;;
  fold-*)
    tests=(./internal/gateway -run Fold)
    [[ $1 != fold-cut-* ]] || tests=(./internal/sim/promises -run '^TestGrid$')
    case $1 in
    fold-lone) set -- gateway/fold_price.go 'all.groups[part.Hash].series == 1' 'part.Series == 1' ;;
    fold-quote) set -- query/worker/fold_home.go 'h.Quote && h.bytes' 'false && h.bytes' ;;
    fold-quotes) set -- gateway/fold_price.go 'if all.bytes+' 'if false && all.bytes+' ;;
    fold-inner) set -- sampling/fold/folder.go ' && f.cells > 1' '' ;;
    fold-overlap) set -- query/worker/fold_stretches.go 'len(fields) > 1 || h.plan.Ordered()' 'len(fields) > 1' ;;
    fold-holes) set -- query/worker/fold_stretches.go 'holes != nil {' 'holes != nil && false {' ;;
    fold-cut-cell) set -- query/worker/fold_stretches.go 'from = level.Edge(first)' 'from = first' ;;
    fold-cut-end) set -- query/worker/fold_stretches.go 'to = level.Edge(last+2) - level.Step() - 1' 'to = last' ;;
    fold-lost-level) set -- query/worker/fold_stretches.go 'h.spans[i]; whole {' 'h.spans[i]; whole || true {' ;;
    esac
    ;;
  shared-window | hidden-end | hidden-latest)
    tests=(./internal/gateway ./internal/storage/state -run 'Aggregates|PlainModel')
    case $1 in
    shared-window) set -- sampling/stitch/windows.go 'i == 0 || j == n)' 'i == 0)' ;;
    hidden-end) set -- query/worker/ends.go ' && !view.Hidden.In(run.File.ID).Cover(t, t)' '' ;;
    hidden-latest) set -- storage/state/latest.go ' && r.shows(run, run.Last, run.Last, rd.index)' '' ;;
    esac
    ;;
  pin | reserve)
    tests=(./internal/storage/home -run 'Export|Disk')
    case $1 in
    pin) set -- storage/home/floor.go 'entry.Pin, entry.Unpin =' '_, entry.Unpin =' ;;
    reserve) set -- storage/space/watch.go 'if len(short) == 0 ||' 'if true ||' ;;
    esac
    ;;
  refresh-late | refresh-files | refresh-merged | refresh-delete | refresh-old-delete | refresh-buried)
    tests=(./internal/storage/state ./internal/sim/promises -run '^TestRefreshes$|PlainModel')
    local changes=storage/state/changes.go
    case $1 in
    refresh-late) set -- storage/head/outline.go 'w.index > since {' 'w.index > since && !w.late {' ;;
    refresh-files) set -- $changes 'return f.From > index' 'return false' ;;
    refresh-merged) set -- $changes 'forgotten && f.Added > index' 'false' ;;
    refresh-delete) set -- $changes '(t.First > first ||' '(false ||' ;;
    refresh-old-delete) set -- $changes 'rd.s.LastDelete > since' 'false' ;;
    refresh-buried) set -- $changes '|| t.Index > rd.index' '' ;;
    esac
    ;;
  level-late | level-holes | level-damage | level-dead)
    tests=(./internal/sim/promises -run '^TestGrid$|^TestSideFiles')
    case $1 in
    level-late) set -- query/worker/describe.go 's.Runs == 1 && len(times) == 0' 's.Runs == 1' ;;
    level-holes) set -- query/worker/describe.go 'view.Hidden.In(only.File.ID) == nil && ' '' ;;
    level-damage) set -- storage/sides/store.go 'if s.drop(f) {' 'if false {' ;;
    level-dead) set -- storage/sides/run.go 'f.source.Job&^thinBit <= manifest.Applied' 'false' ;;
    esac
    ;;
  level-*)
    tests=(./internal/sampling/stitch -run '^TestLevels' -level-seeds 600)
    local levels=sampling/levels
    case $1 in
    level-outline) set -- $levels/build.go 'c.keep(h.Corners(c.t[1:last], c.v[1:last]), 1)' 'c.keep(h.Corners(c.t, c.v), 0)' ;;
    level-shared-sum) set -- $levels/line.go 'l.sums[into.sum].Merge(&l.sums[s.sum])' '' ;;
    level-end-links) set -- $levels/line.go 'clear(run.links[starts[0]:])' '' ;;
    level-closed-shared) set -- $levels/walk.go ' || times[c.end] < l.nextEdge(times[c.end-1])' '' ;;
    level-closed-last) set -- $levels/walk.go 'c.end == len(times) || times' 'c.end < len(times) && times' ;;
    level-closed-entry) set -- $levels/picks_write.go 'w.closed.end && !opensTile' 'w.closed.end' ;;
    level-closed-exit) set -- $levels/line.go '!run.Final || run.exits == 0' 'run.exits == 0' ;;
    level-drawn-expired) set -- sampling/stitch/drawn.go 'case g.Expired:' 'case false:' ;;
    level-drawn-few) set -- sampling/stitch/drawn.go 'raw <= int64(c.spec.Points)' 'raw <= 2' ;;
    level-exit-mean) set -- $levels/picks_write.go 'rest.Remove(last)' '' ;;
    level-last-mean) set -- $levels/walk.go 'w.rest.Remove(last)' '' ;;
    level-entry) set -- $levels/walk.go 'second < len(t) && w.cellEnd(t, second) < len(t)' 'second <= len(t)' ;;
    level-expired) set -- $levels/line.go 'run.from = l.level.Edge(s.First)' '' ;;
    level-unknown) set -- $levels/line.go 'into.whole && s.whole' 'into.whole || s.whole' ;;
    level-vague) set -- $levels/picks_write.go 'w.stopped || c.vague' 'false' ;;
    level-seam-gap) set -- $levels/line.go 'l.join(run.start, len(l.links))' '' ;;
    level-detour-end) set -- sampling/stitch/leveled_walk.go 'to = c.spec.surePicks(t)' 'to = len(t) - 1' ;;
    level-lost-page) set -- sampling/stitch/worker_stored.go 'page == run.next &&' 'page >= run.next &&' ;;
    level-few-points) set -- sampling/stitch/leveled_walk.go 'raw <= int64(c.spec.Points)' 'raw <= 2' ;;
    level-seam-column) set -- sampling/stitch/leveled_columns.go 'if seam > written && seam < len(t) {' 'if seam < 0 {' ;;
    level-part-range) set -- sampling/stitch/leveled_columns.go 'page.Within(from, c.spec.Last())' 'from <= c.spec.Last()' ;;
    level-part-expired) set -- sampling/stitch/leveled_columns.go 'if span.Expired {' 'if false {' ;;
    level-part-week) set -- sampling/stitch/leveled_columns.go 'cuts.Together(first, last) &&' '' ;;
    level-part-before) set -- sampling/stitch/leveled_columns.go '(i == 0 || !cuts' '(i >= 0 || !cuts' ;;
    level-part-after) set -- sampling/stitch/leveled_columns.go '(i == len(c.spans)-1 || !cuts' '(i < len(c.spans) || !cuts' ;;
    esac
    ;;
  refresh-*)
    tests=(./internal/sampling/stitch ./internal/gateway -run 'Refresh|IsPatched')
    local refresh=sampling/stitch/refresh.go
    case $1 in
    refresh-grid) set -- $refresh 'bits.Rem64(hi, lo, span) == 0' 'bits.Rem64(hi, lo, span) < span' ;;
    refresh-look-ahead) set -- $refresh 'min(f.change.doubt, t[len(t)-1])' 't[len(t)-1]' ;;
    refresh-last) set -- $refresh 'min(f.change.doubt, t[len(t)-1])' 'f.change.doubt' ;;
    refresh-whole-bucket) set -- sampling/stitch/stretch.go 'g.cell(t[n+1]) < g' 'g.cell(t[n+1]) <= g' ;;
    refresh-count) set -- $refresh 'f.change.RawPoints != (raw <= int64(s.Points))' 'false' ;;
    refresh-override) set -- gateway/refresh.go '|| now-then >= cluster.OverrideLeap/2' '' ;;
    esac
    ;;
  stall)
    tests=(./internal/admission -run Outage)
    set -- admission/limiter/outage.go 'p.update(p.stall)' ''
    ;;
  waits-for-itself)
    tests=(./internal/api/influxql -run OneAnswerAtATime)
    set -- query/plan/store.go $'r.giveBack()\n\tscope' 'scope'
    ;;
  late-refusal)
    tests=(./internal/sim/overload -run Floods/writes)
    set -- admission/limiter/limiter.go 'p.req.Timeout/tuning.WaitShare' '3*p.req.Timeout/tuning.WaitShare'
    ;;
  outage-backlog)
    tests=(./internal/admission -run OutageHeldUp)
    set -- admission/limiter/outage.go ' && now >= l.outageEnds' ''
    ;;
  starved-peer)
    tests=(./internal/net/scatter -run KeptFromItsCores)
    set -- net/liveness/estimates.go '*h > 3*usual' '*h > 300*usual'
    ;;
  fair-allowance)
    tests=(./internal/admission -run HoldsLittle)
    set -- admission/limiter/memory.go 'Capacity(p.l.bytes)/2,' 'Capacity(p.l.bytes)*2,'
    ;;
  never-refuse)
    tests=(./internal/admission -run FullFlow)
    set -- admission/limiter/limiter.go 'judged := now >= deadline &&' 'judged := now >= 100*deadline &&'
    ;;
  least-share)
    tests=(./internal/admission -run RoomInTheHeap)
    set -- admission/memory/share.go ' && held+more > m.Most/tuning.LeastShare' ''
    ;;
  outwait-brake)
    tests=(./internal/admission -run Outwait)
    set -- admission/limiter/limiter.go '|| !l.memory.Halted())' '|| true)'
    ;;
  stream-rest)
    tests=(./internal/admission -run Streams)
    set -- admission/limiter/permit.go 'c.met, c.lateAt = queued, now' 'c.lateAt = now'
    ;;
  blind-start)
    tests=(./internal/gateway -run NoWorkDearer)
    set -- net/liveness/queues.go 'if len(busy) < busiest {' 'if len(busy) < 1000*busiest {'
    ;;
  fickle-reader)
    tests=(./internal/gateway -run NoWorkDearer)
    set -- net/scatter/choose.go '2*backlog +' '0*backlog +'
    ;;
  busy-unreachable)
    tests=(./internal/gateway -run BusyNode)
    set -- gateway/round.go 'late.LastFailure == nil' 'late.LastFailure != nil'
    ;;
  no-modesty)
    tests=(./internal/admission -run FullFlow)
    set -- admission/limiter/demand.go '/2*share' '*0*share'
    ;;
  no-patience)
    tests=(./internal/net/scatter -run LatePings)
    set -- net/liveness/table.go '(!wasDown || took == 0)' '!wasDown'
    ;;
  still-queue)
    tests=(./internal/admission -run NotShrunk)
    set -- admission/limiter/debt.go 'p.behind() > p.repayable' 'p.behind() > 0*p.repayable'
    ;;
  shared-failure)
    tests=(./internal/storage/holder -run ShareOneFailure)
    set -- storage/holder/fetch.go 'before.latest > came' 'before.latest > came && false'
    ;;
  braced-peer)
    tests=("${consensus[@]}" -run Braced)
    set -- net/liveness/pulses.go 'if m.Braced {' 'if false {'
    ;;
  no-place)
    tests=(./internal/query/worker -run WaitForAPlace)
    set -- query/worker/crew.go 'if !readsFiles {' 'if false {'
    ;;
  fair-gate)
    tests=(./internal/admission -run Gate)
    set -- admission/gate/gate.go 'cmp.Compare(a.held, b.held), ' ''
    ;;
  paged-*)
    tests=(./internal/storage/paged)
    local reads=storage/paged/trip.go
    case $1 in
    paged-loading) set -- storage/paged/file.go 'if e.loading != nil {' 'if false {' ;;
    paged-short) set -- storage/paged/disk.go 'if n >= size {' 'if n > 0 || size == 0 {' ;;
    paged-error) set -- storage/paged/view.go 'return nil, r.err' 'return nil, ErrStalled' ;;
    paged-failed) set -- storage/paged/read.go 'r.file.forget(r.claimed())' '' ;;
    paged-stall) set -- $reads 'o.pager.Stalled() ||' '' ;;
    paged-pin) set -- storage/paged/cache.go 'if e.used.Swap(false) {' 'if e.pins.Store(0); e.used.Swap(false) {' ;;
    paged-summary) set -- storage/paged/cache.go 'c.laps%summaryLaps != 0' 'false' ;;
    paged-turns) set -- $reads 'o.task.Place()' 'Chore{Born: p.rt.Now()}.Place()' ;;
    esac
    ;;
  leaderless-reminder)
    tests=(./internal/sim/promises -run 'KnowsNoMember')
    set -- replication/control/warden.go 's.remindReplica(ctx)' ''
    ;;
  absent-version)
    tests=(./internal/sim/promises -run '^TestVersionRises')
    set -- replication/control/version.go '!s.roll.Of(t, n).Present' 'false'
    ;;
  stepped-back)
    tests=(./internal/sim/promises -run '^TestNodeThatGoesBack')
    set -- node/version.go '.Newest > cfg.Self.Newest' '.Newest > cfg.Self.Newest && false'
    ;;
  delete-id | delete-cut-wait | delete-holes | erased-* | merge-as-of | merge-cut | lasting-disks | copied-damage | buried-* | lookup-doubt)
    tests=("${deletes[@]}")
    case $1 in
    delete-id) set -- storage/leaders/delete.go 'if d.ID != "" {' 'if false {' ;;
    delete-cut-wait) set -- storage/leaders/delete.go '[]cluster.Position{reply.Position}' 'nil' ;;
    delete-holes) set -- gateway/jobs.go 'Holes: pc.holes' 'Holes: nil' ;;
    erased-replay) set -- storage/state/write.go 's.LastErasure > w.Checked' 'false' ;;
    erased-bulk) set -- storage/state/bulk.go 's.LastErasure > b.Checked' 'false' ;;
    merge-as-of) set -- storage/state/tombstone.go 'if f.Added == f.From {' 'if true {' ;;
    merge-cut)
      tests=(./internal/storage/upkeep)
      set -- storage/upkeep/merges.go 'b.isCrossedBy); at >= 0' 'b.isCrossedBy); at < -1'
      ;;
    lasting-disks)
      tests=(./internal/storage/home)
      set -- storage/home/job.go 'jobs = append(jobs, l.Job)' '_ = l'
      ;;
    copied-damage)
      tests=(./internal/storage/holder)
      set -- storage/holder/merge.go 'if !copied[i] &&' 'if true &&'
      ;;
    buried-seal)
      tests=(./internal/storage/state)
      set -- storage/state/seal.go 'max(s.LastSeal, s.LastBurial)' 's.LastSeal'
      ;;
    buried-reads) set -- storage/state/tombstone.go 'if written <= index {' 'if written == 0 {' ;;
    lookup-doubt) set -- query/worker/list.go 'counts[at] > 0' 'counts[at] >= 0' ;;
    esac
    ;;
  split-*)
    tests=(./internal/base/vector ./internal/base/exact -run 'TestSplitSum|FuzzAddAll')
    case $1 in
    split-rest) set -- base/vector/split.go 'coarse * 0x1p-42' 'coarse * 0x1p-50' ;;
    split-margin) set -- base/vector/split.go '(exponent+12)' '(exponent+5)' ;;
    esac
    ;;
  fields-*)
    tests=(./internal/format/slice ./internal/sampling/sample -run 'TestOutlines|TestPartEquals|TestRivals|TestEvenStretches')
    case $1 in
    fields-range) set -- format/slice/outline.go ' && o.largest < keyBias/2' '' ;;
    fields-size) set -- format/slice/outline.go '+v.unit*o.largest' '' ;;
    fields-flat) set -- sampling/sample/search.go ' || v[i+1] != v[i]' '' ;;
    fields-window) set -- sampling/sample/summary.go 'selects && step == 0' 'false' ;;
    fields-dropout) set -- format/slice/fields.go ' || t.base != start+each*int64(leaf*LeafLen)' '' ;;
    fields-step) set -- format/slice/fields.go 't.fields != &noFields || t.step != each ||' '' ;;
    fields-trend) set -- sampling/sample/skim.go ' - s.trend*x' '' ;;
    esac
    ;;
  sieve-*)
    tests=(./internal/sampling/sift ./internal/sampling/stitch -run 'TestTheTop|TestSieves')
    case $1 in
    sieve-hemmed) set -- sampling/sift/keep.go ' && after.t-before.t <= k.Nanos' '' ;;
    sieve-window) set -- sampling/sift/keep.go 'p.index >= first+k.Points ||' 'p.index >= first+k.Points*3/2 ||' ;;
    sieve-blocks) set -- sampling/sift/keep.go 'above: {least.High, most.High}' 'above: {most.High, least.High}' ;;
    sieve-sharpen) set -- format/slice/mark.go 'm.V.Err+v.Err+' 'v.Err+' ;;
    sieve-miss) set -- format/slice/running.go 'missOf(r.misses.at(b))' 'missOf(r.misses.at(b))/2' ;;
    sieve-warp) set -- format/slice/mark.go 'int(p.warps.at(b))+1' '0' ;;
    sieve-slopes) set -- sampling/sample/sieve.go '!page.Serves(a' 'false && !page.Serves(a' ;;
    sieve-short) set -- sampling/sample/edges.go 'apart && long ||' 'apart && (long || true) ||' ;;
    sieve-guess) set -- sampling/sample/batch.go 'g.Serves && g.Leads &&' 'g.Serves &&' ;;
    sieve-timed) set -- sampling/sample/search.go 's.next.i >= 0 && s.next.j >= 0' 'true' ;;
    sieve-leads) set -- sampling/sample/line.go 'Line: l.Line, Doubt: l.doubt}' 'Line: l.Line}' ;;
    sieve-rival) set -- sampling/sample/walk.go 'own[0], p.search.line.beats(own[0], rival)' 'own[0], true' ;;
    sieve-level) set -- format/slice/sieve_page.go 'p.V[k] == v' 'true' ;;
    esac
    ;;
  claim-* | restore-write | restore-close | restore-count | restore-orphan | restore-alive | restore-again)
    tests=(./internal/sim/promises -run '^TestDeletes$|^TestARestore')
    case $1 in
    claim-digest) set -- storage/leaders/delete.go 'case id.Digest != d.Digest:' 'case false:' ;;
    claim-finish) set -- storage/leaders/delete.go 'case id.Finished != 0:' 'case false:' ;;
    claim-restore) set -- backup/step.go 'st.req.By.Epoch == 0 ||' 'true ||' ;;
    restore-write) set -- storage/state/write.go 's.fencedOff(w.By) ||' '' ;;
    restore-close) set -- backup/epoch.go 'restored, err := a.closeAll(ctx, f)' 'restored, err := a.fence(ctx, opened)' ;;
    restore-orphan) set -- storage/home/erase.go '!req.DryRun && !req.Check {' 'false {' ;;
    restore-alive) set -- backup/epoch.go 's.running[*by] == 0' 's.running[*by] >= 0' ;;
    restore-again) set -- storage/home/fence.go 'cluster.Errorf(cluster.SnapshotExpired' 'cluster.Errorf(cluster.BadRequest' ;;
    restore-count) set -- backup/epoch.go 'if err == nil { // a step' 'if false { // a step' ;;
    esac
    ;;
  fork-stale | fork-stale-bulk | fork-counts | fork-tied)
    tests=(./internal/storage/state ./internal/replication/placement -run 'Split|Child')
    case $1 in
    fork-stale) set -- storage/state/write.go ' || s.regroupedSince(w.Checked)' '' ;;
    fork-stale-bulk) set -- storage/state/bulk.go 's.regroupedSince(b.Checked) ||' '' ;;
    fork-counts) set -- storage/state/split.go 'd.Series, d.Points = 0, 0' '_ = d' ;;
    fork-tied) set -- replication/placement/voters.go 'return splitting &&' 'return false && splitting &&' ;;
    esac
    ;;
  arriving-copy)
    tests=(./internal/sim/promises -run '^TestSlowMoveKeepsItsCopies$')
    set -- storage/home/inventory.go 'f.Extent)), req.Node) {' 'f.Extent)), req.Node) || true {'
    ;;
  sketch-met | sketch-whole)
    tests=(./internal/sampling/stitch -run '^TestAnyCutEqualsReference$')
    case $1 in
    sketch-met) set -- sampling/stitch/sketch.go 'if w.picks[k].T == p.walks[0].picks.t[k] {' 'if true {' ;;
    sketch-whole) set -- sampling/stitch/sketch.go 'w.walk.rest = sample.Rounded{}' '' ;;
    esac
    ;;
  sketch-tail | sketch-head)
    tests=(./internal/sampling/stitch -run '^TestSievesChangeNoPick$')
    case $1 in
    sketch-tail) set -- sampling/stitch/sketch.go 'w.Part.Rank(w.edges[n-2:]); ' '' ;;
    sketch-head) set -- sampling/stitch/sketch.go 'w.Part.Rank(w.edges[:lead+1]); ' '' ;;
    esac
    ;;
  newcomer-silence)
    tests=(./internal/replication/control -run 'Newcomer')
    set -- net/liveness/roll.go ' s.met[id-1],' ''
    ;;
  old-delay)
    tests=(./internal/net/liveness -run 'Hiccup')
    set -- net/liveness/queues.go 'p.delay = 0' ''
    ;;
  one-sided)
    tests=(./internal/sim/promises -run '^TestNoNodeKeepsASeriesThatSkipsEveryOtherWindow$')
    set -- replication/placement/balance.go ' || s.Apart' ''
    ;;
  removal-*)
    tests=(./internal/sim/promises -run 'Removal')
    case $1 in
    removal-asks) set -- node/operator.go '!release.Checked' 'false' ;;
    removal-silent) set -- storage/repair/release.go 'l.Layout().DurableCopies(), "' '0, "' ;;
    removal-all) set -- storage/repair/release.go 'cluster.Copies, "it' '2, "it' ;;
    removal-lost) set -- storage/repair/release.go 'return !found' 'return !found && false' ;;
    esac
    ;;
  stray-copy)
    tests=(./internal/sim/promises -run '^TestStrayFilesAreFoundAgain$')
    set -- storage/repair/leader.go 'slices.Concat(ref.Holders, others)' 'ref.Holders'
    ;;
  fork-damaged)
    tests=(./internal/storage/holder -run 'Child')
    set -- storage/holder/inherit.go 'if c == nil {' 'if c == nil || c.damaged {'
    ;;
  fork-*)
    tests=(./internal/sim/promises -run '^TestSplitsUnderFaults$/ledger')
    case $1 in
    fork-trust | fork-empty | fork-meet | fork-bequeath) tests[2]='Child' ;;&
    fork-early-end) tests[2]='^TestAChildOutlasts' ;;&
    fork-follow | fork-dry-run | fork-lineage) tests[2]='^TestADeleteAcrossASplit' ;;&
    fork-distrust) tests[2]='^TestOneOutageInASplit' ;;&
    fork-keys) tests[2]='^TestSplitsUnderFaults$/refreshes' ;;&
    fork-override) tests[2]='^TestOverrideInASplit' ;;&
    fork-trust) set -- replication/consensus/lifecycle.go 'voters, snapshot, caughtUp)' 'voters, snapshot, caughtUp || true)' ;;
    fork-distrust) set -- replication/consensus/lifecycle.go 'voters, snapshot, caughtUp)' 'voters, snapshot, caughtUp && false)' ;;
    fork-empty) set -- node/replicas.go 'return !splitting || id != newborn, nil' 'return splitting || id != newborn || true, nil' ;;
    fork-cut) set -- storage/state/labels.go 'index >= s.LastSplit {' 'index >= s.LastSplit && (index == s.LastSplit || s.origin == nil) {' ;;
    fork-receipt) set -- storage/state/split.go 'first := s.receipts.find(id)' 'first := s.receipts.find(WriteID{})' ;;
    fork-bequeath) set -- storage/repair/audit.go 'if id.Job > heir.Index {' 'if true {' ;;
    fork-meet) set -- storage/repair/audit.go 'if !meeting {' 'if !meeting || a.met > 0 {' ;;
    fork-follow) set -- storage/leaders/splits.go 'from < len(cut); {' 'from == 0; {' ;;
    fork-dry-run) set -- storage/leaders/delete.go 'req.DryRun && hasSplit[req.Group]' 'false' ;;
    fork-lineage) set -- storage/leaders/delete.go 'range homes.Lineage(name.Device)' 'range []cluster.GroupID{homes.Of(name.Device)}' ;;
    fork-keys) set -- gateway/refresh.go ' || q.keyStride(q.holding.cut) != q.keyStride(q.cut)' '' ;;
    fork-early-end) set -- storage/home/split.go '!r.svc.runsOn(ctx, child, live);' 'live == nil;' ;;
    fork-override) set -- node/override.go 'p.cut, positions = p.cut[:child], positions[:child]' '' ;;
    esac
    ;;
  restore-bulk | restore-adopt | lost-delete | purge-share)
    tests=(./internal/storage/state ./internal/storage/home -run 'Restore|Delete')
    case $1 in
    restore-bulk) set -- storage/state/bulk.go 's.fencedOff(b.By) ||' '' ;;
    restore-adopt) set -- storage/state/adopt.go 's.fencedOff(e.By) ||' '' ;;
    lost-delete) set -- storage/state/delete.go 'if s.mayHaveLost(e.Began) {' 'if false {' ;;
    purge-share) set -- storage/upkeep/purges.go 'kept < max(p.limit, purgeAnyway)' 'kept >= 0' ;;
    esac
    ;;
  rule-in-force)
    tests=(./internal/sim/promises -run '^TestAChangeOfRetention')
    set -- node/retention.go 'n.Leaders.AwaitRetention(ctx); err != nil' 'n.Leaders.AwaitRetention(ctx); false'
    ;;
  delete-cursor | delete-new-series | relaxed-rule | late-copy | early-receipt)
    tests=(./internal/storage/state ./internal/storage/home)
    case $1 in
    delete-cursor) set -- storage/state/delete.go 'done.Done || done.Next != e.From ||' '' ;;
    delete-new-series) set -- storage/state/delete.go 'r.id > e.Newest' 'false' ;;
    relaxed-rule) set -- storage/state/retention.go 'erasers[r.keepFrom].erase(r)' '' ;;
    late-copy) set -- storage/state/receipts.go 'return sent != 0 &&' 'return false &&' ;;
    early-receipt) set -- storage/state/receipts.go 'max(c.Floor, c.ReceiptFloor)' 'c.Floor' ;;
    esac
    ;;
  *)
    tests=("${consensus[@]}")
    case $1 in
    min-last) set -- replication/consensus/restart.go 'r.silent || last.Less(r.minLast)' 'r.silent' ;;
    second-round) set -- replication/consensus/restart.go 'voter && missing && q.minTerm == 0' 'voter && missing && false' ;;
    own-commit) set -- replication/consensus/restart.go ':= q.own.Commit,' ':= raftlog.Position{},' ;;
    empty-voter) set -- replication/consensus/restart.go 'return heard && rep.Last.Index == 0' 'return heard && rep.Last.Index == 0 && false' ;;
    old-checkpoint) set -- replication/consensus/storage.go 'cp.Members.Index < s.state.Members.Index' \
      'len(cp.Members.Voters)+len(cp.Members.Learners) < len(s.state.Members.Voters)+len(s.state.Members.Learners)' ;;
    leaver-ack) set -- replication/consensus/steer.go 'return len(next.Voters) == 2' 'return len(next.Voters) == 0' ;;
    read-barrier) set -- replication/consensus/requests.go 'if err := h.wait(ctx, round.done); err != nil {' 'if err := error(nil); err != nil {' ;;
    *) echo "no mutant is named $1; there are: ${names[*]}" >&2 && exit 2 ;;
    esac
    ;;
  esac
  file=internal/$1 old=$2 new=$3
}

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

mutate() {
  choose "$1"
  local source
  source=$(<"$file")
  if [[ $source != *"$old"* ]]; then
    echo "mutant $1 is out of date: $file lacks: $old" >&2
    exit 2
  fi
  printf '%s%s%s\n' "${source%%"$old"*}" "$new" "${source#*"$old"}" >"$work/mutant.go"
  printf '{"Replace": {"%s": "%s"}}\n' "$PWD/$file" "$work/mutant.go" >"$work/overlay.json"
}

# hasTest fails if the chosen mutant's -run matches no test, as after a rename.
hasTest() {
  local arg previous='' pattern=. files=()
  for arg in "${tests[@]}"; do
    [[ $arg != ./* ]] || files+=("$arg"/*_test.go)
    [[ $previous != -run ]] || pattern=${arg%%/*}
    previous=$arg
  done
  grep -hoE '^func (Test|Fuzz)\w*' "${files[@]}" | cut -c6- | grep -E "$pattern" >/dev/null ||
    { echo "mutant $1 is out of date: there is no test for ${tests[*]}" >&2 && exit 2; }
}

if [[ ${1-} == --list ]]; then
  stale=0
  for name in "${names[@]}"; do
    (mutate "$name" && hasTest "$name") && echo "$name" || stale=1
  done
  exit $stale
fi

if (($# > 1)); then
  mutate "$1"
  go "$2" -overlay "$work/overlay.json" "${@:3}"
  exit
fi

# In GOFLAGS, the overlay also reaches a program that a test builds.
passes() { SHARDLINE_SEEDS=$1 GOFLAGS="${GOFLAGS:-} -overlay=$work/overlay.json" go test -count=1 -vet=off -failfast "${tests[@]}" >"$work/out" 2>&1; }

(($# == 0)) || names=("$1")
survivors=0
for name in "${names[@]}"; do
  mutate "$name"
  go build -overlay "$work/overlay.json" ./internal/...
  go test -overlay "$work/overlay.json" -vet=off -run '^$' "${tests[0]}" >/dev/null # tests that do not build catch nothing
  # Each test's own few seeds come first, or one that cannot notice the mutant would run thousands before the next began.
  if passes "" && passes "${SHARDLINE_SEEDS:-1-5000}" || grep -q '^panic: test timed out' "$work/out"; then
    printf '%-18s SURVIVED %s\n' "$name" "$(grep -m1 '^panic: test timed out' "$work/out")"
    survivors=$((survivors + 1))
  else
    printf '%-18s caught by %s\n' "$name" "$(grep -a -m2 -E '^--- FAIL|seed [0-9]+:' "$work/out" | tr -s ' \n' ' ' | cut -c1-220)"
  fi
done
exit $((survivors > 0))
