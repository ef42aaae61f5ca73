# shellcheck shell=bash
# The files of an open job are in no list, and must not be lost with their holders.
mutant job-unawaited storage/home/inventory.go 'node == req.Node }) > 0' 'node == req.Node }) < 0' ./internal/sim/promises -run EveryJobOutlasts
mutant job-unshown storage/home/summary.go 'l.Node(node).State == cluster.Draining' 'node == 0' ./internal/sim/promises -run EveryJobOutlasts
mutant job-unconfirmed storage/home/jobholders.go 'recentCopies = time.Second' 'recentCopies = time.Hour' ./internal/sim/promises -run EveryJobOutlasts
mutant job-one-copy storage/holder/secure.go 'len(sources) >= f.Copies' 'len(sources) >= 1' ./internal/sim/promises -run MakesUpForItsLostCopies
mutant steps-end-with-term storage/home/replace_stage.go 'begin.Runner = step.gateway' '' ./internal/sim/promises -run LongReplacementOutlasts
mutant steps-unasked storage/home/replace_resume.go 'err := r.resumeSteps(ctx, q.gateway)' 'err := ctx.Err()' ./internal/sim/promises -run LongReplacementOutlasts
mutant strays-kept storage/home/replace_resume.go 'err == nil || !q.early' 'err == nil && false' ./internal/sim/promises -run NoGatewayKnows
mutant strays-ever-young storage/home/replace_resume.go 'stray.Job <= old' 'stray.Job <= old && false' ./internal/sim/promises -run OrphanedStepEnds
mutant strays-unawaited storage/home/jobholders.go 'strays := len(r.strayJobs())' 'strays := 0' ./internal/sim/promises -run AnotherLeaderBegan
mutant files-again storage/home/write.go 'header.Points >= modestBulk*s.Tuning.BulkPoints' 'header.Points >= modestBulk' ./internal/sim/promises -run ModestBulk
mutant delayed-into-files storage/home/write.go 'case header.Delayed:' 'case false:' ./internal/sim/promises -run ModestBulk
