# shellcheck shell=bash
# Links in sieves, a batch's opened edges, and minute values.
mutant link-of-fractions sampling/sift/links.go 'isWhole(v[last-1]) && isWhole(v[last]) && isWhole(v[last+1])' 'true' ./internal/sampling/sift -run LinksSay
mutant link-of-any-size sampling/sift/links.go 'math.Abs(v) < slice.MaxLinkedValue &&' '' ./internal/sampling/sift -run LinksSay
mutant link-of-both-zeros sampling/sift/links.go 'math.Float64bits(l.v[i]) == math.Float64bits(l.v[i+1])' 'l.v[i] == l.v[i+1]' ./internal/sampling/sift -run LinksSay
mutant link-hides-block-end sampling/sift/keep.go 'i > 0 && int(i) < len(v)-1 && k.isLinked(i)' 'k.isLinked(i)' ./internal/sampling/sift -run TheTopOfEveryBucket
mutant link-rival-late format/slice/sieve_links.go 'm.Time-1, m.Time' 'm.Time, m.Time' ./internal/sampling/sift -run LinksSay
mutant link-between-steps format/slice/sieve_links.go ' || (t-l.FirstT)%l.Step != 0' '' ./internal/sampling/stitch -run LinksChangeNoPick
mutant link-end-forgotten sampling/sample/sieve.go 'p.gatherEdge(own, slice.Ending)' '' ./internal/sampling/stitch -run LinksChangeNoPick
mutant link-sum-short sampling/sample/links.go 'from.Rank < page.End() && page.End() <= to.Rank' 'false' ./internal/sampling/stitch -run LinksChangeNoPick
mutant link-vague-guess sampling/sample/batch.go 'case l.doubt > math.MaxFloat64:' 'case false:' ./internal/sampling/stitch -run 'SievesChangeNoPick|LinksChangeNoPick'
mutant link-in-old-file format/slice/sieve_links.go 'r.file.version >= Version4' 'true' ./internal/sampling/sift -run TiersAreFrozen
mutant detail-drops-both-sides sampling/sample/batch_points.go '!opened || sign*offset*(1-2*epsilon) <=' '!opened || false && sign*offset*(1-2*epsilon) <=' ./internal/sampling/stitch -run 'SievesChangeNoPick|LinksChangeNoPick'
mutant minute-beside-huge sampling/sample/minute.go '-minute < v[low] && v[high] < minute' 'low+high >= 0' ./internal/sampling/sample -run MinuteValues
# Links that are thin or blocked, and disks that are slow elsewhere.
mutant no-trial net/liveness/pulses.go ' && !p.trial.open' '' ./internal/sim/overload -run ThinLinkDoesNotLead
mutant trial-unwitnessed net/liveness/thin.go ' && t.carriesLoad(t.witness(node))' '' ./internal/sim/overload -run AllLinksAreThin
mutant never-blocked net/liveness/blocked.go 'return d.blocked == node' 'return false' ./internal/sim/overload -run AsALinkNarrows
mutant full-link-blocked replication/route/probe.go 'max(a.start, r.belief(a.group).answeredAt)' 'a.start' ./internal/replication/route -run StillAnswers
mutant token-wait-is-debt admission/limiter/outage.go 'held <= tuning.StuckAfter' 'true' ./internal/sim/overload -run BehindATokenCheck
mutant no-lookup-detour storage/holder/probe.go 's.Detour != nil' 'false' ./internal/sim/overload -run CutOffFromHolders
mutant lone-complaint net/liveness/unfit.go ' && c.from != from' '' ./internal/net/liveness -run TwoPeersComplain
mutant busy-is-unfit net/liveness/unfit.go 'if c.busy(now, cpu, cores) {' 'if false {' ./internal/net/liveness -run TwoPeersComplain
mutant half-cut-leads net/liveness/halfcut.go 'if is && !c.is.Load() {' 'if false {' ./internal/sim/overload -run GivesWayUntilThatIsMended
mutant half-cut-leads-again net/liveness/pulses.go 'if m.HalfCut {' 'if false {' ./internal/sim/overload -run GivesWayUntilThatIsMended
mutant slow-disk-leads replication/consensus/steer.go 'heir == 0 && quicker != 0' 'false && quicker != 0' ./internal/sim/overload -run OnASlowDisk
mutant slow-disk-regains replication/consensus/steer.go '(leaving || !f.slower)' 'true' ./internal/sim/overload -run OnASlowDisk
mutant silence-refuses storage/home/overtaken.go 'errors.Is(err, errUnanswered)' 'false' ./internal/sim/promises -run UnansweredQuestion
