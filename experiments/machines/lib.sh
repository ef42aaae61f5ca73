# shellcheck shell=bash
# What the scripts of this folder share. Each runs on every machine at once, as SCRIPT STEP HOST [TIME], and experiments/README.md
# says how. HOST is the machine's own name in SERVERS or GENERATORS, which list names with spaces between them.
set -euo pipefail
: "${SHARDLINE_SECRET:?}" "${SHARDLINE_ADMIN_TOKEN:?}" "${DIR:?}" "${LOGS:?}"
shardline=${SHARDLINE:-shardline} port=${PORT:-8400} host=$2 zero=${3:-$EPOCHSECONDS}
read -ra servers <<<"${SERVERS:?}"
read -ra generators <<<"${GENERATORS:?}"
mkdir -p "$DIR" "$LOGS"
ulimit -n "$(ulimit -Hn)"

place() { # NAME... prints this machine's index among them, or -1
  local i
  for ((i = $#; i > 0; i--)); do [[ ${!i} != "$host" ]] || break; done
  echo $((i - 1))
}
server=$(place "${servers[@]}") generator=$(place "${generators[@]}")
part=$generator/${#generators[@]}

# Nodes are numbered, and dealt out to the servers in turn.
address() { echo "${servers[$1 % ${#servers[@]}]}:$((port + 2 * $1 + ${2:-0}))"; } # NODE, and 1 for the port of other nodes
addresses() { for ((i = 0; i < $1; i++)); do address "$i"; done; }
urls() { addresses "$1" | paste -sd,; }

get() { curl -sfm 5 -H "Authorization: Bearer $SHARDLINE_ADMIN_TOKEN" "$@"; }
metric() { get "$1/metrics" | awk -v name="$2" 'index($1, name) == 1 {sum += $NF} END {printf "%.0f\n", sum}'; } # ADDRESS NAME
total() { { for a in $(addresses "$1"); do metric "$a" "$2" & done; wait; } | awk '{sum += $1} END {printf "%.0f", sum}'; } # NODES NAME
ready() { until get "$(address "$1")/ready" >/dev/null; do sleep 0.2; done; }
status() { "$shardline" status --json 2>/dev/null || true; }
holds() { jq -en "input | $1" >/dev/null 2>&1; } # CONDITION, of a status
create() { until "$shardline" create --nodes "$@"; do sleep 1; done; }
bench() { "$shardline" bench --part "$part" "$@"; }

# Times count in seconds from TIME, a Unix time.
at() { sleep $((zero + $1 > EPOCHSECONDS ? zero + $1 - EPOCHSECONDS : 0)); }
rfc3339() { date -u -d "@$((zero + $1))" +%FT%TZ; }
say() { echo "$((EPOCHSECONDS - zero)) s: $*"; }

# start_node NODE FLAG... runs a node in the background, if it belongs on this machine. Its log is kept across restarts.
start_node() {
  (($1 % ${#servers[@]} == server)) || return 0
  "$shardline" node --dir "$DIR/n$1" --name "n$1" --failure-domain "n$1" --http "$(address "$1")" --listen "$(address "$1" 1)" \
    --seed "$(address 0 1),$(address 1 1),$(address 2 1)" "${@:2}" >>"$LOGS/n$1.log" 2>&1 &
  echo $! >"$DIR/n$1.pid"
}
stop_node() { # NODE SIGNAL
  local pid
  pid=$(<"$DIR/n$1.pid")
  rm "$DIR/n$1.pid"
  if kill -s "$2" "$pid"; then tail --pid "$pid" -s 0.1 -f /dev/null; else echo "node $1 had ended by itself"; fi
}
stop_all() {
  local file
  for file in "$DIR"/n*.pid; do [[ ! -f $file ]] || stop_node "$(basename "${file##*/n}" .pid)" KILL & done
  wait
  rm -r "$DIR"
}
