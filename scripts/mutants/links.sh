# shellcheck shell=bash
# Links that are thin or blocked, disks that are slow elsewhere, and replicas that falter.
mutant no-trial net/liveness/pulses.go ' && !p.trial.open' '' ./internal/sim/overload -run ThinLinkDoesNotLead
mutant trial-unwitnessed net/liveness/thin.go ' && t.carriesLoad(t.witness(node))' '' ./internal/sim/overload -run AllLinksAreThin
mutant never-blocked net/liveness/blocked.go 'return d.blocked == node' 'return false' ./internal/sim/overload -run AsALinkNarrows
mutant full-link-blocked replication/route/probe.go 'max(a.start, r.belief(a.group).answeredAt)' 'a.start' ./internal/replication/route -run StillAnswers
mutant never-falters replication/consensus/watchdog.go 'h.faltering.Store(faltering)' '_ = faltering' ./internal/replication/consensus -run ReplicaFalter
mutant refuses-while-faltering admission/limiter/limiter.go 'l.Faltering != nil &&' 'false &&' ./internal/admission -run FalteringReplica
