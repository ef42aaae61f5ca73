#!/usr/bin/env bash
# Upgrades a cluster node by node under the history check, goes back, and upgrades it for good.
#
#   scripts/rolling-upgrade.sh [COMMIT] [FLAGS OF check local]
#
# The older build is COMMIT, by default that of release 0.6.1.
set -euo pipefail
cd "$(dirname "$0")/.."

work=$(mktemp -d)
go build -tags checked -o "$work/new" ./cmd/shardline
commit=113565f4a4f51b669b90fb5bf02f0f933b82476c
if [[ $# -gt 0 && $1 != -* ]]; then
  commit=$1
  shift
fi
scripts/build-commit.sh "$commit" "$work/old"

echo "if the check fails, its record and the nodes' logs stay in $work/run" >&2
go run ./check local --previous "$work/old" --binary "$work/new" --dir "$work/run" --tls \
  --fault kill,rolling-upgrade,empty-disk,kill-all "$@"

rm -rf "$work"
