#!/usr/bin/env bash
# Compares the writes of a cluster that grew from three nodes with those of one that was born large. Linux only.
#
#   experiments/growth/run.sh ./shardline DIR grown|born|fixed [NODES] [PORT]
#
# "fixed" grows too, but keeps its 16 groups. All nodes share this machine, so the figure is the CPU time of the busiest:
# with a machine for each node, that one would set the limit.
set -euo pipefail
shardline=$1 dir=$2 mode=$3 nodes=${4:-100} port=${5:-8400}
fleet=(--fleet wide --devices "${DEVICES:-4000}")
pids=()
trap 'kill "${pids[@]}" 2>/dev/null; wait' EXIT
mkdir "$dir"

start() { # FROM TO
  for ((i = $1; i < $2; i++)); do
    "$shardline" node --dir "$dir/$i" --name "n$i" --failure-domain "n$i" --cores 1 --memory "${MEMORY:-1GiB}" \
      --http "127.0.0.1:$((port + i))" --listen "127.0.0.1:$((port + nodes + i))" --seed "127.0.0.1:$((port + nodes))" 2>"$dir/$i.log" &
    pids+=($!)
  done
}
urls() { seq -s, -f '127.0.0.1:%.0f' "$port" $((port + $1 - 1)); }
status() { "$shardline" status --json --url "$(urls 1)" || true; }
ticks() { for pid in "${pids[@]}"; do awk '{print $14 + $15}' "/proc/$pid/stat"; done; }
settled() { status | jq -e "(.nodes | length) == $nodes and .groups == .wanted_groups and .problems == [] and .moving == 0" >/dev/null; }

first=3 create=()
[[ $mode != born ]] || first=$nodes
[[ $mode != fixed ]] || create=(--groups 16)
start 0 "$first"
sleep 2
"$shardline" create --url "$(urls 1)" --nodes "$first" "${create[@]}"
"$shardline" bench --url "$(urls 3)" "${fleet[@]}" --history 2m --load-only
start "$first" "$nodes"
began=$SECONDS
until settled; do
  "$shardline" bench --url "$(urls 3)" "${fleet[@]}" --history 2m --no-retry --rate 10 --write-every 10s --warm-up 0s --duration 30s || true
  echo "after $((SECONDS - began)) s: $(status | jq -c '{groups, moving}')"
done
status | jq -r '"\(.groups) groups; a node has at most \([.nodes[].replicas] | max) replicas and \([.nodes[].leads] | max) leads"'

measure() { # NAME FLAG...
  ticks >"$dir/before"
  points=$("$shardline" bench --url "$(urls "$nodes")" "${fleet[@]}" --no-seal "${@:2}" 2>&1 | awk '/points written/ {n += $1} END {print n}')
  ticks | paste - "$dir/before" | awk -v name="$1" -v points="$points" '{t = ($1 - $2) / 100; sum += t; if (t > most) most = t}
    END {printf "%s: %d points; CPU seconds: %.1f in all, %.2f on the busiest node; so %.1f M points/s\n", name, points, sum, most, points / most / 1e6}'
}
for hour in 1 2 3; do
  measure "live, 12,000 points a request" --history 0 --rate 0 --warm-up 0s --duration 15s
  measure "history, 240,000 points a request" --history 3m --end "$(date -u -d "-$hour hours" +%FT%TZ)" --lines oldest --batch-points 240000 --workers 4 --load-only
done
