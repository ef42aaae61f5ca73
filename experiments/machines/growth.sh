#!/usr/bin/env bash
# Grows a cluster from three nodes under load, and measures the most writes that it takes. See lib.sh.
#
#   growth.sh grow HOST TIME [FLAG...]   start three nodes, and the others at that Unix time; the flags are for create
#   growth.sh born HOST                  start all nodes at once instead
#   growth.sh peak HOST TIME             from then on, write as fast as the cluster answers
#   growth.sh stop HOST                  end the nodes and remove their data
# shellcheck source=experiments/machines/lib.sh
. "$(dirname "$0")/lib.sh"
nodes=${NODES:-100}
SHARDLINE_URL=$(urls 3)
export SHARDLINE_URL

settle() {
  until now=$(status) && say "$(jq -c '{nodes: (.nodes | length), groups, moving, problems}' <<<"$now")" &&
    holds "(.nodes | length) == $nodes and .groups == .wanted_groups and .moving == 0 and .problems == []" <<<"$now"; do
    sleep 5
  done
}

start() { # FROM TO
  local node
  for ((node = $1; node < $2; node++)); do start_node "$node" --cores 1 --memory "${MEMORY:-2GiB}"; done
}

# Both clusters get these points. The first flood's are older, and so cost more than those of new series would.
fleet=(--fleet wide --devices "${DEVICES:-4000}" --history 2m)
load() { "$shardline" bench --url "$SHARDLINE_URL" "${fleet[@]}" --load-only; }

# watch keeps dashboards and writes going to the first three nodes, with no second try, for WINDOWS times 30 s.
watch() {
  create 3 "$@"
  load
  "$shardline" bench --url "$SHARDLINE_URL" "${fleet[@]}" --no-seal --no-retry --rate 10 --write-every 10s --duration 30s --windows "${WINDOWS:-9}" \
    --requests "$DIR/requests.csv" >"$LOGS/bench.txt" 2>&1 &
  settle
  wait $! || true
  tail -n 3 "$LOGS/bench.txt"
  awk -F, '$1 !~ /^healthy/ {next} {n++; if ($4 > most) most = $4} $5 != "" {failed++; print}
    END {printf "%d requests, %d failed, slowest %d ms\n", n, failed, most}' "$DIR/requests.csv"
}

# flood writes for 30 s from a time on. The first generator counts what the nodes store in the last 20.
flood() { # TIME NAME FLAG...
  at "$1"
  timeout -s INT 31 "$shardline" bench --url "$(urls "$nodes")" --part "$part" --load-only --no-seal "${@:3}" >>"$LOGS/peak.txt" 2>&1 &
  if ((generator == 0)); then
    at $(($1 + 10))
    local points cpu
    points=$(total "$nodes" shardline_http_points_total) cpu=$(total "$nodes" process_cpu_seconds_total)
    at $(($1 + 30))
    say "$2: $((($(total "$nodes" shardline_http_points_total) - points) / 20000)) thousand points/s, on $((($(total "$nodes" process_cpu_seconds_total) - cpu) / 20)) cores"
  fi
  wait
}

case $1 in
grow)
  start 0 3
  if ((generator == 0)); then
    watch "${@:4}" &
    watcher=$!
  fi
  at 0
  start 3 "$nodes"
  if ((generator == 0)); then wait "$watcher"; fi
  ;;
born)
  start 0 "$nodes"
  if ((generator == 0)); then create "$nodes" && settle && load; fi
  ;;
peak)
  ((generator >= 0)) || exit 0
  flood 0 "collectors, 12,000 points of 200 devices" --fleet wide --devices 4000 --end "$(rfc3339 -86400)" --history 6h --lines oldest --workers 64
  flood 45 "5,000 points of one device" --fleet scada --devices 1000 --end "$(rfc3339 0)" --history 1d --traffic posts --write-every 67s --lines oldest --workers 128
  flood 90 "bulk" --fleet walk --devices 4000 --end "$(rfc3339 0)" --history 90d --workers 32
  ;;
stop) stop_all ;;
esac
