package promises

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/formula"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
)

// unexpiring is a cluster with no retention: each series' values, as text, by their times.
type unexpiring map[series.Series]map[int64]string

// reading is one point of such a cluster.
type reading struct {
	of    series.Series
	t     int64
	value string
}

func (u unexpiring) add(all ...reading) {
	for _, p := range all {
		if u[p.of] == nil {
			u[p.of] = map[int64]string{}
		}
		u[p.of][p.t] = p.value
	}
}

func (u unexpiring) names() []series.Series { return slices.SortedFunc(maps.Keys(u), series.Compare) }

func (u unexpiring) times(of series.Series) []int64 { return slices.Sorted(maps.Keys(u[of])) }

// heldAt returns the value of the last point that a series has up to a time, unless its field's other kind or a stale marker has ended that.
// No test gives two of those a point at one time.
func (u unexpiring) heldAt(of series.Series, t int64) (value string, holds bool) {
	latest := int64(math.MinInt64)
	for _, kind := range []series.Series{of.Numbers(), of.Text(), of.Stale()} {
		for at, v := range u[kind] {
			if latest < at && at <= t {
				latest, value, holds = at, v, kind == of
			}
		}
	}
	return value, holds
}

// states returns a line for each state in [start, end).
func (u unexpiring) states(start, end int64) (lines []string) {
	for _, name := range u.names() {
		if !series.IsStale(name.Name) {
			lines = append(lines, u.statesOf(name, start, end)...)
		}
	}
	return lines
}

func (u unexpiring) statesOf(name series.Series, start, end int64) (lines []string) {
	edges := slices.Concat([]int64{start, end}, u.times(name.Numbers()), u.times(name.Text()), u.times(name.Stale()))
	slices.Sort(edges)
	edges = slices.DeleteFunc(slices.Compact(edges), func(t int64) bool { return t < start || t > end })
	for i := 0; i < len(edges)-1; {
		from := edges[i]
		value, holds := u.heldAt(name, from)
		for i++; i < len(edges)-1; i++ {
			if next, still := u.heldAt(name, edges[i]); next != value || still != holds {
				break
			}
		}
		if holds {
			lines = append(lines, stateLine(name, from, edges[i], value))
		}
	}
	return lines
}

func stateLine(of series.Series, from, to int64, value string) string {
	return fmt.Sprintf("%q %q [%d, %d) %s", of.Name, of.Device, from, to, value)
}

func pointLine(of series.Series, t int64, value string) string {
	return fmt.Sprintf("%q %q %d %s", of.Name, of.Device, t, value)
}

// sameLines names the first few lines that only one side has.
func sameLines(what string, got, want []string) error {
	only := func(these, others []string) []string {
		left := slices.DeleteFunc(slices.Clone(these), func(line string) bool { return slices.Contains(others, line) })
		return left[:min(len(left), 4)]
	}
	if extra, missing := only(got, want), only(want, got); len(extra)+len(missing) > 0 {
		return fmt.Errorf("%s have\n\t%s\nand lack\n\t%s", what, strings.Join(extra, "\n\t"), strings.Join(missing, "\n\t"))
	}
	return nil
}

// send writes some readings, whose numbers are digits.
func (r *rig) send(all []reading) {
	var b batch.Builder
	for _, p := range all {
		if series.IsText(p.of.Name) {
			b.AddText(p.of, []int64{p.t}, []string{p.value}, 0)
		} else {
			b.AddTyped(p.of, series.Float, []int64{p.t}, []float64{float64(p.value[0] - '0')}, 0)
		}
	}
	r.surely(func(ctx context.Context, n *node.Node) error {
		_, err := n.Writer.Write(ctx, b.SplitBy(n.Control.WriteHomes()))
		return err
	})
}

// heldStates returns the lines of all series' states in [start, end), cut to begin no earlier than from.
func (r *rig) heldStates(snapshot string, start, from, end int64) (lines []string, token string, _ error) {
	scope := chart.Scope{Selectors: []string{anySeries}, Start: start, End: end, Kinds: series.NumbersAndText, Snapshot: snapshot, Timeout: requestLimit}
	err := r.on(r.Any(), 2*requestLimit, func(ctx context.Context, n *node.Node) error {
		got, err := n.Query.States(ctx, &chart.StatesRequest{Scope: scope})
		if err != nil {
			return err
		}
		defer got.Release()
		token = got.Snapshot
		for _, row := range got.Rows {
			for i := row.From; i < row.To; i++ {
				value := fmt.Sprint(got.V[i])
				if series.IsText(row.Series.Name) {
					if value, err = got.Strings.String(got.V[i]); err != nil {
						r.World.Failf("a state of %v: %v", row.Series, err)
					}
				}
				if got.To[i] > from {
					lines = append(lines, stateLine(row.Series, max(from, got.From[i]), got.To[i], value))
				}
			}
		}
		return nil
	})
	return lines, token, err
}

// headroom is rated - power, where mode matches a pattern that only a long string does.
func headroom() chart.Derived {
	return chart.Derived{
		Name: "headroom", Devices: `{__name__=~".+"}`, Expr: slices.Concat(formula.OfInput(0), formula.OfInput(1), formula.Formula{{Op: "-"}}),
		Where:  formula.OfInput(2),
		Inputs: []chart.Input{{Field: "rated"}, {Field: "power"}, {Field: "mode", Text: chart.TextTest{Op: "=~", Operand: "running"}}},
	}
}

// headrooms returns its lines at the times of the points that are shown.
func (u unexpiring) headrooms(shown func(series.Series, int64) bool) (lines []string) {
	for _, rated := range u.names() {
		if rated.Name != "rated" {
			continue
		}
		power, mode := series.Series{Name: "power", Device: rated.Device}, series.Series{Name: "mode", Device: rated.Device}.Text()
		for _, driver := range []series.Series{rated, power} {
			for _, t := range u.times(driver) {
				a, hasA := u.heldAt(rated, t)
				b, hasB := u.heldAt(power, t)
				if m, _ := u.heldAt(mode, t); hasA && hasB && strings.Contains(m, "running") && shown(driver, t) {
					lines = append(lines, pointLine(series.Series{Name: "headroom", Device: rated.Device}, t, fmt.Sprint(int(a[0])-int(b[0]))))
				}
			}
		}
	}
	return lines
}

func (r *rig) exportHeadrooms() (lines []string, _ error) {
	scope := &chart.Scope{Derived: []chart.Derived{headroom()}, Start: math.MinInt64, End: math.MaxInt64, Timeout: requestLimit}
	err := r.on(r.Any(), time.Minute, func(ctx context.Context, n *node.Node) error {
		return n.Query.Export(ctx, scope, func(string) error { return nil }, func(s series.Series, t []int64, v []float64) error {
			for i := range t {
				lines = append(lines, pointLine(s, t[i], fmt.Sprint(cmp.Or(v[i], 0))))
			}
			return nil
		})
	})
	return lines, err
}
