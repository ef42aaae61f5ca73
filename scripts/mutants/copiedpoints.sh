# shellcheck shell=bash
# Copies of points have their strings, and a rename allows for retention.
mutant text-twin-kept format/batch/strings.go 'v = b.recode(&b.strings, book, v)' 'b.recode(&b.strings, book, v)' ./internal/format/batch -run TwoStringsOfOneCode
mutant rename-due tools/rename/run.go 'first = max(first, kept);' 'first = max(first, min(kept, 0));' ./internal/e2e -run ItsOldestPointsExpire
mutant rename-shorter-rule tools/rename/retention.go '(old == 0 || old > next) &&' 'old < 0 &&' ./internal/e2e -run ItsOldestPointsExpire
