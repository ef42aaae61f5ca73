#!/usr/bin/env bash
# Runs the page's tests. Given CORE_SETS, each file gets cores of its own (see own-cores.sh).
set -euo pipefail
own_cores=$(realpath "$(dirname "$0")")/own-cores.sh
cd "$(dirname "$0")/../internal/api/web/ui"
[[ -n ${CORE_SETS:-} ]] || exec npm test --silent

npm run --silent bundle-tests
children=()
for source in test/*.test.ts; do
  name=$(basename "$source" .test.ts)
  "$own_cores" "page, $name" node --test --test-reporter=spec ".build/$name.test.js" >".build/$name.log" 2>&1 &
  children+=("$! $name")
done

status=0
for child in "${children[@]}"; do
  wait "${child% *}" || {
    status=1
    cat ".build/${child#* }.log"
  }
done
exit "$status"
