# shellcheck shell=bash
# Totals of separate devices, and where lines are cut.
mutant totals-merged gateway/fold_devices.go 'if p.Merges() {' 'if false {' ./internal/gateway -run MergedOrParted
mutant totals-twins gateway/fold_devices.go 'if len(exposed) == 0 {' 'if len(exposed) >= 0 {' ./internal/gateway -run MergedOrParted
mutant totals-scanned gateway/fold_devices.go 'if len(all) == len(listed) {' 'if true {' ./internal/gateway -run MergedOrParted
mutant totals-lacking-label sampling/fold/devices.go 'other.values[i] != "" {' 'i < len(other.values) {' ./internal/sampling/fold -run PlainDefinitions
mutant totals-subquery query/plan/lines.go 'sub.checkDevices(p, found); err != nil' 'sub.checkDevices(p, nil); err != nil' ./internal/e2e -run ATotalNeedsLabels
mutant lines-condition sampling/fold/folder.go '} else if p.CutsLines() || f' '} else if f' ./internal/gateway -run LinesEqualTheModel
mutant lines-hold sampling/fold/lines.go 'return hold == 0 ||' 'return true ||' ./internal/gateway -run LinesEqualTheModel
mutant lines-between-stretches sampling/fold/folder.go 'if f.isCut && f.plan.area != "" {' 'if false {' ./internal/gateway -run LinesEqualTheModel
mutant lines-enders query/worker/fold_stretches.go 'ender != nil {' 'ender != nil && false {' ./internal/gateway -run LinesEqualTheModel
mutant lines-only-enders query/scan/span.go ' && (!l.Item.Cuts || len(s.enders) == 0)' '' ./internal/gateway -run LinesEqualTheModel
mutant lines-scanned sampling/derive/stream.go 'if s.program.Cuts {' 'if false {' ./internal/gateway -run LinesEqualTheModel
mutant lines-empty-windows sampling/fold/collector.go 'if points && p.area == Integral {' 'if points && previous < 0 {' ./internal/gateway -run LinesEqualTheModel
mutant lines-subquery query/plan/lines.go 'return next < len(f.cuts) &&' 'return false &&' ./internal/e2e -run CountsNothingThatWasLeftOut
mutant lines-before-rise gateway/fold_devices.go 'if p.Uncut && p.DrawsLines() &&' 'if false &&' ./internal/gateway -run UntilTheVersionRisesAnIntegral
mutant group-by-all query/plan/group.go 'seen && other != value {' 'seen && other != value && false {' ./internal/api/influxql -run GroupingByAllTags
mutant tag-elsewhere api/influxql/texts.go 'if len(found) == 0 {' 'if len(found) >= 0 {' ./internal/e2e -run AnAdHocFilter
mutant count-masks storage/state/count.go 'if holes.Masked() {' 'if false {' ./internal/storage/state -run Model
mutant lines-enders-generation query/worker/fold_home.go 'sel.Generation = h.at.Generation' 'sel.Generation = 0' ./internal/sim/promises -run AfterDevicesHaveMoved
mutant totals-twins-unlisted gateway/fold_devices.go ' && bringTwins(scope.Selectors, labels)' '' ./internal/gateway -run MergedOrParted
mutant totals-label-sets sampling/fold/devices_quick.go 'names != usual ||' 'usual == 1<<63 ||' ./internal/sampling/fold -run PlainDefinitions
