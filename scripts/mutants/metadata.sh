# shellcheck shell=bash
mutant metadata-snapshot gateway/snapshot.go 'q.topo.MetadataAt(s.revision)' 'q.topo.Metadata, true' ./internal/sim/promises -run MetadataIsPartOfASnapshot
mutant metadata-fresh model/cluster/cells.go 't.Metadata.RevisionNumber() == before.Metadata.RevisionNumber() &&' '' ./internal/sim/promises -run MetadataIsPartOfASnapshot
mutant metadata-override model/cluster/metadata_revisions.go 'Revision: t.Version}' 'Revision: t.Metadata.RevisionNumber() + 1}' ./internal/sim/promises -run NoTokenNamesOtherMetadata
mutant metadata-version node/metadata.go '!t.Has(cluster.Version7)' 'false' ./internal/sim/promises -run MetadataWaitsForItsVersion
mutant metadata-round gateway/snapshot.go 'round.Metadata.RevisionNumber()' 'then.Metadata.RevisionNumber()' ./internal/sim/promises -run AStandbyShowsTheMetadata
mutant metadata-retreat backup/standby_round.go 'sb.LastShown(), sb.Round.Metadata,' 'sb.LastShown(), f.Control.Topology().Metadata,' ./internal/sim/promises -run AStandbyShowsTheMetadata
mutant metadata-scope gateway/fields.go 'q.readable != nil ||' '' ./internal/e2e -run FieldsAndDeviceLabels
mutant metadata-forever node/metadata.go 'endsForever(old, field) && !req.Yes' 'endsForever(old, field) && false' ./internal/e2e -run FieldsAndDeviceLabels
mutant metadata-restore backup/restore.go 't.Metadata = told.Metadata' '' ./internal/e2e -run RestoresBringWhat
mutant metadata-own-backup backup/metadata.go 'b.ClusterID == t.ClusterID' 'false' ./internal/e2e -run RestoresBringWhat
mutant markers-hidden storage/state/kinds.go 'series.IsStale(name) != (*kinds == series.OnlyStale)' 'false' ./internal/e2e -run StaleMarkersEndValues
mutant markers-uncounted storage/state/delete.go '!series.IsStale(name)' 'true' ./internal/e2e -run StaleMarkersEndValues
mutant markers-no-replays format/batch/shares.go 'outcome = b.WithoutMarkers(part, outcome)' '' ./internal/e2e -run NeverForbiddenOrTooOld
mutant markers-scope api/remotewrite/remotewrite.go '&& !malformed && !forbidden' '&& !malformed' ./internal/e2e -run NeverForbiddenOrTooOld
mutant markers-renamed tools/rename/plan.go 'err == nil && c.Markers' 'false' ./internal/e2e -run StaleMarkersEndValues
mutant markers-no-lines query/scan/text.go 'case series.IsStale(s.Name):' 'case false:' ./internal/gateway -run WithStaleMarkersEqualTheModel
mutant markers-version gateway/write/markers.go 'w.LacksMarkers() && b.HasMarkers()' 'false' ./internal/api -run KeepsStaleMarkers
mutant markers-backup-version backup/archive/backup.go 'max(b.Version, g.Version)' 'max(b.Version, g.Version*0)' ./internal/sim/promises -run HeldClusterRefusesABackupOf
