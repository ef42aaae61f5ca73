#!/usr/bin/env bash
# Runs the tests that mix this build with an older one, against each release that it can be upgraded from.
set -euo pipefail
cd "$(dirname "$0")/.."

releases=(
  0.5.0=1cfeeaa3d60fddcfcf2d839a71b51c3dd934f2f3
  0.6.0=c890e7a7df1aae9a58988c0aae92b0ef851347cc
)
tests=(
  TestMembersOfBothReleasesMoveAndAreReplaced
  TestAHungNodeIsReplacedBesideAnOlderPeer
  TestAClusterGoesBackAfterItHasMovedAsAWhole
  TestACopyCapturesNoUpgradedMember
  TestBackupsGoOnThroughARollingUpgrade
)

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
status=0
for release in "${releases[@]}"; do
  echo "beside release ${release%=*}"
  scripts/build-commit.sh "${release#*=}" "$work/older"
  SHARDLINE_OLDER=$work/older go test -tags checked -count=1 -v -run "^($(IFS='|' && echo "${tests[*]}"))\$" \
    ./internal/node/server ./internal/e2e >"$work/log" 2>&1 || status=1
  if (($(grep -c '^--- PASS' "$work/log") != ${#tests[@]})); then # one that is skipped or renamed counts too
    echo "not all ${#tests[@]} tests have passed"
    status=1
  fi
  grep -v '^=== ' "$work/log"
done
exit "$status"
