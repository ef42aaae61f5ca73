# shellcheck shell=bash
# Nodes that an override forgot, and reminders.
whole=./internal/sim/promises
mutant stranger-runs-on node/replicas.go 'if forgotten || ' 'if ' $whole -run LostJoiner
mutant heir-old-layout replication/control/remind.go 's.client.Learn(applied)' '' $whole -run LostJoiner
mutant diverged-deletes storage/repair/audit.go 'a.cfg.Host.Status(group).Diverged != ""' 'false' $whole -run DivergedReplicaKeeps
