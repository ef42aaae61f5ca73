#!/usr/bin/env bash
# Builds the program as it was at a commit.
#
#   scripts/build-commit.sh COMMIT /PATH/OF/PROGRAM
set -euo pipefail
cd "$(dirname "$0")/.."

commit=${1:?name the commit to build} program=${2:?name the program to write}
if ! git cat-file -e "$commit^{commit}" 2>/dev/null; then
  echo "this clone lacks the commit $commit; if it is shallow, run: git fetch --unshallow" >&2
  exit 1
fi
source=$(mktemp -d)
trap 'rm -rf "$source"' EXIT
git archive "$commit" | tar -x -C "$source"
go build -C "$source" -trimpath -buildvcs=false -o "$program" ./cmd/shardline
