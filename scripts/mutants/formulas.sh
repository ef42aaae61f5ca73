# shellcheck shell=bash
# Formulas and bins.
mutant bins-decimal sampling/fold/edges.go 'math.Abs(quotient)*doubt:' '-1:' ./internal/gateway -run BinsHaveDecimalEdges
mutant own-hold query/scan/item.go 'cmp.Or(in.Hold, d.Hold)' 'cmp.Or(d.Hold)' ./internal/gateway -run EachInputHoldsForItsOwnLimit

# What ends a held value, and both kinds of a field.
mutant enders-unread storage/state/kinds.go 'if c.sel.Enders {' 'if false {' ./internal/e2e -run AWordMarksAnOutage
mutant enders-uncarried query/scan/lasts.go 'own.EndedBy(last, e.atSameTime)' 'own' ./internal/gateway -run HeldValuesEqualTheModel
mutant enders-unmarked sampling/derive/stream.go '(!whole || s.cursors[i].marked)' '(!whole)' ./internal/gateway -run HeldValuesEqualTheModel
mutant enders-tie sampling/derive/ended.go 'case e.AtSameTime:' 'case false:' ./internal/gateway -run HeldValuesEqualTheModel
mutant enders-hide-points query/worker/scan.go 'plan.TakesPoints() && t.hidesPoints()' 'false' ./internal/gateway -run HeldValuesEqualTheModel
mutant enders-early gateway/scan.go 'q.metadata, q.topo.Has(cluster.Version7))' 'q.metadata, true)' ./internal/gateway -run TextEndsNoNumberUntil
mutant stored-hold gateway/scan.go 'it.Limit(with, q.metadata,' 'it.Limit(with, q.topo.Metadata,' ./internal/sim/promises -run HeldValuesUnderFaults
mutant coverage-members sampling/fold/coverage.go 'max(1, c.members[group])' 'min(1, c.members[group]+1)' ./internal/gateway -run HeldValuesEqualTheModel
mutant influxql-both-kinds query/plan/kinds.go 'if q.Sel.Over != nil {' 'if true {' ./internal/e2e -run AWordMarksAnOutage
mutant export-rows api/arrowio/export.go 'if s == e.series && as' 'if len(e.t) == 0 && s == e.series && as' ./internal/e2e -run KeepsItsBytes
mutant table-marks api/flat/marks.go 'm.writeLatest(!m.begun)' 'm.writeLatest(false)' ./internal/e2e -run CutShortIsNotImported
