# shellcheck shell=bash
# Copies of points are whole: those of a kept write, of a rename and of a standby.
mutant text-twin-kept format/batch/strings.go 'v = b.recode(&b.strings, book, v)' 'b.recode(&b.strings, book, v)' ./internal/format/batch -run TwoStringsOfOneCode
mutant rename-due tools/rename/run.go 'retention.CountBack(kept.Reached, step[0].keep))' 'retention.CountBack(0, step[0].keep))' ./internal/e2e -run ItsOldestPointsExpire
mutant rename-shorter-rule tools/rename/retention.go 'else if m.First < cutoff' 'else if false' ./internal/e2e -run ItsOldestPointsExpire
mutant standby-override replication/control/override.go 't.DoubtStandby(r.Cut)' '' ./internal/sim/promises -run RegainsWhatAnOverrideLost
mutant standby-heirs node/standby.go 't.DoubtStandby(p.cut)' '' ./internal/sim/promises -run RegainsWhatAnOverrideLost
mutant standby-as-is backup/standby_orders.go 'sb.Stage < cluster.Retreating:' 'false:' ./internal/sim/promises -run NoPromotionSpoils
mutant standby-release-again backup/standby_orders.go 'if _, err = s.Leaders.Fence(ctx, state.StandbyFence(cut.Clock(), false));' 'if _ = state.StandbyFence(cut.Clock(), false);' ./internal/sim/promises -run MissedThePromotion
mutant standby-lease backup/standby_settle.go 'registry.RevocationTime' '0' ./internal/sim/promises -run AStandbySettlesOnly
