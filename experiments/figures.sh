#!/usr/bin/env bash
# Takes the figures of docs/performance.md that need one host, for an old checkout and this one, and prints them tersely.
#
#   figures.sh OLD_CHECKOUT DIR build
#   figures.sh OLD_CHECKOUT DIR PART     # weeks, short, posts, rules, thousand-new and thousand-old, in that order
#
# A part runs several benchmarks side by side, each on cores of its own. It needs 32 cores, 128 GiB, 70 GB in DIR and as
# much in /dev/shm, and duckdb, psql, jq, victoria-metrics and vmalert on the PATH. A failed benchmark stops no other,
# and all are ended LIMIT seconds after the part began.
set -uo pipefail
old=$(realpath "${1:?}") new=$(realpath "$(dirname "$0")/..") part=${3:?}
mkdir -p "$2" && cd "$2" || exit
export PATH=$PWD/bin:$PATH TMPDIR=$PWD
memory=/dev/shm/figures

# on CORES COMMAND...
on() { timeout -k 3 "$((${LIMIT:-2400} > SECONDS ? ${LIMIT:-2400} - SECONDS : 1))" taskset -c "$@" 2>&1 || echo "FAILED $?"; }
# brief NAME PATTERN COLUMNS prints, on one line, some columns of the lines that match, and the end of any failure.
brief() { awk -v name="$1" "BEGIN { printf \"%s:\", name } $2 { printf \" %s\", $3 } /^FAILED/ { printf \" %s\", last ~ /is wrong/ ? \"WRONG\" : \$0 substr(last, length(last) - 70) } { last = \$0 } END { print \"\" }"; }

build() {
  go build -C "$old" -o "$PWD/bin/old" ./cmd/shardline && go build -C "$new" -o "$PWD/bin/new" ./cmd/shardline &&
    go build -C "$new/experiments" -o "$PWD/bin/" ./compare/{builds,rules} ./{waysin,analysts,repair,overload} && ln -sf new bin/shardline
}

# charts CORES NAME FLAGS... prints for each range both CPU times, the new one's percent, and its rounds, KB moved, reads and MB read.
charts() {
  on "$1" builds --rounds 3 --count 24 --warm-up 60 --memory 6 "${@:3}" | tr -d ' ' | sed -E 's/\.[0-9]+([-)])/\1/g' |
    awk -F'|' -v name="$2" '$3 == "old" { split($4, c, "("); was = c[1] "," $10 "," $11 } $3 == "new" { split($4, c, "("); print name, $2, was, c[1] "," $10 "," $11, $5, $7, $9 }
      /rror|FAILED/ { print name, substr($0, 1, 120) } /checked/ { print name, $0 + 0, "right" }' | sed 's/,0,0\.0//g'
}
mix=(--dir mix --fleet mix --history 91d bin/old bin/new)
scada=(--dir "$memory/scada" --fleet scada --history 91d bin/old bin/new)
years=(--dir "$memory/years" --fleet tenminute --devices 10 --history 7306d bin/new)

# week CORES BUILD FLAGS...
week() { on "$1" waysin -live 168h -devices 4 -each 4 -groups 1 -checkout "${!2}" "${@:3}"; }

# with_fleet CORES BUILD PORT COMMAND... runs a command while the analysts' cluster is up.
with_fleet() {
  taskset -c "$1" "$2" up --dir "$memory/sql-$2" --port "$3" --memory 4GiB >/dev/null 2>&1 &
  local nodes=$!
  for _ in {1..30}; do sleep 1 && "$2" status --url "http://127.0.0.1:$3" >/dev/null 2>&1 && break; done
  "${@:4}"
  kill "$nodes" && wait "$nodes"
}
load_fleet() {
  on "$1" analysts --url "http://127.0.0.1:$2" --turbines "${TURBINES:-40000}"
  on "$1" analysts --url "http://127.0.0.1:$2" --measurement fast --turbines "${FAST_TURBINES:-20}" --every 1s
  sleep 20
}

# shellcheck disable=SC2016 # the columns are awk's
weeks() {
  local builds=(old new) ports=(15400 15420) loads=() i
  for i in {0..5}; do
    week "$((2 * i))-$((2 * i + 1))" "${builds[i % 2]}" -fleet lines -every 100s |
      brief "week ${builds[i % 2]}" '/^(seals|in all|between)/' '/^seals/ ? $5 : /^in/ ? $3 " " $6 : $3' >"out.a$i" &
  done
  for i in mix scada years; do
    local -n flags=$i
    on 12-31 builds --ranges 1h --rounds 1 --count 1 --warm-up 1 --memory 6 "${flags[@]}" | brief "load $i" 0 0 >"out.0$i" &
    loads+=($!)
    unset -n flags
  done
  for i in 0 1; do
    with_fleet 12-31 "${builds[i]}" "${ports[i]}" load_fleet 12-31 "${ports[i]}" >"out.0$i" &
    loads+=($!)
  done
  wait "${loads[@]}"
  echo "loaded in $SECONDS s" >out.1
  for i in {0..5}; do
    week 12-20 "${builds[i % 2]}" -fleet mix -every 450s -seal-every 15m -chart-every 97 |
      brief "live ${builds[i % 2]}" '/^dashboards/' '$6' >"out.b$i" &
  done
  on 21-23 repair -dir repair -port 15100 -history 12h -trials empty,dead bin/old bin/new |
    brief repair '/^(old|new) /' '$2 == "roofline" ? $1 " " $8 : $2 == "empty" ? $8 : $6 ";"' >out.d &
  {
    charts 24-31 warm "${mix[@]}"
    charts 24-31 cold --cache 16MiB --series 240 --ranges 7d,30d,90d --count 12 --warm-up 12 "${mix[@]}"
    charts 24-31 scada --ranges 1d,7d,30d,90d "${scada[@]}"
  } >out.c
}

# live SENDERS_CORES NODES_CORES NAME FLAGS... prints ns a point, p50 in ms, failed tries and MiB, for each program in turn.
# VictoriaMetrics rounds values, so what is read back from it may be WRONG.
# shellcheck disable=SC2016
live() {
  for _ in 1 2 3; do
    for program in "${FIRST:--binary=old}" -binary=new; do
      on "$1" waysin "$program" -cpus "$2" -tls -steady -even -warm-up 12s -duration 20s "${@:4}"
    done
  done | brief "$3" '/CPU-second|largest|backfill of/' '/^the/ ? $5 "M;" : /backfill/ ? $9 " " $15 "MB;" : $10 " " $20 " " $25' >"out.$3"
}

# ask prints the times of the fleet's totals and of an export from both clusters, with a digest of each answer.
ask() {
  local began port
  for _ in 1 2 3; do
    for port in 15400 15420; do
      began=${EPOCHREALTIME/./}
      curl -sS "http://127.0.0.1:$port/api/v1/aggregate" -o totals.json \
        -d '{"series": ["power{_measurement=\"scada\"}"], "by": [], "every": "10m", "functions": ["sum"], "timeout": "30s"}'
      echo -n "$(((${EPOCHREALTIME/./} - began) / 1000)) $(jq -c .series totals.json | cksum | tr ' ' / | cut -c7-) "
      began=${EPOCHREALTIME/./}
      taskset -c "$1" "$([[ $port == 15400 ]] && echo old || echo new)" export 'power{_measurement="scada"}' --url "http://127.0.0.1:$port" -o power.parquet 2>/dev/null
      echo -n "$(((${EPOCHREALTIME/./} - began) / 1000)) $(taskset -c "$1" duckdb -csv -noheader -c "SELECT count(*), sum(hash(turbine, time, value)) % 9999 FROM 'power.parquet'"); "
    done
  done
  echo
}
# shellcheck disable=SC2016
sql() {
  export SHARDLINE_URL=http://127.0.0.1:15420 PGHOST=127.0.0.1 PGPORT=15440
  taskset -c "$1" new sql --listen "$PGHOST:$PGPORT" >/dev/null 2>&1 &
  local server=$!
  with_fleet "$1" old 15400 ask "$1"
  on "$1" "$new/experiments/analysts/compare.sh" . | sed -E 's/ (of|the|a|ms)\b//g; s/hottest //' | awk -F: '{ printf "%s%s", $1 == last ? "" : "\n" $1, $2; last = $1 } END { print "" }'
  kill "$server"
}

short() {
  live 0-1 2-5 arrow -devices 17000 -each 100 -format arrow &
  live 6 7-8 thin -fleet thin -devices 150000 -each 500 &
  FIRST=-victoria=victoria-metrics live 9 10 vm-posts -nodes 1 -cores 1 -fleet lines -devices 3000 &
  FIRST=-victoria=victoria-metrics live 11 12 vm-collectors -nodes 1 -cores 1 -fleet lines -devices 4000 -each 100 &
  FIRST=-victoria=victoria-metrics live 13 14 vm-remote -nodes 1 -cores 1 -devices 4000 -each 27 -format remote1 &
  with_fleet 15-18 new 15420 sql 15-18 >out.x &
  charts 19-24 years --ranges 7300d --warm-up 12 "${years[@]}" >out.y &
  {
    charts 25-31 grid --grid --methods lttb-time --ranges 1d,7d,90d "${mix[@]}"
    charts 25-31 sums --functions mean,max --ranges 1d,30d --warm-up 24 "${mix[@]}"
    charts 25-31 last --functions last --windows 1 --ranges 1d "${mix[@]}"
  } | sed -E 's/lttb-time|\[.*\]//' >out.z
}

posts() {
  rm -rf mix repair "$memory"
  live 0 1-2 few -devices 100 &
  live 3-5 6-10 many -devices 10000 &
  live 11-13 14-15 saturated -devices 16000 -cores 1 &
  live 16-17 18-21 collectors -fleet lines -devices 25000 -each 100 &
  live 22-23 24-27 remote -devices 17000 -each 27 -format remote1 &
  live 28 29-31 backfill -fleet scada -devices 200 -backfill 45m &
}

rules() {
  local run=(rules --dir . --binary bin/new)
  {
    on 0-19 "${run[@]}" --devices 40000 --memory 20 --rate 70 --systems shardline --port 15500 >out.full
    grep -q '^| shardline' out.full || on 0-19 "${run[@]}" --devices 20000 --memory 20 --rate 70 --systems shardline --port 15500 >out.half
  } &
  on 20-24 "${run[@]}" --devices 10000 --memory 5 --systems shardline --port 15520 >out.quarter &
  on 25-31 "${run[@]}" --devices 10000 --systems victoria --port 15540 >out.victoria
  wait
  sed -i -E '/^\| System|^\|---/d; s/^(.{200}).*/\1/' out.*
}

thousand() {
  on 0-31 overload thousand --binary "bin/$1" --dir "$memory/thousand" --own-cores 4 --flood 20s --factors 10 --capacity 150 --step 8s >out.thousand
  rm -rf "$memory"
}

mkdir -p "$memory" && rm -f out.*
case $part in
build) build || exit ;;
weeks) weeks ;;
short) short ;;
posts) posts ;;
rules) rules ;;
thousand-old | thousand-new) thousand "${part#*-}" ;;
*) echo "there is no part $part" >&2 && exit 2 ;;
esac
wait
[[ $part == build ]] || cat out.*
