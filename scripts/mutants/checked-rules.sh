# shellcheck shell=bash
# The history check notices rules that go wrong.
mutant check-statistics rules/statistics.go 'return r.recordStatistics(ctx, batch, false)' 'return nil' ./check -run 'TestPromisesHoldUnderFaults$'
mutant check-episodes rules/alerts.go 'results = append(results, result{series: episodesOf(r.Name, j.device), source: j, points: points, episodes: own, failing: found.failing[j.device]})' '' \
  ./check -run 'TestPromisesHoldUnderFaults$'
