# shellcheck shell=bash
# Places across releases, nodes that an override forgot, and reminders.
places=./internal/node/server whole=./internal/sim/promises
mutant era-unranked net/roster/run.go 'cmp.Compare(r.Era, other.Era), ' '' $places -run EndsTheRunsOfATrial
mutant era-older-release node/server/place.go 'last.Era = max(last.Era, m.topology.Version)' '' $places -run EndsTheRunsOfATrial
mutant era-is-a-move net/roster/run.go 'case highest.compareSeats(last) == 0:' 'case highest.compareSeats(last) == 0 && highest.Era == last.Era:' $places -run CopyFromBeforeTheUpgrade
mutant runs-deleted node/server/place.go '(!mixed || l.found.hadRuns)' '!mixed' $places -run DeletingRuns
mutant runs-of-refused node/server/place.go 'if m.runs.Own().Node != 0 {' 'if true {' $places -run DeletingRuns
mutant stranger-heeded node/strangers.go 'n.Control.Forgot(ctx, ids[i]) {' 'n.Control.Forgot(ctx, ids[i]) && false {' $whole -run LostJoiner
mutant stranger-stops-heir node/succession.go 'n.outlook.inherited.Store(true)' '' $whole -run LostJoiner
mutant stranger-runs-on node/replicas.go 'if forgotten || ' 'if ' $whole -run LostJoiner
mutant heir-old-layout replication/control/remind.go 's.client.Learn(applied)' '' $whole -run LostJoiner
mutant remind-few replication/control/remind.go 'range t.Nodes {' 'range t.Nodes[rt.Rand()%uint64(len(t.Nodes)):][:1] {' $whole -run AmongDeadNodes
mutant diverged-deletes storage/repair/audit.go 'a.cfg.Host.Status(group).Diverged != ""' 'false' $whole -run DivergedReplicaKeeps
mutant seed-unheeded node/server/alone.go 'cmp.Or(g.topology, m.topology)' 'cmp.Or(m.topology, g.topology)' $places -run KeepsWhatItsSeedSaid
