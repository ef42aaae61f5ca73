# shellcheck shell=bash
# Formulas and bins.
mutant bins-decimal sampling/fold/edges.go 'math.Abs(quotient)*doubt:' '-1:' ./internal/gateway -run BinsHaveDecimalEdges
mutant own-hold query/scan/item.go 'cmp.Or(in.Hold, d.Hold)' 'cmp.Or(d.Hold)' ./internal/gateway -run EachInputHoldsForItsOwnLimit

# A derived value goes by the values that hold.
pointwise=(./internal/gateway -run GoesByTheValuesThatHold)
stored_totals=(./internal/gateway -run CountOnlyUnderTheirCondition)
mutant pointwise-early gateway/snapshot.go 'min(cmp.Or(q.topo.RaisedFrom, q.topo.InUse()), cluster.Version7)' 'cmp.Or(q.topo.InUse())' ./internal/gateway -run KeepsItsRuleForFormulas
mutant pointwise-one-side query/scan/pointwise.go '!noValue && !untrue &&' '!noValue && !untrue && false &&' "${pointwise[@]}"
mutant pointwise-hold-ends sampling/derive/expiring.go 'e.source = nil; e.until < e.last' 'e.source = nil; false' "${pointwise[@]}"
mutant pointwise-renewed sampling/derive/program.go 'return max(in.Hold, p.Hold)' 'return in.Hold' "${pointwise[@]}"
mutant pointwise-ended-renews query/scan/lasts.go 'carried[e.input].T = own.T' '_ = own.T' "${pointwise[@]}"
mutant pointwise-void sampling/derive/ended.go 'math.Float64bits(v) == voidBits' 'false' "${pointwise[@]}"
mutant pointwise-empty-spans query/scan/span.go ' && !l.Item.Follows()' '' "${pointwise[@]}"
mutant rises-endless query/scan/pointwise.go 'o.endless = true' 'o.endless = false' "${pointwise[@]}"
mutant rises-last-reading sampling/fold/rises.go 'f.parts = append(f.parts, Ends{at, at})' '' "${stored_totals[@]}"
mutant rises-own-condition sampling/fold/rises.go ' && o.Field != name' '' "${stored_totals[@]}"
mutant rises-latched query/scan/lasts.go 'carried[i].T != own.T' 'true' "${stored_totals[@]}"

# What ends a held value, and both kinds of a field.
mutant enders-unread storage/state/kinds.go 'if c.sel.Enders {' 'if false {' ./internal/e2e -run AWordMarksAnOutage
mutant enders-uncarried query/scan/lasts.go 'own.EndedBy(last, e.atSameTime)' 'own' ./internal/gateway -run HeldValuesEqualTheModel
mutant enders-unmarked sampling/derive/stream.go '(!whole || c.marked)' '(!whole)' ./internal/gateway -run KeepsItsRuleForFormulas
mutant enders-tie sampling/derive/ended.go 'case e.AtSameTime:' 'case false:' ./internal/gateway -run HeldValuesEqualTheModel
mutant enders-hide-points query/worker/scan.go 'plan.TakesPoints() && t.hidesPoints()' 'false' ./internal/gateway -run HeldValuesEqualTheModel
mutant enders-early gateway/scan.go 'q.metadata, q.has(cluster.Version7))' 'q.metadata, true)' ./internal/gateway -run TextEndsNoNumberUntil
mutant stored-hold gateway/scan.go 'it.Limit(with, q.metadata,' 'it.Limit(with, q.topo.Metadata,' ./internal/sim/promises -run HeldValuesUnderFaults
mutant coverage-members sampling/fold/coverage.go 'max(1, c.members[group])' 'min(1, c.members[group]+1)' ./internal/gateway -run HeldValuesEqualTheModel
mutant influxql-both-kinds query/plan/kinds.go 'if q.Sel.Over != nil {' 'if true {' ./internal/e2e -run AWordMarksAnOutage
mutant export-rows api/arrowio/export.go 'if s == e.series && as' 'if len(e.t) == 0 && s == e.series && as' ./internal/e2e -run KeepsItsBytes
mutant table-marks api/flat/marks.go 'm.writeLatest(!m.begun)' 'm.writeLatest(false)' ./internal/e2e -run CutShortIsNotImported
mutant screen-one-side rules/screen.go 's.lacking&s.needed != 0;' 's.lacking != 0;' ./internal/sim/promises -run GoesByOneSideOfAnOr

# Text never passes for numbers.
mutant twins-of-text gateway/fold_devices.go 'f.q.scope.Start, series.NumbersAndText' 'f.q.scope.Start, series.OnlyNumbers' ./internal/gateway -run TwinsCoversText
mutant twins-of-coverage sampling/fold/spec.go ' || p.HasCoverage()' '' ./internal/gateway -run TwinsCoversText
mutant spared-numbers gateway/kinds.go ', Spared: true}' '}' ./internal/e2e -run ExpiryGivesADeadSensorNoCoverage
mutant text-ties gateway/fold_ties.go '!f.plan.Apart && f.series > f.price.Groups' 'false' ./internal/e2e -run GreatestStringWinsATie
