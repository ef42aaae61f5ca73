# shellcheck shell=bash
mutant replace-erases storage/state/replace.go '			eraser.erase(r)' '' ./internal/sim/promises -run ReplacementsUnderFaults/in_place
mutant replace-new-in-head storage/state/replace.go 'r.head.Holds(span.First, span.Last, since, math.MaxUint64) || ' '' ./internal/sim/promises -run ReplacementsUnderFaults
mutant replace-new-in-files storage/state/replace.go ' || s.overlapsAdded(r, span.First, span.Last, since)' '' ./internal/sim/promises -run ReplacementsUnderFaults
mutant replace-cut-wait gateway/write/replace_steps.go 'r.cfg.Control.Cover(ctx, positions), err)' 'err)' ./internal/sim/promises -run ReplacementsUnderFaults/in_place
mutant replace-lost-step storage/home/replace_stage.go 'if len(entry.Jobs) < steps {' 'if false {' ./internal/sim/promises -run ReplacementsUnderFaults
mutant replace-moved storage/home/replace.go 'if r.state.Stats().Misroutes(header.Modulus, header.Generation) {' 'if false {' ./internal/sim/promises -run ReplacementsUnderFaults
mutant replace-withdrawn gateway/write/replace_steps.go ' || r.Left != nil && r.Left()' '' ./internal/sim/promises -run AReplacementWhoseSender
mutant rename-opposite tools/rename/run.go 'j.rewrite(ctx, exactly(targets, first, last), own); err != nil' 'ctx.Err(); err != nil && targets != nil' ./internal/e2e -run WhatARenameHasMovedBack
mutant replace-once storage/state/replace.go 'e.Once && s.receipts.byID[e.ID] != nil' 'false' ./internal/e2e -run ClientRepeats
mutant rename-shorter-step tools/rename/run.go 'step[0].Points>>(failures-1)' 'most' ./internal/e2e -run ShortensAStep
mutant rename-own-clock node/renames.go 'return kept, err' 'kept.Reached = n.Home.Runtime.Wall().UnixNano(); return kept, err' ./internal/sim/promises -run AWrongClockThatTheCommandShares
mutant rename-waits tools/rename/retention.go 'waited >= dueTime' 'true' ./internal/e2e -run ItsOldestPointsExpire
mutant rename-unfinished node/renames.go 'Merge: req.Merge})' 'Merge: req.Merge})[:0]' ./internal/e2e -run UntilAnInterruptedRename
mutant rename-holds tools/rename/held.go 'len(differ) == 0' 'true' ./internal/e2e -run WouldChangeAHeldValue
mutant rename-orphans tools/rename/held.go 'points <= losses[device]' 'points < 0' ./internal/e2e -run WouldChangeAHeldValue
mutant rename-all-kinds tools/rename/check.go '!c.Fresh || c.Merge' 'true' ./internal/e2e -run WouldChangeAHeldValue
mutant replace-spares storage/state/replace.go 'if len(e.Spared) > 0' 'if false' ./internal/e2e -run LastExpiredPoint
mutant spared-due-by api/spared.go 'Clock: in.DueBy' 'Clock: 0' ./internal/e2e -run ListsTheValuesThatAreDue
mutant window-as-one storage/repair/move.go 'leaving[f.Ref.ID] = true' '' ./internal/sim/promises -run AWindowMoveAsOne
mutant window-held-back storage/repair/batches.go 'failed[f.Window] = true' '' ./internal/storage/repair -run NoMoveParts
mutant rename-inherits tools/rename/plan.go 'Field: field}' 'Field: map[bool]*admin.Field{true: field}[false]}' ./internal/e2e -run GetsTheHoldAndUnit
mutant rename-in-window tools/rename/bounds.go 'longest == nil {' 'true {' ./internal/e2e -run ARenameDoesNotEndInsideAStatistic
mutant rename-in-episode tools/rename/bounds.go 's.Last[0] == 1' 's.Last[0] == 2' ./internal/e2e -run ARenameDoesNotBeginOrEndInside
