# shellcheck shell=bash
mutant drained-never-lost replication/control/roll.go 'n.State == cluster.Draining && s.roll.Of(t, n).Lost' 'n.State == cluster.Draining && false' ./internal/sim/promises -run DiedInAMove
mutant split-awaits-drained storage/home/split.go 'r.svc.Control.Down(t.Node(n))' 't.Node(n).Gone()' ./internal/sim/promises -run DiedInASplit
mutant no-call-back net/liveness/roll.go 'r == nil || !r.failing' 'r == nil || true' ./internal/sim/promises -run WalledJoiner
mutant no-taking-back replication/placement/replicas.go 'slices.Contains(group.Replicas, n)' 'slices.Contains(group.Members(), n)' ./internal/replication/placement -run TakenBack
mutant rebuild-waits replication/placement/replicas.go 'movable(g) && p.rebuild(' 'len(moved) < limit && movable(g) && p.rebuild(' ./internal/replication/placement -run WhateverTheLimit
mutant stalled-never-lost replication/control/heartbeat.go 'c.cfg.Host.DiskStuck()' 'false' ./internal/sim/promises -run StalledDiskHoldsUp
mutant copy-awaits-dead storage/repair/move.go 'm.Layout().Node(node).State == cluster.Active && ' '' ./internal/sim/promises -run StalledDiskHoldsUp
mutant up-quit ../cmd/shardline/signals.go 'syscall.SIGHUP, syscall.SIGQUIT' 'syscall.SIGHUP' ./internal/node/server -run WhenItsTerminalCloses
