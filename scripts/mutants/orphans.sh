# shellcheck shell=bash
mutant orphaned-steps storage/home/replace_stage.go 'range r.staging.quiet(rt.Now())' 'range r.staging.quiet(0)' ./internal/sim/promises -run GatewayDiedHoldsUpNoStart
mutant awaited-steps gateway/write/replace_steps.go 'r.await(context.WithoutCancel(ctx))' '' ./internal/sim/promises -run OutlastsItsSendersSilence
mutant naming-control gateway/unreachable.go 'alsoNaming(err, q.wholeScope)' 'err' ./internal/gateway -run WhileTheControlGroupIsDown
mutant naming-asked gateway/resolve.go 'Selectors: r.asked}' 'Selectors: r.req.Selectors}' ./internal/gateway -run AsAScopedReaderSentThem
mutant naming-unchecked api/api.go 'withUnreachable(err, s.scopeAsked(w, r))' 'error(err)' ./internal/e2e -run CannotBeCheckedNamesItsRanges
mutant nothing-spooled gateway/write/replace_spool.go 's.FS == nil' 'true' ./internal/sim/promises -run LongReplacementOutlastsASplit
mutant spool-unchecked gateway/write/replace_spool.go ' || crc32.ChecksumIEEE(part.Data) != sent.sum' '' ./internal/gateway/write -run ASpool
