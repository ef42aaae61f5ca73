#!/usr/bin/env bash
# Upgrades a cluster node by node under the history check, goes back, and upgrades it for good.
#
#   scripts/rolling-upgrade.sh COMMIT [FLAGS OF check local]
#
# The older build is COMMIT, such as that of the last release.
set -euo pipefail
cd "$(dirname "$0")/.."

work=$(mktemp -d)
go build -tags checked -o "$work/new" ./cmd/shardline
scripts/build-commit.sh "${1:?name the commit of the older build}" "$work/old"
shift

echo "if the check fails, its record and the nodes' logs stay in $work/run" >&2
go run ./check local --previous "$work/old" --binary "$work/new" --dir "$work/run" --tls \
  --fault kill,rolling-upgrade,empty-disk,kill-all "$@"

rm -rf "$work"
