#!/usr/bin/env bash
# Runs full ingest and dashboards across the close of a window, a lost node and a rolling restart, with one node on each server. See lib.sh.
#
#   window-close.sh load HOST TIME    start a cluster of which a window closes at that Unix time, and load the history.
#                                  Leave time for its tiers, until shardline status shows no work left.
#   window-close.sh job HOST TIME     the job, around that time
#   window-close.sh stop HOST         end the node and remove its data
#   window-close.sh report FILE...    on any one machine: pool the generators' files named "waits"

# report prints each class's p99 for each period and for the whole run, and then the errors.
report() {
  awk '$1 == "wait" {print; $2 = "all"; print}' "$@" | sort -k2,2 -k3,3 -k4,4nr | awk '
    function flush(  i, above) {
      for (i = 1; i < n && (above += count[i]) <= total / 100; i++);
      printf "%-9s %-8s %9d requests, p99 %5d ms, slowest %5d\n", period, class, total, ms[i], ms[1]
      n = total = 0
    }
    n && ($2 != period || $3 != class) {flush()}
    {period = $2; class = $3; ms[++n] = $4; total += count[n] = $5}
    END {flush()}'
  grep -h ^error "$@" || echo "no request failed"
}
[[ $1 != report ]] || { report "${@:2}"; exit; }

# shellcheck source=experiments/machines/lib.sh
. "$(dirname "$0")/lib.sh"
days=${DAYS:-90} before=${BEFORE:-240} after=${AFTER:-360} period=${PERIOD:-60} last=$((${#servers[@]} - 1))
SHARDLINE_URL=$(urls ${#servers[@]})
export SHARDLINE_URL

# Windows count from 1970. These are a few minutes over a week long, so that one ends within 3 ms of TIME.
slice=$((zero * 1000000 / (zero / (7 * 86400))))us
common=(--url "$SHARDLINE_URL" --slice "$slice" --no-seal)
history=(--fleet scada --devices "${TURBINES:-40}")
live=(--fleet mixed --devices "${POSTERS:-40000}" --traffic posts --history 0)

start() { start_node "$server" --memory "${MEMORY:-4GiB}" --cache "${CACHE:-100MiB}" --cores "${CORES:-$(nproc)}"; }

load() {
  if ((server >= 0)); then start; fi
  ((generator >= 0)) || return 0
  if ((generator == 0)); then create ${#servers[@]} --slice "$slice"; fi
  for ((node = 0; node <= last; node++)); do ready "$node"; done
  bench "${common[@]}" "${history[@]}" --history "$((days + 12))d" --workers "${WORKERS:-8}" --load-only >"$LOGS/load.txt" 2>&1
  say loaded
}

# serve loses the last server with its disk, so that it is declared dead just before the close. As soon as every group
# has three replicas again, and while the files are still being copied, the others restart in turn.
serve() {
  if ((server == last)); then
    at -35 && stop_node "$server" KILL && say lost && rm -r "$DIR/n$server"
    return
  fi
  at 2
  if ((server == 0)); then
    until status | holds 'all(.group_list[]; .running >= 3)'; do sleep 1; done
  else
    until (($(metric "$(address $((server - 1)))" process_start_time_seconds) >= zero)); do sleep 0.5; done
    ready $((server - 1))
  fi
  say restarting && stop_node "$server" TERM && start && ready "$server" && say ready
}

# offer runs one generator from BEFORE seconds before the close until AFTER seconds after it. Its first period warms up.
offer() { # NAME FLAG...
  bench "${common[@]}" "${@:2}" --start-at "$(rfc3339 "-$before")" --warm-up "${period}s" --duration "${period}s" \
    --windows $(((before + after) / period - 1)) --requests "$DIR/$1.csv" >"$LOGS/$1.txt" 2>&1 || say "$1 failed: $(tail -n 1 "$LOGS/$1.txt")"
}

# direct starts the expiry at the close, and notes the background work that is left.
direct() {
  local t
  for ((t = -before; t < after; t += period)); do
    at "$t"
    if ((t <= 0 && t + period > 0)); then at 0 && "$shardline" admin retention --yes --keep "$((days + 1))d" >/dev/null && say "11 days expire"; fi
    say "$(status | jq -c '{unfinished_bytes, unsummed_files, short: ([.group_list[].short_files] | add), files: ([.group_list[].files] | add)}')"
  done
}

generate() {
  offer history "${history[@]}" --history "${days}d" --uniform --rate "$(awk "BEGIN {print ${RATE:-70} / ${#generators[@]}}")" &
  offer live "${live[@]}" --class 2m:97,2mx200:3 --rate 2 &
  if ((generator == 0)); then direct; fi
  wait
  awk -F, -v before="$before" -v period="$period" '$1 ~ /^healthy/ {
    if ($5 != "") print "error", $0
    n[sprintf("%02d:%+ds", substr($1, 9), substr($1, 9) * period - before) " " ($2 == "writes" && FILENAME ~ /live.csv$/ ? "posts" : $2) " " int($4 / 10 + 1) * 10]++
  } END {for (key in n) print "wait", key, n[key]}' "$DIR"/{history,live}.csv >"$LOGS/waits"
}

case $1 in
load) load ;;
job) if ((server >= 0)); then serve; else generate; fi ;;
stop) stop_all ;;
esac
