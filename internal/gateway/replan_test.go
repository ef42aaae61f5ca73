package gateway

import (
	"maps"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/formula"
	"github.com/shardline/shardline/internal/storage/home"
)

// sealOnRead seals the heads of some series when one of them is first read, and counts the reads that this overtakes.
func (w *world) sealOnRead(sealed []*stored) (overtaken *int) {
	overtaken, all := new(int), w.stored
	var after []home.View
	for _, s := range sealed {
		w.stored = all[:s.view.ID:s.view.ID]
		view := w.add("a", s.view.T, s.view.V, func(int) int { return 0 }, func(int) []cluster.NodeID { return w.someNodes() }).view
		view.Runs = slices.Concat(s.view.Runs, view.Runs)
		after = append(after, view)
	}
	w.stored = all
	w.readsHeads = func(sel *home.Selection) error {
		if !slices.ContainsFunc(sealed, func(s *stored) bool { return slices.Contains(sel.IDs, s.view.ID) }) {
			return nil
		}
		for i, s := range sealed {
			s.kept = &after[i]
		}
		*overtaken++
		return sel.Charge(chart.BudgetBytes)
	}
	return overtaken
}

func TestASealCostsAChartOnlyTheSeriesThatItOvertakes(t *testing.T) {
	for _, method := range []chart.Method{chart.LTTB, chart.LTTBTime, chart.M4} {
		var moved [2]int64
		for seals := range moved {
			w := newWorld(1, 9, 8)
			w.addWalks("a", 100, 30, 50, 5000)
			overtaken := w.sealOnRead(w.stored[len(w.stored)-seals:])
			w.run(t, func() {
				req := request("a", 300)
				req.Method, req.End, req.GapNanos = method, 7000, 5
				cost, _ := w.nodes[0].mustChart(req)
				moved[seals] = cost.MovedBytes
				w.checkIdle()
			})
			if (*overtaken > 0) != (seals > 0) {
				t.Errorf("%s: %d seals overtook %d reads", method, seals, *overtaken)
			}
		}
		if moved[1] > moved[0]*11/10 {
			t.Errorf("%s moved %d bytes with one series sealed, and %d with none", method, moved[1], moved[0])
		}
	}
}

func TestALongChartMakesCopiesThatFitBesideItsOwnMessages(t *testing.T) {
	w := worldOfLongRunsApart(25)
	w.stored, w.files, w.refs = slices.Clone(w.stored), maps.Clone(w.files), slices.Clone(longRuns().refs)
	w.addWalks("a", 200, 300, 40, 0)
	w.run(t, func() {
		req := request("a", 1500)
		req.Timeout = chart.MaxTimeout
		if _, took := w.nodes[0].mustChart(req); took > req.Timeout/10 || w.sealsAsked > 0 {
			w.Failf("it took %v, and asked for %d seals", took, w.sealsAsked)
		}
		w.checkBudgetKept()
	})
}

func TestAChartKeepsItsLinesIfItsFormulasAreOvertaken(t *testing.T) {
	w := newWorld(1, 6, 1)
	w.addWalks("a", 1, 2, 500, 200_000)
	w.addWalks("b", 1, 2, 500, 200_000)
	lineReads, overtaken := 0, 0
	w.readsHeads = func(sel *home.Selection) error {
		if sel.IDs[0] == 0 {
			lineReads++
		} else if overtaken == 0 {
			overtaken++
			return sel.Charge(chart.BudgetBytes)
		}
		return nil
	}
	w.run(t, func() {
		req := request("a", 100)
		req.Method, req.Derived = chart.M4, []chart.Derived{{Name: "c", Devices: `{id="1"}`, Inputs: []chart.Input{{Field: "b"}}, Expr: formula.OfInput(0)}}
		w.nodes[0].do(func() {
			answer, err := w.nodes[0].gateway.Chart(asAdmin, req)
			if err != nil {
				w.Failf("%v", err)
				return
			}
			defer answer.Release()
			if l := answer.Lines; len(l) != 2 || l[1].RawPoints != l[0].RawPoints || lineReads != 1 || overtaken != 1 {
				w.Failf("got %d lines; the stored one's head was read %d times, and %d reads were overtaken", len(l), lineReads, overtaken)
			}
		})
		w.checkIdle()
	})
}
