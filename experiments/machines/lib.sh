# What the scripts of this folder share. Each runs on every machine at once, as SCRIPT STEP HOST ..., and docs/benchmarks.md
# says how. HOST is the machine's own name in SERVERS or GENERATORS, which list names with spaces between them.
set -euo pipefail
: "${SHARDLINE_SECRET:?}" "${SHARDLINE_WRITE_TOKEN:?}" "${DIR:?}" "${LOGS:?}"
shardline=${SHARDLINE:-shardline} host=$2
read -ra servers <<<"$SERVERS"
read -ra generators <<<"$GENERATORS"
mkdir -p "$DIR" "$LOGS"
ulimit -n "$(ulimit -Hn)"

place() { # NAME... prints this machine's index among them, or -1
  local i
  for ((i = $#; i > 0; i--)); do [[ ${!i} != "$host" ]] || break; done
  echo $((i - 1))
}
server=$(place "${servers[@]}") generator=$(place "${generators[@]}")
part=$generator/${#generators[@]}

get() { curl -sfm 5 -H "Authorization: Bearer $SHARDLINE_WRITE_TOKEN" "$@"; }
metric() { get "$1/metrics" | awk -v name="$2" 'index($1, name) == 1 {sum += $NF} END {printf "%.0f\n", sum}'; } # ADDRESS NAME

# Times count in seconds from $zero, a Unix time.
at() { sleep $((zero + $1 > EPOCHSECONDS ? zero + $1 - EPOCHSECONDS : 0)); }
rfc3339() { date -u -d "@$((zero + $1))" +%FT%TZ; }
say() { echo "$((EPOCHSECONDS - zero)) s: $*"; }

# start_node NAME FLAG... runs a node in the background. Its log is kept across restarts.
start_node() {
  "$shardline" node --dir "$DIR/$1" "${@:2}" >>"$LOGS/$1.log" 2>&1 &
  echo $! >"$DIR/$1.pid"
}
stop_node() { # NAME SIGNAL
  local pid
  pid=$(<"$DIR/$1.pid")
  rm "$DIR/$1.pid"
  if kill -s "$2" "$pid"; then tail --pid "$pid" -s 0.1 -f /dev/null; else echo "$1 had ended by itself"; fi
}
