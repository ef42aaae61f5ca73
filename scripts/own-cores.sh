#!/usr/bin/env bash
# Runs a command on cores that nothing else uses, as tests on real clocks need.
#
#   scripts/own-cores.sh NAME COMMAND...
#
# The folder SHARDLINE_CORES has a file for each set of cores, such as 4-6.cores. This waits until one is free, and
# adds its time to the file `times` there. Without that variable, the command just runs.
set -euo pipefail
name=$1
shift
[[ -n ${SHARDLINE_CORES:-} ]] || exec "$@"

# takeSet locks a free set, and names it in cores.
takeSet() {
  local file
  for file in "$SHARDLINE_CORES"/*.cores; do
    exec 8<"$file"
    if flock -n 8; then
      cores=$(basename "$file" .cores)
      return
    fi
  done
  return 1
}

exec 9>"$SHARDLINE_CORES/queue"
flock 9
until takeSet; do sleep 0.2; done
exec 9>&-

began=$SECONDS status=0
SHARDLINE_CORES='' taskset -c "$cores" "$@" 8<&- || status=$?
printf '%5d s  %s\n' $((SECONDS - began)) "$name" >>"$SHARDLINE_CORES/times"
exit "$status"
