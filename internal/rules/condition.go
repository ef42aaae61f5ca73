package rules

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
)

// spans has the ascending times in which a condition holds, by device.
type spans map[series.Device][]rule.Span

// add joins a span to the last, if they touch.
func (all spans) add(device series.Device, s rule.Span) {
	if own := all[device]; len(own) > 0 && own[len(own)-1].To == s.From {
		own[len(own)-1].To = s.To
	} else {
		all[device] = append(own, s)
	}
}

// holds returns when an alert's condition holds on the devices of a batch, as far as that reaches into a span.
func (e *evaluator) holds(ctx context.Context, batch []job, within rule.Span) (spans, error) {
	if e.Alert.IsSilence() {
		return e.silences(ctx, batch, within)
	}
	found, err := e.states(ctx, e.derived, batch, within)
	return found.holding, err
}

// truth has the spans in which a condition holds, and those in which it is false. At other times it is unknown.
type truth struct{ holding, failing spans }

func (t truth) add(device series.Device, s stretch) {
	if s.v == 0 {
		t.failing.add(device, s.Span)
	} else {
		t.holding.add(device, s.Span)
	}
}

// states cuts them to the span that is asked about.
func (e *evaluator) states(ctx context.Context, condition *chart.Derived, batch []job, within rule.Span) (truth, error) {
	found := truth{spans{}, spans{}}
	return found, e.eachState(ctx, condition, devicesOf(batch), within, found.add)
}

// eachState visits the values of a formula on some devices, those of each by time.
func (e *evaluator) eachState(ctx context.Context, of *chart.Derived, devices []series.Device, within rule.Span, visit func(series.Device, stretch)) error {
	return halving(devices, func(some []series.Device) error { return e.askStates(ctx, of, some, within, visit) })
}

func (e *evaluator) askStates(ctx context.Context, of *chart.Derived, devices []series.Device, within rule.Span, visit func(series.Device, stretch)) error {
	req := &chart.StatesRequest{Scope: e.scope(within)}
	req.Derived = []chart.Derived{*of}
	req.Derived[0].Among = devices
	answer, err := e.Query.States(access.With(ctx, e.caller), req)
	if middle := within.From + int64(within.Length()/2); cluster.Is(err, cluster.OverBudget) && len(devices) == 1 && middle > within.From {
		if err := e.askStates(ctx, of, devices, rule.Span{From: within.From, To: middle}, visit); err != nil {
			return err
		}
		return e.askStates(ctx, of, devices, rule.Span{From: middle, To: within.To}, visit)
	}
	if err != nil {
		return err
	}
	defer answer.Release()
	for _, row := range answer.Rows {
		for i := row.From; i < row.To; i++ {
			visit(row.Series.Device, stretch{rule.Span{From: answer.From[i], To: answer.To[i]}, answer.V[i]})
		}
	}
	return nil
}

// silences returns the times between a device's points, whole. Of those that reach no end of the span, it may leave out the short ones.
// A gap that is longer than a window crosses an edge, so the first and last point of each window tell them all.
func (e *evaluator) silences(ctx context.Context, batch []job, within rule.Span) (spans, error) {
	names, busy := seriesOf(batch), spans{}
	what := chart.Aggregation{Windows: chart.Windows{Every: e.Alert.For}, Functions: chart.SetOf(chart.First, chart.Last)}
	err := e.aggregate(ctx, names, within, what, func(a *chart.Aggregates, row chart.Row) {
		for i := row.From; i < row.To; i++ {
			busy[row.Series.Device] = append(busy[row.Series.Device], rule.Including(a.Times[chart.First][i], a.Times[chart.Last][i]))
		}
	})
	if err != nil {
		return nil, err
	}
	before, err := e.ends(ctx, names, rule.Span{From: math.MinInt64, To: within.From}, chart.Last)
	if err != nil {
		return nil, err
	}
	after, err := e.ends(ctx, names, rule.Span{From: within.To, To: e.horizon}, chart.First)
	if err != nil {
		return nil, err
	}
	found := spans{}
	for _, j := range batch {
		own, from, to := busy[j.device], int64(math.MinInt64), e.horizon
		for _, name := range j.names {
			if t, has := before[series.Series{Name: name, Device: j.device}]; has {
				from = max(from, t+1)
			}
			if t, has := after[series.Series{Name: name, Device: j.device}]; has {
				to = min(to, t)
			}
		}
		switch d := e.silent[j.device]; {
		case !d.lostItsPoint:
		case d.since <= within.From:
			from = max(from, d.since)
		case d.since <= within.To:
			own = append(own, rule.Span{From: d.since - 1, To: d.since})
		}
		slices.SortFunc(own, func(a, b rule.Span) int { return cmp.Compare(a.From, b.From) })
		for _, points := range append(own, rule.Span{From: to, To: to}) {
			if from > math.MinInt64 && from < points.From {
				found[j.device] = append(found[j.device], rule.Span{From: from, To: points.From})
			}
			from = max(from, points.To)
		}
	}
	return found, nil
}

// isEpisode reports whether the condition has held for long enough. A silence does not count while the cluster refused writes.
func (e *evaluator) isEpisode(s rule.Span) bool { return e.lasts(s, e.outages) }

func (e *evaluator) lasts(s rule.Span, outages []rule.Span) bool {
	length := s.Length()
	for i := 0; i < len(outages) && e.Alert.IsSilence() && length >= uint64(e.Alert.For); i++ {
		if both := s.Meet(outages[i]); !both.Empty() {
			length -= both.Length()
		}
	}
	return length >= uint64(e.Alert.For)
}

// transitions returns the stored form of the episodes among some spans of a device, within its job's: a 1 at each start, and a 0 at each end.
func (e *evaluator) transitions(all []rule.Span, j job) []chart.Point {
	return e.boundsOf(slices.DeleteFunc(slices.Clone(all), func(s rule.Span) bool { return !e.isEpisodeOn(j.device, s) }), j.Span)
}

func (e *evaluator) boundsOf(episodes []rule.Span, within rule.Span) (points []chart.Point) {
	for _, s := range episodes {
		for _, p := range [...]chart.Point{{T: s.From, V: 1}, {T: s.To}} {
			if within.From <= p.T && p.T < min(within.To, e.horizon) {
				points = append(points, p)
			}
		}
	}
	return points
}
