#!/usr/bin/env bash
# Runs the whole job across the close of a window. See lib.sh.
#
#   whole-job.sh load HOST         start the cluster, and load the history
#   whole-job.sh job HOST TIME     the job, around the Unix time at which a window closes
#   whole-job.sh report FILE...    on any one machine: pool the generators' files named "waits"

# report prints each class's p99 for each minute and for the whole run, and then the errors.
report() {
  awk '$1 == "wait" {print; $2 = "all"; print}' "$@" | sort -k2,2 -k3,3 -k4,4nr | awk '
    function flush(  i, above) {
      for (i = 1; (above += count[i]) <= total / 100; i++);
      printf "%-6s %-8s %9d requests, p99 %5d ms, slowest %5d\n", minute, class, total, ms[i], ms[1]
      n = total = 0
    }
    n && ($2 != minute || $3 != class) {flush()}
    {minute = $2; class = $3; ms[++n] = $4; total += count[n] = $5}
    END {flush()}'
  grep -h ^error "$@" || echo "no request failed"
}
[[ $1 != report ]] || { report "${@:2}"; exit; }

. "$(dirname "$0")/lib.sh"
zero=${3:-$EPOCHSECONDS} slice=${SLICE:-168h} last=$((${#servers[@]} - 1))
SHARDLINE_URL=$(printf '%s:8400\n' "${servers[@]}" | paste -sd,)
export SHARDLINE_URL
bench=("$shardline" bench --url "$SHARDLINE_URL" --slice "$slice" --no-seal)
history=(--fleet scada --devices "${TURBINES:-40}")
live=(--fleet mixed --devices "${POSTERS:-40000}" --traffic posts --history 0)

ready() { until get "$1:8400/ready" >/dev/null; do sleep 0.5; done; }
start() {
  start_node node --http :8400 --listen :8401 --advertise "$host:8401" --failure-domain "$host" \
    --seed "${servers[0]}:8401,${servers[1]}:8401,${servers[2]}:8401" --memory 4GiB --cache "${CACHE:-100MiB}"
}

load() {
  local machines=("${servers[@]}" "${generators[@]}")
  if ((server >= 0)); then start; fi
  if ((generator == 0)); then until "$shardline" create --nodes ${#servers[@]} --slice "$slice"; do sleep 1; done; fi
  for name in "${servers[@]}"; do ready "$name"; done
  "${bench[@]}" "${history[@]}" --history 102d --part "$(place "${machines[@]}")/${#machines[@]}" --workers 3 --load-only
}

# serve loses the last server with its disk just before the close. While its copies are rebuilt, the others restart in turn.
serve() {
  if ((server == last)); then
    at -20 && stop_node node KILL && say lost && rm -r "$DIR/node"
    return
  fi
  at 45
  if ((server > 0)); then
    until (($(metric "${servers[server - 1]}:8400" process_start_time_seconds) > zero)); do sleep 0.5; done
    ready "${servers[server - 1]}"
  fi
  say restarting && stop_node node TERM && start && ready "$host" && say ready
}

# offer runs one generator from BEFORE seconds before the close until AFTER seconds after it.
offer() { # NAME FLAG...
  local before=${BEFORE:-240} after=${AFTER:-360}
  "${bench[@]}" "${@:2}" --part "$part" --start-at "$(rfc3339 "-$before")" --warm-up 1m --duration 1m \
    --windows $(((before + after) / 60 - 1)) --requests "$DIR/$1.csv" >"$LOGS/$1.txt" 2>&1 || say "$1 failed"
}

generate() {
  if ((generator == 0)); then "$shardline" admin retention --keep forever; fi
  offer history "${history[@]}" --history 90d --uniform --rate "$(awk "BEGIN {print 70 / ${#generators[@]}}")" &
  offer live "${live[@]}" --class 2m:97,2mx200:3 --rate 2 &
  if ((generator == 0)); then at 0 && "$shardline" admin retention --keep 91d && say "11 days expire"; fi
  wait
  awk -F, 'FNR > 1 {
    if ($5 != "") print "error", $0
    n[substr($3, 12, 5) " " ($2 == "writes" && FILENAME ~ /live.csv$/ ? "posts" : $2) " " int($4 / 10 + 1) * 10]++
  } END {for (key in n) print "wait", key, n[key]}' "$DIR"/{history,live}.csv >"$LOGS/waits"
}

case $1 in
load) load ;;
job) if ((server >= 0)); then serve; else generate; fi ;;
esac
