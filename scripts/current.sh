#!/usr/bin/env bash
# Fails if go.mod or the generated Go is out of date. It generates in a copy, so builds can run meanwhile.
set -euo pipefail
cd "$(dirname "$0")/.."

go mod tidy -diff
go mod tidy -C experiments -diff

copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
git ls-files -z --cached --others --exclude-standard | tar --null --files-from - --ignore-failed-read -c | tar -x -C "$copy"
GOFLAGS=-trimpath go generate -C "$copy" ./... >/dev/null
if { diff -rq "$copy" . || true; } | grep -v '^Only in \.'; then
  echo "generated code is out of date"
  exit 1
fi
