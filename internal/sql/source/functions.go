package source

import (
	"context"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/query/plan"
	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// tableFunction has the parameters text, start and end, and then its own. It reads only the statement's database.
type tableFunction struct {
	params   []value.Type
	optional int // of those, at the end
	columns  []value.Column
	request  string
	run      func(*call) error
}

var (
	pointColumns = []value.Column{
		{Name: "name", Type: value.Text}, {Name: "labels", Type: value.JSONB},
		{Name: "time", Type: value.Timestamptz}, {Name: "time_ns", Type: value.Int8},
	}
	numberColumn = []value.Column{{Name: "value", Type: value.Float8}}
	heldColumns  = append(slices.Clip(numberColumn), value.Column{Name: "value_text", Type: value.Text})
	spanColumns  = []value.Column{
		{Name: "end_time", Type: value.Timestamptz}, {Name: "end_ns", Type: value.Int8}, {Name: "seconds", Type: value.Float8},
	}

	tableFunctions = map[string]tableFunction{
		"lttb":     {[]value.Type{value.Int4}, 0, slices.Concat(pointColumns, numberColumn), "chart by lttb", (*call).lttb},
		"states":   {[]value.Type{value.Interval}, 1, slices.Concat(pointColumns, spanColumns, heldColumns), "states", (*call).states},
		"episodes": {[]value.Type{value.Text, value.Interval}, 1, slices.Concat(pointColumns, spanColumns), "states of a formula", (*call).episodes},
		"sampled":  {[]value.Type{value.Interval, value.Interval}, 1, slices.Concat(pointColumns, heldColumns), "states, at even steps", (*call).sampled},
	}
)

// Functions returns the signatures of a table function.
func (s *Snapshot) Functions(name string) (signatures []*tree.Function) {
	f, known := tableFunctions[name]
	params := append([]value.Type{value.Text, value.Timestamptz, value.Timestamptz}, f.params...)
	for left := 0; known && left <= f.optional; left++ {
		signatures = append(signatures, &tree.Function{
			Name: name, Kind: tree.SetReturning, Params: params[:len(params)-left], Result: value.Record, Stable: true,
			Columns: f.columns, Explain: f.request,
			Open: func(ctx context.Context, _ *value.Settings, args []value.Value) (tree.Rows, error) {
				return s.open(ctx, f, args)
			},
		})
	}
	return signatures
}

// call is one use of a table function, on one spelling of the database.
type call struct {
	ctx        context.Context
	client     *client.Client
	scope      client.Scope
	start, end int64
	args       []value.Value // after the first three
	out        *Sink
	page       value.Account // for the answer in use
}

func (s *Snapshot) open(ctx context.Context, f tableFunction, args []value.Value) (tree.Rows, error) {
	if err := s.Take(ctx); err != nil {
		return nil, err
	}
	args = slices.Clone(args)
	return Stream(len(f.columns), func(out *Sink) error {
		start, end := nanosOf(args[1].Int()), nanosOf(args[2].Int())
		if start >= end || slices.ContainsFunc(args, value.Value.IsNull) {
			return nil
		}
		for _, within := range s.spellings.Selectors() {
			c := &call{ctx: ctx, client: s.Client, scope: s.scope(start, end), start: start, end: end, args: args[3:], out: out, page: value.Account{Of: s.Memory}}
			defer c.page.Close()
			c.scope.Selectors, c.scope.Within = []string{args[0].Text()}, within
			if err := f.run(c); err != nil {
				return err
			}
		}
		return nil
	}), nil
}

// nanosOf is the nearest time_ns to a timestamptz.
func nanosOf(micros int64) int64 { return plan.Nanos(time.UnixMicro(micros)) }

// length reads an interval among the arguments, or gives 0 if it was left out.
func (c *call) length(arg int, name string) (time.Duration, error) {
	if arg >= len(c.args) {
		return 0, nil
	}
	span := c.args[arg].Interval()
	if span.Months != 0 {
		return 0, value.Unsupported("a %s of months or years", name)
	}
	if micros := float64(span.Days)*value.MicrosPerDay + float64(span.Micros); micros <= 0 || micros >= math.MaxInt64/1000 {
		return 0, value.Errorf(value.InvalidParameterValue, "the %s must be positive, and under 292 years", name)
	}
	return time.Duration(int64(span.Days)*value.MicrosPerDay+span.Micros) * time.Microsecond, nil
}

// rowsOf returns a function that adds a row of a series, with the pointColumns and then the others.
func (c *call) rowsOf(s client.Series) func(t int64, others ...value.Value) error {
	name, labels := value.NewText(s.Name), value.NewObject(s.Labels)
	return func(t int64, others ...value.Value) error {
		row, err := c.out.Add()
		if err == nil {
			row[0], row[1], row[2], row[3] = name, labels, TimeValue(t), value.NewInt(t)
			copy(row[len(pointColumns):], others)
		}
		return err
	}
}

func (c *call) lttb() error {
	const fewest = 3
	points := int(c.args[0].Int())
	if points < fewest {
		return value.Errorf(value.InvalidParameterValue, "lttb needs at least %d points", fewest)
	}
	for page, err := range c.client.ChartPages(c.ctx, &client.ChartRequest{Scope: c.scope, Points: points}) {
		if err == nil {
			err = c.page.Hold(chartBytes(page))
		}
		if err != nil {
			return err
		}
		for _, line := range page.Lines {
			add := c.rowsOf(line.Series)
			for i, t := range line.T {
				if err := add(t, value.NewFloat(line.V[i])); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (c *call) states() error {
	hold, err := c.length(0, "hold")
	if err != nil {
		return err
	}
	return c.addSpans(&client.StatesRequest{Scope: c.scope, Hold: hold}, func(*client.Timeline, int) bool { return true })
}

// episodes takes its text for a selector of devices.
func (c *call) episodes() error {
	hold, err := c.length(1, "hold")
	if err != nil {
		return err
	}
	scope := c.scope
	condition := client.Derived{Name: "episode", Expr: c.args[0].Text(), Devices: scope.Selectors[0], Hold: hold}
	scope.Selectors, scope.Derived = nil, []client.Derived{condition}
	return c.addSpans(&client.StatesRequest{Scope: scope}, func(line *client.Timeline, i int) bool { return line.V[i] != 0 })
}

func (c *call) addSpans(req *client.StatesRequest, wanted func(*client.Timeline, int) bool) error {
	return c.eachTimeline(c.client.StatesPages(c.ctx, req), func(line *client.Timeline) error {
		add := c.rowsOf(line.Series)
		for i, start := range line.Start {
			if !wanted(line, i) {
				continue
			}
			end := line.End[i]
			number, text := heldValue(line, i)
			if err := add(start, TimeValue(end), value.NewInt(end), value.NewFloat(float64(uint64(end-start))/1e9), number, text); err != nil {
				return err
			}
		}
		return nil
	})
}

func (c *call) eachTimeline(pages iter.Seq2[*client.States, error], visit func(*client.Timeline) error) error {
	for page, err := range pages {
		if err == nil {
			err = c.page.Hold(statesBytes(page))
		}
		for i := 0; err == nil && i < len(page.Series); i++ {
			err = visit(&page.Series[i])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func heldValue(line *client.Timeline, i int) (number, text value.Value) {
	if line.Type == client.Text {
		return value.Null, value.NewText(line.Text[i])
	}
	return value.NewFloat(line.V[i]), value.Null
}
