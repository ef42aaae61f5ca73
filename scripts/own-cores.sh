#!/usr/bin/env bash
# Runs a command on cores that nothing else uses, as tests on real clocks need.
#
#   scripts/own-cores.sh NAME COMMAND...
#
# The folder CORE_SETS has a file for each set of cores, such as 4-6.cores. This waits until one is free, and
# adds its time to the file `times` there. Without that variable, the command just runs.
set -euo pipefail
name=$1
shift
[[ -n ${CORE_SETS:-} ]] || exec "$@"

# takeSet locks a free set, and names it in cores.
takeSet() {
  local file
  for file in "$CORE_SETS"/*.cores; do
    exec 8<"$file"
    if flock -n 8; then
      cores=$(basename "$file" .cores)
      return
    fi
  done
  return 1
}

exec 9>"$CORE_SETS/queue"
flock 9
until takeSet; do sleep 0.2; done
exec 9>&-

began=$SECONDS status=0
CORE_SETS='' taskset -c "$cores" timeout 30m "$@" 8<&- || status=$?
printf '%5d s  %s\n' $((SECONDS - began)) "$name" >>"$CORE_SETS/times"
exit "$status"
