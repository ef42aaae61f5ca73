# shellcheck shell=bash
# Light loads of writes on a host that is short of cores.
mutant halted-target replication/route/probe.go 'case r.cfg.Peers.Halted(a.target):' 'case false:' ./internal/replication/route -run HaltedNode
