#!/usr/bin/env bash
# Fails if the compiler for ARM64 fuses a multiplication with an addition in code whose results must be the same bits on every
# processor. Writing float64(x*y) + z forbids that.
#
# The sampler and the slice format are left out, because they use floats only as estimates, with error bounds that hold
# either way (docs/internals/error-bound.md). So is code that estimates costs and times.
set -euo pipefail
cd "$(dirname "$0")/.."

folders=(client internal/{api,backup/archive,base/{exact,portable},model,replication/{control,placement},storage/state}
  internal/format/{batch,compact,manifest,packed} internal/sampling/{fold,stitch} internal/tools/{exporter,importer})

packages=() flags=()
for folder in "${folders[@]}"; do
  packages+=("./$folder/...")
  flags+=("-gcflags=./$folder/...=-S")
done
listing=$(mktemp)
trap 'rm -f "$listing"' EXIT
GOOS=linux GOARCH=arm64 go build "${flags[@]}" "${packages[@]}" 2>"$listing" || {
  tail "$listing"
  exit 1
}
grep -q 'FMULD' "$listing" || {
  echo "the compiler listed no instructions"
  exit 1
}
if grep -E '\sFN?M(ADD|SUB)[DS]\s' "$listing" | grep -oE '[^( ]+\.go:[0-9]+' | sort -u | grep .; then
  echo "these lines round differently on ARM64: put each product in float64()"
  exit 1
fi
