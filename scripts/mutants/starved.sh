# shellcheck shell=bash
# Light loads of writes on a host that is short of cores.
mutant no-trickle admission/limiter/trickle.go 'p.l.RunTime > 0 &&' 'false &&' ./internal/gateway/write -run TrickleOnAStarved
mutant trickle-queues admission/limiter/trickle.go 'c.met < tuning.TrickleQueue' 'true' ./internal/gateway/write -run PileOfLate
mutant trickle-after-refusals admission/limiter/trickle.go 'now-p.l.refusedAt > tuning.HabitLife' 'true' ./internal/gateway/write -run TrickleThatQueues
mutant halted-target replication/route/probe.go 'case r.cfg.Peers.Halted(a.target):' 'case false:' ./internal/replication/route -run HaltedNode
