#!/usr/bin/env bash
# Upgrades a cluster node by node under the history check, goes back, and upgrades it for good.
#
#   scripts/rolling-upgrade.sh [COMMIT] [FLAGS OF check local]
#
# The older build is COMMIT, or else this tree with the tag previous, which lacks the newest cluster version.
set -euo pipefail
cd "$(dirname "$0")/.."

work=$(mktemp -d)
go build -tags checked -o "$work/new" ./cmd/shardline
if [[ ${1:--} == -* ]]; then
  go build -tags previous -o "$work/old" ./cmd/shardline
else
  mkdir "$work/source"
  git archive "$1" | tar -x -C "$work/source"
  go build -C "$work/source" -o "$work/old" ./cmd/shardline
  shift
fi

echo "if the check fails, its record and the nodes' logs stay in $work/run" >&2
go run ./check local --previous "$work/old" --binary "$work/new" --dir "$work/run" --tls \
  --fault kill,rolling-upgrade,empty-disk,kill-all "$@"

echo "slice files, by format:" # only those of format 1 begin with the magic
find "$work/run" -name '*.slice' -exec od -An -N4 -tx1 {} \; | awk '{ print "format", ($0 ~ "53 48 53 4c" ? 1 : 2) }' | sort | uniq -c
rm -rf "$work"
