# shellcheck shell=bash
# A rule fails by series, and stays within its owner's rights.

one_series=(./internal/sim/promises -run TestASeriesThatARuleCannotStore)
week=(./internal/sim/promises -run TestPointsWaitAWeekAtMost)
room=(./internal/sim/promises -run TestResultsLeaveRoomInTheIndex)

mutant rights-set-aside rules/round.go ' || r.setAside(l, j)' '' "${one_series[@]}"
mutant rights-failure-holds storage/state/watch_failed.go 'has && f.holds(all[at])' 'has && at < 0' "${one_series[@]}"
mutant rights-smaller-steps rules/round.go 'min(most, l.mostWith(m.Device))' 'most+0' ./internal/rules
mutant rights-shorter-steps rules/round.go 'longest > 0 &&' 'false &&' ./internal/rules
mutant rights-work-in-doubt rules/group.go 'r.report.Added = append(r.report.Added, r.report.Done...)' 'r.report.Done, r.unfinished = nil, false' ./internal/sim/promises -run TestStatisticsFollowCorrectionsWhile
mutant rights-reserve storage/home/results.go 'err != nil && results != nil' 'false && results != nil' ./internal/sim/promises -run TestARuleAndFullDisks
mutant rights-lapse rules/service.go ' || p.Lapsed' '' "${week[@]}"
mutant rights-lapse-series storage/state/watch_failed.go 's.Since >= f.lapsedBefore' 'true' "${week[@]}"
mutant rights-index storage/home/results.go 'resultsIndexShare = 80' 'resultsIndexShare = 100' "${room[@]}"
mutant rights-index-reader storage/home/results.go 'oneReaderShare    = 12' 'oneReaderShare    = 100' "${room[@]}"
mutant rights-namesakes gateway/narrow.go 'err != nil || len(hidden) == 0' 'true' ./internal/e2e -run TestEpisodesChangeNoAnswer
mutant rights-sources gateway/resolve.go 'q.readable.Reads(s, alerts)' 'q.readable.Has(s) && len(alerts) >= 0' ./internal/e2e -run TestEpisodesAreOnlyFor
mutant rights-claim-scope rules/claims.go ' && slices.ContainsFunc(c.scope, picks)' '' ./internal/e2e -run TestAClaimReaches
mutant rights-every rules/claims.go 'if !goesOn {' 'if false {' ./internal/sim/promises -run TestNewWindowsAreRefused
