#!/usr/bin/env bash
# Runs the tests of exact answers and stored formats as ARM64 code, under QEMU. Arguments go to `go test`.
set -euo pipefail
cd "$(dirname "$0")/.."

# Emulated floats are slow, so the tests of damage, refreshes and limits are left to the native run.
GOOS=linux GOARCH=arm64 CGO_ENABLED=0 go test -short -timeout 1h -vet off -exec qemu-aarch64 \
  -skip 'Damage|EveryByte|Refresh|Beside|OutsideTheSubset|MuchMemory|^Fuzz' "$@" \
  ./internal/sampling/... ./internal/format/... ./internal/base/{exact,portable,vector} ./internal/model/chart \
  ./internal/api/{arrowio,chartjson,influxql,lineproto,remotewrite} ./internal/tools/fleet
