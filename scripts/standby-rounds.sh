#!/usr/bin/env bash
# Measures rounds of backup and following under live writes, and then compares the two clusters: see journal/standby.md.
#
#   scripts/standby-rounds.sh BINARY EMPTY_DIR NODES ROUNDS SECONDS [FLAGS OF bench]...
#
# STORE may name a bucket in place of EMPTY_DIR/store. Its bytes count if the server keeps them there.
set -euo pipefail
binary=$1 dir=$2 nodes=$3 rounds=$4 every=$5
shift 5
port=${FIRST_PORT:-23400}
source=http://127.0.0.1:$port standby=http://127.0.0.1:$((port + 100)) store=${STORE:-file://$dir/store}
trap 'jobs -p | xargs -r kill; wait' EXIT
mkdir -p "$dir/store"
for site in 0 100; do
	"$binary" up --nodes "$nodes" --dir "$dir/$site" --port $((port + site)) >"$dir/$site.log" 2>&1 &
	until grep -qs ready "$dir/$site.log"; do
		kill -0 $!
		sleep 0.2
	done
done

# total adds up a metric over the nodes of a site.
total() {
	for ((i = 0; i < nodes; i++)); do curl -sf "127.0.0.1:$((port + $1 + i))/metrics"; done |
		awk -v name="$2" '$1 == name { sum += $2 } END { printf "%.2f", sum }'
}

counters() {
	echo "$EPOCHREALTIME $(total 0 process_cpu_seconds_total) $(total 100 process_cpu_seconds_total)" \
		"$(total 100 shardline_standby_compared_points_total) $(total 100 shardline_standby_written_points_total) $(du -sb "$dir/store" | cut -f1)"
}

round() {
	local before between
	before=$(counters)
	"$binary" backup --to "$store" --url "$source" >/dev/null 2>>"$dir/rounds.log"
	between=$(counters)
	"$binary" standby follow --from "$store" --wait --url "$standby" >/dev/null 2>>"$dir/rounds.log"
	echo "$before $between $(counters) ${shown:-${before%% *}}" | awk -v name="$1" '{
		printf "%s: backup %.2f s, %.2f core-s, %.2f MB; follow %.1f s, %.2f core-s (%.1f so far), %d points compared, %d written; greatest lag %.0f s\n",
			name, $7 - $1, $8 - $2, ($12 - $6) / 1e6, $13 - $7, $15 - $9, $15, $16 - $4, $17 - $5, $13 - $19 }'
	shown=${before%% *} # no later than that backup's snapshot
}

"$binary" bench --url "$source" --rate 0 --duration "$((rounds * every))s" "$@" >"$dir/bench.log" 2>&1 &
load=$!
until grep -qsi 'warm' "$dir/bench.log"; do
	kill -0 "$load"
	sleep 0.2
done
began=$SECONDS
round first
for ((n = 1; n <= rounds; n++)); do
	while ((SECONDS < began + n * every)); do sleep 0.2; done
	round "round $n"
done
wait "$load" || echo "the load had errors"
round last
tail -n 8 "$dir/bench.log"
digest() {
	"$binary" aggregate "${CHECKED:-{__name__!=\"\"\}}" --functions count,sum,last --format csv --flat --url "$1" | tee "$dir/answer-${1##*:}.csv" | cksum
}
want=$(digest "$source") got=$(digest "$standby")
echo "source $want, standby $got"
[[ $want == "$got" ]]
