package gateway

import (
	"strconv"
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/formula"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// firmware is what a turbine has sent under one value of that tag.
type firmware struct{ numbers, text bool }

func (f firmware) has(text bool) bool { return text && f.text || !text && f.numbers }

// twinsQuestion is about the held values of one kind of the field.
type twinsQuestion struct{ text, formula, each, limited, covered bool }

func (q twinsQuestion) request() *chart.AggregateRequest {
	req := &chart.AggregateRequest{Scope: chart.Scope{End: 100, Selectors: []string{"p"}}, Grouped: true, Holding: chart.Holding{Previous: true}}
	input := chart.Input{Field: "p"}
	if q.text {
		req.Kinds, input.Text = series.OnlyText, chart.TextTest{Op: "=", Operand: "RUN"}
	}
	if q.formula {
		req.Selectors, req.Derived = nil, []chart.Derived{{Name: "f", Devices: "{}", Inputs: []chart.Input{input}, Expr: formula.OfInput(0)}}
	}
	if req.Functions = chart.SetOf(chart.TimeWeightedMean); q.covered {
		req.Functions = chart.SetOf(chart.Coverage)
	}
	if q.each {
		req.Each, req.Functions = req.Functions, chart.SetOf(chart.Mean)
	}
	if q.limited {
		req.Hold = 5
	}
	return req
}

// isRefused is the rule. Two series of one turbine are never merged, and only a hold keeps one's value out of the other's time.
func (q twinsQuestion) isRefused(all []firmware) bool {
	var summands, twins int
	for _, f := range all {
		if f.has(q.text) {
			summands++
		}
		if f.numbers || f.text {
			twins++
		}
	}
	return summands > 1 && !q.each || summands > 0 && twins > 1 && !q.limited
}

func newFirmwareWorld(all []firmware) *world {
	w := newWorld(1, 3, 2)
	w.topo.SetMetadata(nil, []string{"turbine"})
	for i, f := range all {
		name, at := withLabels("p", "turbine", "T1", "firmware", strconv.Itoa(i)), int64(50*i)
		if f.numbers {
			w.put(name, []int64{at, at + 1}, []float64{1, 1})
		}
		if f.text {
			w.put(name.Text(), []int64{at + 10}, []float64{spell.Code("RUN")})
		}
	}
	return w
}

func TestTheRuleOfTwinsCoversTextAndCoverage(t *testing.T) {
	for sent := range 16 {
		all := []firmware{{sent&1 != 0, sent&2 != 0}, {sent&4 != 0, sent&8 != 0}}
		w := newFirmwareWorld(all)
		w.run(t, func() {
			for asked := range 32 {
				q := twinsQuestion{asked&1 != 0, asked&2 != 0, asked&4 != 0, asked&8 != 0, asked&16 != 0}
				if q.text && !q.formula && (q.each || !q.covered) { // stored text has no mean
					continue
				}
				w.nodes[0].do(func() {
					got, err := w.nodes[0].gateway.Aggregate(asAdmin, q.request())
					if err == nil {
						got.Release()
					}
					if refused := cluster.Is(err, cluster.BadRequest); refused != q.isRefused(all) || err != nil && !refused {
						w.Failf("%+v of %+v gave %v", q, all, err)
					}
				})
			}
		})
	}
}

// The twin's text would have cut the line, but a counter goes on through an outage.
func TestATwinOfOnlyTextBarsALineButNoIncrease(t *testing.T) {
	w := newFirmwareWorld([]firmware{{numbers: true}, {text: true}})
	w.run(t, func() {
		req := integralOf("p")
		_, ofLine := w.nodes[0].foldRows(req)
		req.Reducers = []fold.Reducer{{Op: fold.Increase}}
		if _, ofRises := w.nodes[0].foldRows(req); !cluster.Is(ofLine, cluster.BadRequest) || ofRises != nil {
			w.Failf("the integral gave %v, and the increase %v", ofLine, ofRises)
		}
	})
}

func TestANamedTwinThatHoldsNothingHalvesNoCoverage(t *testing.T) {
	w := newFirmwareWorld([]firmware{{numbers: true}, {}})
	req := twinsQuestion{covered: true, limited: true}.request()
	req.Exact = []series.Series{withLabels("p", "turbine", "T1", "firmware", "1")}
	w.run(t, func() {
		w.nodes[0].do(func() {
			if got, err := w.nodes[0].gateway.Aggregate(asAdmin, req); !cluster.Is(err, cluster.BadRequest) {
				w.Failf("got %v and %v", got, err)
			}
		})
	})
}
