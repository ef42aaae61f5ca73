# shellcheck shell=bash
# A rule's first cut-off counts from after it was set.
mutant rule-older-clock storage/home/expire.go '!retention.SpellAlike(rules, topology)' 'rules == nil' ./internal/sim/promises -run ANewRuleTakesAll
mutant rule-beside-suspended model/retention/change.go 'len(t.Suspended) > 0 && !c.Delete' 'false' ./internal/model/retention -run BesideSuspended
mutant restore-order-of-rules model/retention/restore.go 'm.conflict(i, j); is' 'm.conflict(i, j); is && false' ./internal/model/retention -run ARestoreShortensNoKeep
mutant restore-own-rules model/retention/restore.go 'without(t.RestoredRules)' 'without(t.Suspended)' ./internal/model/retention -run ASecondRestore
mutant overridden-standby backup/standby_follow.go 'if last.Overridden {' 'if false {' ./internal/sim/promises -run RevivesNoRule
mutant rule-takes-baton model/retention/change.go 't.HeldBaton().Number != 0' 'false' ./internal/model/retention -run EndsTheStep
mutant replacement-passed node/replace.go 'r.Baton == 0 &&' 'false &&' ./internal/sim/promises -run AReplacementThatARename
mutant replacement-repeat-passed node/replace.go 'if !r.Repeat {' 'if true {' ./internal/sim/promises -run AReplacementThatARename
mutant restore-rules-at-commit backup/restore.go 'retention.Restore(t, c.ID, c.Rules()); err != nil' 'retention.Restore(t, c.ID, c.Rules()); false' ./internal/sim/promises -run ARestoreReversesNoRule
mutant resume-order-of-rules model/retention/resume.go '&& rules.mayOverlap(i, j)' '&& rules.mayOverlap(i, j) && false' ./internal/model/retention -run ResumingPutsNoShorter
mutant restore-doubtful-rules model/retention/restore.go 'shorter(rule.KeepNanos, theirs)' 'theirs < 0' ./internal/model/retention -run RuleOfUnknownOrigin
