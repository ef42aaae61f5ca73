#!/usr/bin/env bash
# Runs the tests that mix this build with older releases: those that it rolls from, and one that is too old.
set -euo pipefail
cd "$(dirname "$0")/.."

too_old=(
  TestANodeThatIsUpgradedAloneInTooOldAClusterSaysSoAndCanGoBack
  TestANewNodeDoesNotJoinTooOldACluster
  TestAStandbyFollowsTooOldAClusterThroughItsWholeStop
)
rolling=(
  TestMembersOfBothReleasesMoveAndAreReplaced
  TestAHungNodeIsReplacedBesideAnOlderPeer
  TestAClusterGoesBackAfterItHasMovedAsAWhole
  TestACopyCapturesNoUpgradedMember
  TestBackupsGoOnThroughARollingUpgrade
  TestTheReleaseBeforeTakesTheBackupsOfAHeldUpgrade
  TestAnOlderCommandsRenameIsRefusedAndLosesNothing
  TestSQLAnswersThroughoutAnUpgrade
  TestRulesBeginAfterARollingUpgrade
)

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
status=0

# beside RELEASE COMMIT TEST...
beside() {
  echo "beside release $1"
  scripts/build-commit.sh "$2" "$work/older"
  local tests=("${@:3}")
  SHARDLINE_OLDER=$work/older go test -tags checked -count=1 -v -run "^($(IFS='|' && echo "${tests[*]}"))\$" \
    ./internal/node/server ./internal/e2e >"$work/log" 2>&1 || status=1
  if (($(grep -c '^--- PASS' "$work/log") != ${#tests[@]})); then # one that is skipped or renamed counts too
    echo "not all ${#tests[@]} tests have passed"
    status=1
  fi
  grep -v '^=== ' "$work/log"
}

beside 0.7.0 357f716cd127400765ed132e11d4740421fa3f3d "${rolling[@]}"
beside 0.6.1 113565f4a4f51b669b90fb5bf02f0f933b82476c "${rolling[@]}" "${too_old[@]}" # it is too old while it is held at version 5
beside 0.6.0 c890e7a7df1aae9a58988c0aae92b0ef851347cc "${too_old[@]}"
exit "$status"
