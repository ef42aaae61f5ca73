# shellcheck shell=bash
# A node that is told to stop gives its leads away, and gets none back.
mutant stop-hands-over replication/consensus/steer.go 'heir = s.successor()' '' ./internal/sim/promises -run ToldToStop
mutant stop-is-told replication/consensus/run.go 'Stopping: h.stopping.Load(),' '' ./internal/sim/promises -run 'ToldToStop|ThatAllStop'
