#!/usr/bin/env bash
# For `go test -exec`. The packages whose tests use real clocks run on cores of their own (see own-cores.sh), and the
# long ones in several processes, which share out their tests.
set -euo pipefail
own_cores=$(dirname "$0")/own-cores.sh binary=$1
package=$(basename "$binary" .test)
[[ -n ${CORE_SETS:-} ]] || exec "$@"

case $package in
e2e) processes=16 ;;
check) processes=8 ;;
server) processes=3 ;;
api | bench | socket) exec "$own_cores" "$package" "$@" ;;
*) exec "$@" ;;
esac

list=$("$binary" -test.list '^(Test|Fuzz|Example)')
mapfile -t tests <<<"$list"
logs=$(mktemp -d)
trap 'rm -r "$logs"' EXIT
children=()
for ((p = 0; p < processes && p < ${#tests[@]}; p++)); do
  pattern=''
  for ((i = p; i < ${#tests[@]}; i += processes)); do pattern+="|${tests[i]}"; done
  "$own_cores" "$package, part $((p + 1)) of $processes" "$@" -test.run "^(${pattern:1})\$" >"$logs/$p" 2>&1 &
  children+=($!)
done

status=0
for p in "${!children[@]}"; do
  wait "${children[p]}" || {
    status=1
    cat "$logs/$p"
  }
done
exit "$status"
