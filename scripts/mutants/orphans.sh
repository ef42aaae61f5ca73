# shellcheck shell=bash
mutant orphaned-steps storage/home/replace_stage.go 'range r.staging.quiet(rt.Now())' 'range r.staging.quiet(0)' ./internal/sim/promises -run GatewayDiedHoldsUpNoStart
mutant awaited-steps gateway/write/replace_steps.go 'r.await(context.WithoutCancel(ctx))' '' ./internal/sim/promises -run OutlastsItsSendersSilence
mutant naming-control gateway/unreachable.go 'return alsoNaming(err, q.wholeScope)' 'return err' ./internal/gateway -run WhileTheControlGroupIsDown
