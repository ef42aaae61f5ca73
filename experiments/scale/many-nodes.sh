#!/usr/bin/env bash
# Measures dashboards on many small nodes of one Linux host. See experiments/README.md.
#
#   many-nodes.sh PROGRAM DIR [BENCH-FLAG...]
#
# The first run loads the history into DIR/loaded. Each run works on a copy of that, so builds that share a DIR meet the
# same placement. In the second of three periods one node stutters, and in the third another is killed.
set -euo pipefail
shardline=$1 dir=$(realpath -m "$2")
nodes=${NODES:-1000} port=${PORT:-17000} period=${PERIOD:-30}
gateways=${GATEWAYS:-$(((nodes * 64 + 999) / 1000))}
panels=1hx20:5,1hx200:3,1dx60:12,1dx120:6,7dx100:8,30dx40:4,30dx120:4,90dx40:4,90dx200:4
read -ra history <<<"${HISTORY:---fleet uneven --history 90d --devices $((nodes * 600 / 1000))}"
read -ra load <<<"${LOAD:---json-answers --panel-series 10 --class $panels,30dx200u:10,90dx200u:10}"
SHARDLINE_SECRET=$(head -c 24 /dev/urandom | base64)
export SHARDLINE_SECRET
urls=$(seq -f 'http://127.0.0.1:%.0f' -s, "$port" $((port + gateways - 1)))
seeds=$(seq -f '127.0.0.1:%.0f' -s, $((port + nodes)) $((port + nodes + 2)))
logs=$dir/logs pids=()
ulimit -n "$(ulimit -Hn)"

say() { echo "$SECONDS s: $*" >&2; }
bench() { "${BENCH:-$shardline}" bench --url "$urls" "${history[@]}" "$@"; }

# start runs the nodes of a directory. Each gateway stands for a machine, and so has a failure domain.
start() {
  for ((i = 0; i < nodes; i++)); do
    "$shardline" node --dir "$1/$i" --http "127.0.0.1:$((port + i))" --listen "127.0.0.1:$((port + nodes + i))" --seed "$seeds" \
      --failure-domain "machine-$((i % gateways))" --cores 1 --memory "${MEMORY:-256MiB}" >"$logs/$i.log" 2>&1 &
    pids[i]=$!
  done
}
ready() {
  local deadline=$((SECONDS + 180))
  until curl -sf --fail-early -m 5 "http://127.0.0.1:[$port-$((port + nodes - 1))]/ready" >/dev/null; do
    ((SECONDS < deadline)) || { say "some nodes are not ready" && exit 1; }
    sleep 1
  done
}
stop() { # SIGNAL
  kill -s "$1" "${pids[@]}" 2>/dev/null || true
  wait "${pids[@]}" 2>/dev/null || true
  pids=()
}
trap '((${#pids[@]} == 0)) || stop KILL' EXIT

# usage prints each node's number, CPU milliseconds, wake-ups, system calls that wrote, and kB of anonymous memory.
usage() {
  for i in "${!pids[@]}"; do echo "$i" /proc/"${pids[i]}"/{io,status,task/*/schedstat}; done | awk '{
    node = $1; ms = wakes = writes = kb = 0
    for (f = split($0, files); f > 1; close(files[f--])) while ((getline < files[f]) > 0) {
      if (f > 3) {ms += $1 / 1e6; wakes += $3} else if ($1 == "syscw:") writes = $2; else if ($1 == "RssAnon:") kb = $2
    }
    print node, int(ms), wakes, writes, kb
  }'
}
# between prints the same for the time between two such files.
between() { awk 'NR == FNR {ms[$1] = $2; w[$1] = $3; s[$1] = $4; next} $2 >= ms[$1] {print $1, $2 - ms[$1], $3 - w[$1], $4 - s[$1], $5}' "$logs/$1.usage" "$logs/$2.usage"; }
# settle waits for merges and side files, until no node uses a tenth of a core.
settle() {
  sleep 20
  until
    usage >"$logs/before.usage" && sleep 15 && usage >"$logs/after.usage"
    between before after | awk '$2 > 1500 {exit 1}'
  do :; done
}
# victim picks a node that is no gateway, and busier than about nine in ten of those.
victim() { between healthy stuttering | awk -v g="$gateways" '$1 >= g' | sort -k2,2nr | sed -n "$(((nodes - gateways) / 10 + $1))s/ .*//p"; }

# follow reads the generator's stages, and causes the faults.
follow() {
  local time stage pid
  while read -r time stage; do
    [[ $time == loading: ]] || say "$stage"
    case $stage in
    healthy) usage >"$logs/healthy.usage" ;;
    "after external fault") usage >"$logs/killed.usage" && { ((nodes == gateways)) || kill -KILL "${pids[$(victim 2)]}"; } ;;
    "external fault")
      usage >"$logs/stuttering.usage"
      ((nodes > gateways)) || continue
      pid=${pids[$(victim 1)]}
      for ((i = 0; i < period * 10 / 12; i++)); do kill -STOP "$pid" && sleep 0.6 && kill -CONT "$pid" && sleep 0.6; done 2>/dev/null &
      ;;
    check) usage >"$logs/end.usage" ;;
    esac
  done
}

report() {
  local all=(healthy stuttering killed end)
  printf '%-11s %7s %13s %13s %6s %6s %9s %8s %7s %6s\n' "" boards "panels 50/99" "wide 50/99" failed "CPU ms" gateways wake-ups writes calls
  for row in "healthy 0 1" "stuttering 1 2" "killed 2 3" "all 0 3"; do
    read -r name from to <<<"$row"
    {
      between "${all[from]}" "${all[to]}" | sed 's/^/usage /'
      awk '/^== / {n += $2 != "load:"} $1 == "all" {print "calls", n, $2, $9}' "$logs/report.txt"
      awk -F, 'NR > 1 {print "wait", $1 ~ /^healthy/ ? 1 : $1 ~ /^after/ ? 3 : 2, $2 == "writes" ? $2 : $2 ~ /u$/ ? "wide" : "panels", $4, $5 != ""}' "$logs/requests.csv" | sort -k4,4n
    } | awk -v name="$name" -v from="$from" -v to="$to" -v g="$gateways" '
      function waits(k) {return sprintf("%.0f/%.0f", ms[k, int(n[k] * .5 + .999)], ms[k, int(n[k] * .99 + .999)])}
      $1 == "usage" {cpu += $3; front += $2 < g ? $3 : 0; wakes += $4; writes += $5}
      $1 == "usage" || $2 <= from || $2 > to {next}
      $1 == "calls" {calls += $3 * $4}
      $1 == "wait" {ms[$3, ++n[$3]] = $4; failed += $5}
      END {
        b = n["panels"] + n["wide"]
        printf "%-11s %7d %13s %13s %6d %6.1f %9.1f %8.0f %7.0f %6.1f\n", name, b, waits("panels"), waits("wide"), failed, cpu / b, front / b, wakes / b, writes / b, calls / b
      }'
  done
  awk '{kb += $5} END {printf "%.1f GB of anonymous memory\n", kb / 1e6}' "$logs/end.usage"
  grep -E '^(Series checked|first error)' "$logs/report.txt" | cut -c1-200
}

rm -rf "$logs" "$dir/run" "$dir/loading"
mkdir -p "$logs"
if [[ ! -d $dir/loaded ]]; then
  start "$dir/loading"
  until "$shardline" create --url "$urls" --nodes "$nodes" ${GROUP_COUNT:+--groups "$GROUP_COUNT"} >&2; do
    ((SECONDS < 180)) || exit 1
    sleep 1
  done
  ready && say created
  bench --load-only --workers 16 2>&1 | grep 'points written' >&2
  settle
  stop TERM
  rm "$dir"/loading/*/LOCK
  mv "$dir/loading" "$dir/loaded"
fi
cp -al "$dir/loaded/." "$dir/run" # only logs change in place
(cd "$dir/loaded" && cp -a --parents --remove-destination ./*/log "$dir/run")
start "$dir/run"
ready && say ready
status=0
bench --uniform --rate "${RATE:-$((nodes * 70 / 1000))}" "${load[@]}" --warm-up "${WARM_UP:-30}s" --duration "${period}s" --fault external \
  --fault-for "${period}s" --recover-for "${period}s" --requests "$logs/requests.csv" "${@:3}" 2>&1 >"$logs/report.txt" | follow || status=$?
report
stop KILL
rm -r "$dir/run"
exit "$status"
