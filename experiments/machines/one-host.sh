#!/usr/bin/env bash
# Runs one step of another script of this folder for all its machines here, each with a loopback address and folders of its own.
#
#   SERVERS="127.0.0.1 127.0.0.2 127.0.0.3" GENERATORS="a b" one-host.sh SCRIPT STEP [TIME]
set -uo pipefail
jobs=() failed=0
for host in $(tr ' ' '\n' <<<"${SERVERS:?} ${GENERATORS:?}" | sort -u); do
  DIR=${DIR:?}/$host LOGS=${LOGS:?}/$host "$(dirname "$0")/$1" "$2" "$host" "${@:3}" 2>&1 | sed -u "s/^/$host: /" &
  jobs+=($!)
done
for job in "${jobs[@]}"; do wait "$job" || failed=1; done
exit "$failed"
