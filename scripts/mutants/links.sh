# shellcheck shell=bash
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
mutant half-cut-leads-again net/liveness/pulses.go 'if m.NoLead {' 'if false {' ./internal/sim/overload -run GivesWayUntilThatIsMended
mutant slow-disk-leads replication/consensus/steer.go 'heir == 0 && quicker != 0' 'false && quicker != 0' ./internal/sim/overload -run OnASlowDisk
mutant slow-disk-regains replication/consensus/steer.go '(leaving || !f.slower)' 'true' ./internal/sim/overload -run OnASlowDisk
mutant silence-refuses storage/home/overtaken.go 'errors.Is(err, errUnanswered)' 'false' ./internal/sim/promises -run UnansweredQuestion
