# shellcheck shell=bash
mutant pattern-anchor model/selector/expression.go '"^(?s:" + pattern + ")$"' '"^(?s:" + pattern + ")"' ./internal/model/selector -run AgreeWithRegexp
mutant logged-pattern model/selector/former.go '!m.Matches(s.ValueOf(m.Name))' 'own, _ := newMatcher(m); !own.Matches(s.ValueOf(m.Name))' ./internal/model/selector -run LoggedRule
mutant bucket-label model/selector/condition.go 'f.release4 && c.Label' 'c.Label' ./internal/model/retention -run PlainModel
mutant bucket-yields model/retention/policy.go 'later.Takes && later.matches(s)' 'later.Takes' ./internal/model/retention -run PlainModel
mutant bucket-shadow model/selector/shadow.go 'only(series.PolicyLabel); ok &&' 'only(series.PolicyLabel); false && ok &&' ./internal/model/retention -run ShadowsOfBuckets
mutant rule-moves model/retention/narrowing.go 'return !ahead.Yields && (' 'return (' ./internal/model/retention -run PlainModel
mutant rule-price model/retention/change.go 'own > maxRuleBranches || own > 0 && all > maxListBranches' 'false' ./internal/model/retention -run RetentionChanges
mutant resume-order model/retention/resume.go 'at = merged.placeFor(rule, next)' 'at = next' ./internal/model/retention -run ResumedRules
mutant former-rules model/cluster/retention.go '= t.FormerReading(), v' '= 0, v' ./internal/sim/promises -run AnUpgradeExpires
mutant rule-basis node/retention.go 'req.Basis != "" &&' 'false &&' ./internal/sim/promises -run AfterItsPreview
mutant rule-in-restore model/retention/change.go 'case t.Restore.Unfinished &&' 'case false &&' ./internal/sim/promises -run DuringARestore
mutant preview-clocks storage/home/erase.go 'err == nil && req.Narrowing != nil' 'false' ./internal/sim/promises -run APreviewCounts
mutant preview-timeout node/retention.go 'rulesTimeout = 20 * time.Second' 'rulesTimeout = time.Hour' ./internal/sim/promises -run APreviewFailsSoon
mutant lone-clock storage/home/clocks.go 'len(status.Voters) == 1' 'false' ./internal/storage/home -run JumpsAhead
mutant unset-clock storage/home/clocks.go 'c.time = max(wall, reached)' 'c.time = wall' ./internal/sim/promises -run BeforeItsClockIsSet
mutant old-id-backup storage/home/claim.go 'append(r.state.UnclaimedIDs(), ' 'append([]DeleteID{}, ' ./internal/sim/promises -run FromBeforeClaims
mutant old-id-claim storage/home/unclaimed.go 'if r.claimedAll.Load() ||' 'if true ||' ./internal/storage/home -run OutlastsItsProgress
