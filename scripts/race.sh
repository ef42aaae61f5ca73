#!/usr/bin/env bash
# Runs a cluster that was built with the race detector under load and faults.
#
# Such nodes are several times slower, so waits and failed requests are not judged. Races, wrong answers and
# a run that does not finish are.
set -euo pipefail
cd "$(dirname "$0")/.."

work=$(mktemp -d)
trap 'if (($? == 0)); then rm -rf "$work"; else echo "the record and the logs stay in $work"; fi' EXIT
go build -race -tags checked -o "$work/shardline" ./cmd/shardline
go build -o "$work/check" ./check

status=0
GORACE="log_path=$work/race" scripts/own-cores.sh race "$work/check" local --binary "$work/shardline" --dir "$work/run" --slow-nodes \
  --nodes 4 --rounds 1 --rate 20 --fault kill,pause,cut-off,old-disk,damaged-slices,retention || status=$?

if compgen -G "$work/race.*" >/dev/null; then
  cat "$work"/race.*
  exit 1
fi
exit "$status"
