#!/usr/bin/env bash
# Checks each main promise once, in about two minutes on two cores. It needs only Go.
#
#   scripts/quick.sh [FLAGS]   runs the tests; the flags go to `go test`
#   scripts/quick.sh --list    names them, and fails if one no longer exists
set -euo pipefail
cd "$(dirname "$0")/.."

packages=() names=()

# tests PACKAGE NAME... adds to the set. `go test -run` alone would pass over a name that matches nothing.
tests() {
  packages+=("./$1")
  for name in "${@:2}"; do
    grep -q "^func Test$name(" "$1"/*_test.go || { echo "$1 has no Test$name" >&2 && exit 2; }
    names+=("Test$name")
  done
}

# Answers equal the reference, however the points are divided and whichever nodes fail.
tests internal/sampling/reference ByHand AgainstFractions
tests internal/sampling/stitch AnyCutEqualsReference LevelsNeverChangeAnAnswer
tests internal/gateway {Charts,AggregatesAndNeighbours,Scans}EqualReferenceWhileNodesFail FoldsHaveTheSameBitsOnAnyClusterWhileNodesFail

# An answer is whole, or an error names what is missing. A query over the budget is refused before it reads.
tests internal/gateway UnreachableRangesAreExact Budget
tests internal/api AnArrowChartThatStopsAfterAnyChunkDoesNotReadAsWhole

# Acknowledged writes and deletes outlast crashes, pauses, partitions and lost disks, and every later query sees them.
tests internal/sim/promises Simulation Deletes
tests internal/replication/raftlog TornTailLosesOnlyItsBatch EveryDamagedSyncedByteIsReported

# A snapshot stays the same, through any node and in a backup.
tests internal/sim/promises ARenewedSnapshotOutlivesItsTime Backups
tests internal/e2e ExportOutlivesItsNodeAtOneSnapshot

# The data and backups of every release open, and an upgrade waits for every node.
tests internal/e2e DataOfEveryReleaseOpens BackupOfEveryReleaseRestores
tests internal/sim/promises VersionRisesOnlyWhenAllAreReadyForIt

# Every way in: line protocol, remote write, Arrow, the Go client and imported files.
tests internal/api LineProtocol InfluxClient Version3Writes RemoteWriteCounts BulkIsLongerThanMemory
tests internal/e2e TheClientsRefreshEqualsAFreshChart KilledImportFinishesWhenRunAgain
tests internal/tools/importer Spellings LineProtocol Parquet Workbooks EveryExportRestoresItsSeries

# Grafana gets its answers, and a token reaches only its own series.
tests internal/e2e GrafanaRequests NoRouteShowsWhatLiesOutsideAScope AWriterStaysInItsScope

if [[ ${1-} == --list ]]; then
  printf '%s\n' "${names[@]}"
  exit
fi
pattern=$(IFS='|' && echo "^(${names[*]})\$")
# The tests of real processes take longest and mostly wait, so they begin first. Vetting is left to `make lint`.
exec go test -vet off -run "$pattern" "$@" ./internal/e2e "${packages[@]}"
