package derived

import (
	"bytes"
	"context"
	"time"

	"github.com/shardline/shardline/internal/api/chartjson"
	"github.com/shardline/shardline/internal/api/influxql"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
)

// HTTP returns the path and the body of the request.
func (q *Question) HTTP(snapshot string) (path string, body map[string]any) {
	r := recipes[q.Recipe]
	item := map[string]any{"name": derivedName, "devices": q.Devices, "expr": q.text(r.expr), "where": q.text(r.where), "with": q.with()}
	body = map[string]any{"series": []any{item}, "start": q.Start, "end": q.End, "snapshot": snapshot}
	if q.Stored {
		body["series"] = []string{q.selector()}
		body["type"] = map[series.Kinds]string{series.OnlyNumbers: "number", series.OnlyText: "text", series.NumbersAndText: "all"}[q.Kinds]
	}
	setUnlessZero(item, "hold", q.InputHold)
	if len(q.OwnHolds) > 0 {
		item["holds"] = q.OwnHolds
	}
	if q.Kind != Chart && q.Kind != Export && q.Kind != Aggregate && q.Kind != Increase {
		setUnlessZero(body, "hold", q.Hold)
	}
	switch q.Kind {
	case Export:
		return "/api/v1/export", body
	case Chart:
		body["method"], body["points"], body["grid"], body["neighbours"] = q.Method, q.Points, q.Grid, q.Neighbours
		setUnlessZero(body, "gaps", q.Gaps)
		return "/api/v1/chart", body
	case States:
		setUnlessZero(body, "min_length", q.MinLength)
		return "/api/v1/states", body
	case Durations:
		body["every"] = q.Every
		return "/api/v1/states", body
	case Bins:
		body["bins"] = map[string]any{"of": q.Fields[2], "width": q.Width}
	case Held:
		body["interpolate"] = "previous"
		fallthrough
	default:
		setUnlessZero(body, "every", q.Every)
	}
	var functions []string
	for f := range q.functions().All() {
		functions = append(functions, f.String())
	}
	if body["functions"] = functions; q.Merged {
		body["by"] = []string{}
	}
	return "/api/v1/aggregate", body
}

func setUnlessZero(object map[string]any, name string, x int64) {
	if x != 0 {
		object[name] = x
	}
}

// Gateway is what Ask needs of one.
type Gateway interface {
	Chart(ctx context.Context, req *chart.Request) (*chart.Answer, error)
	Aggregate(ctx context.Context, req *chart.AggregateRequest) (*chart.Aggregates, error)
	States(ctx context.Context, req *chart.StatesRequest) (*chart.States, error)
	Export(ctx context.Context, scope *chart.Scope, begin func(string) error, emit func(series.Series, []int64, []float64) error) error
}

// Ask puts the question to a gateway in the same process.
func (q *Question) Ask(ctx context.Context, gw Gateway, snapshot string, timeout time.Duration) (Answer, error) {
	scope, err := q.scope()
	if scope.Snapshot, scope.Timeout = snapshot, timeout; err != nil {
		return nil, err
	}
	switch q.Kind {
	case Chart:
		return q.askChart(ctx, gw, scope)
	case States, Durations:
		return q.askStates(ctx, gw, scope)
	case Export:
		got := Answer{}
		return got, gw.Export(ctx, &scope, func(string) error { return nil }, func(s series.Series, t []int64, v []float64) error {
			got.AddPoints(s, t, v)
			return nil
		})
	default:
		return q.askAggregate(ctx, gw, scope)
	}
}

func (q *Question) scope() (scope chart.Scope, err error) {
	if scope.Start, scope.End = q.Start, q.End; q.Stored {
		scope.Selectors, scope.Kinds = []string{q.selector()}, q.Kinds
		return scope, nil
	}
	r, formulas := recipes[q.Recipe], influxql.Formulas{With: q.with(), Holds: q.OwnHolds}
	d := chart.Derived{Name: derivedName, Devices: q.Devices, Hold: q.InputHold}
	if d.Expr, err = formulas.Compile(q.text(r.expr)); err == nil && r.where != "" {
		d.Where, err = formulas.Compile(q.text(r.where))
	}
	d.Inputs = formulas.Inputs
	scope.Derived = []chart.Derived{d}
	return scope, err
}

func (q *Question) chart(scope chart.Scope) *chart.Request {
	scope.Start, scope.End = q.Start, q.End
	return &chart.Request{Scope: scope, Method: q.Method, Points: q.Points, Grid: q.Grid, GapNanos: q.Gaps, Neighbours: q.Neighbours}
}

func (q *Question) askChart(ctx context.Context, gw Gateway, scope chart.Scope) (Answer, error) {
	answer, err := gw.Chart(ctx, q.chart(scope))
	if err != nil {
		return nil, err
	}
	defer answer.Release()
	got := Answer{}
	for i := range answer.Lines {
		got.addLine(&answer.Lines[i])
	}
	return got, nil
}

func (q *Question) askStates(ctx context.Context, gw Gateway, scope chart.Scope) (Answer, error) {
	req := &chart.StatesRequest{Scope: scope, Hold: q.Hold, MinLength: q.MinLength}
	if q.Kind == Durations {
		req.MinLength, req.Windows = 0, &chart.Windows{Every: q.Every}
	}
	answer, err := gw.States(ctx, req)
	if err != nil {
		return nil, err
	}
	defer answer.Release()
	var text bytes.Buffer
	_ = chartjson.WriteStates(&text, answer)
	return Decode(text.Bytes())
}

func (q *Question) askAggregate(ctx context.Context, gw Gateway, scope chart.Scope) (Answer, error) {
	req := &chart.AggregateRequest{Scope: scope, Aggregation: chart.Aggregation{Functions: q.functions()}}
	req.Every, req.Previous, req.Hold = q.Every, q.Kind == Held, q.Hold
	req.Grouped = q.Merged
	if q.Kind == Bins {
		req.Every, req.Bins = 0, chart.Bins{Of: q.Fields[2], Width: q.Width}
	}
	answer, err := gw.Aggregate(ctx, req)
	if err != nil {
		return nil, err
	}
	defer answer.Release()
	var text bytes.Buffer
	_ = chartjson.WriteAggregates(&text, answer)
	return Decode(text.Bytes())
}
