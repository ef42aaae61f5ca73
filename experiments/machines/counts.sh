#!/usr/bin/env bash
# Fills a cluster with tiny files, and measures at each size what could grow with their number. See lib.sh.
#
#   counts.sh run HOST     on one machine, which is the only server and generator
#   counts.sh stop HOST    end the nodes and remove their data
#
# Each group gets one file for each of the WINDOWS. By default a series has 1,080 points in each, which is just enough for
# a side file. With FLEET=sparse and MINUTES=1 it has one.
# shellcheck source=experiments/machines/lib.sh
. "$(dirname "$0")/lib.sh"
nodes=${NODES:-6} minutes=${MINUTES:-18}
victim=$((nodes - 1)) end=$((-(zero % (60 * minutes)) - 60 * minutes))
SHARDLINE_URL=$(urls 3)
export SHARDLINE_URL
fleet=(--url "$(urls "$nodes")" --slice "${minutes}m" --fleet "${FLEET:-walk}" --devices "${DEVICES:-40}")

start() { start_node "$1" --memory 4GiB --cores "${CORES:-2}"; }
cpu() { total "$nodes" process_cpu_seconds_total || true; } # one node may be down
await() { until status | holds "$1"; do sleep 1; done; }
whole='.problems == [] and .moving == 0'

timed() { # NAME COMMAND...
  local began=${EPOCHREALTIME/./} used
  used=$(cpu)
  "${@:2}"
  say "$1: $(((${EPOCHREALTIME/./} - began) / 1000)) ms, $(($(cpu) - used)) CPU-s"
}

load() { # FROM TO, in windows before the end
  bench "${fleet[@]}" --workers 8 --load-only --end "$(rfc3339 $((end - 60 * minutes * $1)))" --history "$((minutes * ($2 - $1)))m" >>"$LOGS/load.txt" 2>&1
}
return_victim() { start "$victim" && ready "$victim"; }

measure() { # WINDOWS
  local grid all=$((minutes * $1))m
  say "$(status | jq '[.group_list[].files] | add') files, and $(find "$DIR/n$victim" -type f | wc -l) of any kind on one node"
  timed "30 s at rest" sleep 30
  say "live MB of each node's heap: $(for a in $(addresses "$nodes"); do
    get "$a/debug/pprof/heap?gc=1" >/dev/null && echo $(($(metric "$a" go_memstats_heap_alloc_bytes) / 1000000))
  done | sort -n | paste -sd' ')"
  for grid in false true; do
    bench "${fleet[@]}" --no-load --end "$(rfc3339 "$end")" --history "$all" --grid="$grid" --serial --class "1hx1,1hx40,${all}x1" \
      --warm-up 3s --duration 5s 2>/dev/null | grep -E '^ +[0-9a-z]+x[0-9]|checked' | sed "s/^/grid=$grid /"
  done
}

break_victim() {
  stop_node "$victim" KILL
  timed "killed, until ready" return_victim
  await "$whole"
  stop_node "$victim" KILL
  rm -r "$DIR/n$victim"
  timed "disk lost, until ready" return_victim
  timed "and until it has its side files" await "$whole and .unsummed_files == 0"
}

case $1 in
run)
  for ((node = 0; node < nodes; node++)); do start "$node"; done
  create "$nodes" --slice "${minutes}m"
  have=0
  for windows in ${WINDOWS:-3125 6250 12500}; do
    timed "loading $((windows - have)) more windows" load "$have" "$windows"
    timed "merges and side files" await "$whole and .unfinished_bytes == 0 and .unsummed_files == 0"
    have=$windows
    measure "$windows"
    break_victim
  done
  ;;
stop) stop_all ;;
esac
