#!/usr/bin/env bash
# Times analysts' questions through SQL, over HTTP and in DuckDB on Parquet, three times in turn. Load the cluster first:
#
#   go run -C experiments ./analysts --url URL
#   go run -C experiments ./analysts --url URL --measurement fast --turbines 20 --every 1s
#   SHARDLINE_URL=URL PGHOST=HOST PGPORT=PORT compare.sh DIR
#
# It needs shardline, psql and duckdb on the PATH. Give it the same cores as the nodes.
set -euo pipefail
cd "${1:?name a directory for the Parquet files}"

timed() {
  local began=${EPOCHREALTIME/./}
  "${@:2}" >/dev/null 2>&1
  echo "$1: $(((${EPOCHREALTIME/./} - began) / 1000)) ms"
}
sql() { psql -X -v ON_ERROR_STOP=1 -c "$1" any; }
duck() { duckdb -c "SET threads = $(nproc); $1"; }
http() { curl -sSf "$SHARDLINE_URL/api/v1/aggregate" -d "$1"; }

week="time >= '2026-12-28' AND time < '2027-01-04'"
for table in scada fast; do
  shardline export "gearbox{_measurement=\"$table\"}" -o "$table.parquet" 2>/dev/null
done
for _ in 1 2 3; do
  timed "export of a week of power" shardline export 'power{_measurement="scada"}' -o power.parquet
  timed "totals, SQL" sql "SELECT date_bin('10 minutes', time, '2001-01-01'), sum(power) FROM scada WHERE $week GROUP BY 1"
  timed "totals, HTTP" http '{"series": ["power{_measurement=\"scada\"}"], "by": [], "every": "10m", "functions": ["sum"]}'
  timed "totals, DuckDB" duck "SELECT epoch_ns(time) // 600000000000, sum(value) FROM 'power.parquet' GROUP BY 1"
  for table in scada fast; do
    timed "hottest of $table, SQL" sql "SELECT turbine, max(gearbox) FROM $table WHERE $week GROUP BY 1 ORDER BY 2 DESC LIMIT 20"
    timed "hottest of $table, HTTP" http '{"series": ["gearbox{_measurement=\"'$table'\"}"], "by": ["turbine"], "functions": ["max"]}'
    timed "hottest of $table, DuckDB" duck "SELECT turbine, max(value) FROM '$table.parquet' GROUP BY 1 ORDER BY 2 DESC LIMIT 20"
  done
  timed "episodes of the last hour" shardline states '{_measurement="scada"}' --expr 'gearbox > 70' --start 2027-01-03T23:00:00 --end 2027-01-04 --flat
  timed "starting psql" sql "SELECT 1"
  timed "starting DuckDB" duck "SELECT 1"
done | sort -s -t: -k1,1
