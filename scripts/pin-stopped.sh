#!/usr/bin/env bash
# Stores what three nodes of a release leave when they are stopped, for the tests of internal/e2e/stopped_upgrade_test.go.
#
#   scripts/pin-stopped.sh PROGRAM RELEASE
#
# Beside them go their store of backups and, if the release has standbys, three nodes that follow it.
set -euo pipefail
program=$(realpath "${1:?name the program}")
cd "$(dirname "$0")/.."
out=internal/e2e/testdata/stopped/${2:?name its release}

work=$(mktemp -d)
clusters=()
trap 'kill "${clusters[@]}" 2>/dev/null; wait; rm -rf "$work"' EXIT

start() {
  "$program" up --nodes 3 --groups 2 --dir "$work/$1" --port "$2" >"$work/$1.log" 2>&1 &
  clusters+=($!)
  export SHARDLINE_URL=http://127.0.0.1:$2
  until [ -f "$work/$1/cluster.json" ] && curl -fso /dev/null "$SHARDLINE_URL/ready"; do
    kill -0 $!
    sleep 0.2
  done
  "$program" admin upgrade --hold
}

write() { # the seconds from $1 to $2, of four turbines
  for second in $(seq "$1" "$2"); do
    printf "m,turbine=T%d power=$second $second\n" 1 2 3 4
  done | curl -fsS --data-binary @- "$SHARDLINE_URL/write?precision=s"
}

start source "${PORT:-28400}"
write 1 100
curl -fsS -X POST "$SHARDLINE_URL/api/v1/admin/seal"
write 101 110
curl -fsS -d '{"series": ["power"], "start": 0, "end": "1970-01-01T00:00:11Z", "id": "first-ten"}' "$SHARDLINE_URL/api/v1/admin/delete"
write 5 5
"$program" backup --to "file://$work/store"
write 111 120
if "$program" standby --help >/dev/null 2>&1; then
  start standby $((${PORT:-28400} + 10))
  "$program" standby follow --from "file://$work/store" --wait
fi
kill "${clusters[@]}"
wait

rm -rf "$out"
mkdir -p "$out"
(cd "$work" && { find source standby store -type f -size +0 ! -name cluster.json ! -name node.log ! -path '*/node-?.log' 2>/dev/null || true; }) |
  tar -C "$work" -cT - | tar -C "$out" -x
