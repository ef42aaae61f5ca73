package pushdown

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/sql/source"
	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// groups is a table of the cluster's aggregates. Its columns are a time in the window, the labels and the results.
type groups struct {
	table   *source.Table
	labels  []int // columns of that
	windows windows
	results []result
	// total says that there is one row, even of no points.
	total bool
	// A group has a row if any of the witnesses has a point there.
	witnesses []points
}

// points is those of a field that pass a condition.
type points struct {
	field int
	where string
}

// result is a function of some points. Only a time is that of several fields'.
type result struct {
	function client.Function
	points   []points
	time     bool // of the point that the function selects
	of       value.Type
}

// request asks for some functions of fields of one role.
type request struct {
	where     string
	role      source.Role
	fields    []int
	functions []client.Function
	witness   bool // it gives no result
}

func (g *groups) Columns() []value.Column {
	columns := []value.Column{{Name: "time", Type: value.Timestamptz}}
	for _, label := range g.labels {
		columns = append(columns, g.table.Columns()[label])
	}
	for _, r := range g.results {
		columns = append(columns, value.Column{Name: string(r.function), Type: r.of})
	}
	return columns
}

// requests returns the fewest that give the results, and then the rows. Fields that need the same functions share one, and
// energy goes with no other.
func (g *groups) requests() (all []request) {
	var each []request
	need := func(p points, f client.Function) {
		at := slices.IndexFunc(each, func(r request) bool {
			return r.where == p.where && r.fields[0] == p.field && (f == "" || f == r.functions[0] || f != client.Energy && r.functions[0] != client.Energy)
		})
		if at < 0 {
			at, each = len(each), append(each, request{where: p.where, role: g.table.Members[p.field].Role, fields: []int{p.field}, witness: f == ""})
		}
		if !slices.Contains(each[at].functions, f) && (f != "" || len(each[at].functions) == 0) {
			each[at].functions = append(each[at].functions, cmp.Or(f, client.Count))
			slices.Sort(each[at].functions)
		}
	}
	for _, r := range g.results {
		for _, p := range r.points {
			need(p, r.function)
		}
	}
	for i := 0; i < len(g.witnesses) && !g.total; i++ {
		need(g.witnesses[i], "")
	}
	for _, r := range each {
		at := slices.IndexFunc(all, func(o request) bool {
			return o.where == r.where && o.role == r.role && o.witness == r.witness && slices.Equal(o.functions, r.functions) && g.hasRoom(o.fields)
		})
		if at < 0 {
			all = append(all, r)
		} else {
			all[at].fields = append(all[at].fields, r.fields...)
		}
	}
	return all
}

// hasRoom reports whether a request takes another field. That keeps its names within a selector's limit, even once they are escaped.
func (g *groups) hasRoom(fields []int) bool {
	const mostFields, mostNameBytes = 128, 8 << 10
	return len(fields) < mostFields && len(strings.Join(g.namesOf(fields), "")) < mostNameBytes
}

func (g *groups) namesOf(columns []int) []string {
	names := []string{}
	for _, c := range columns {
		names = append(names, g.table.Members[c].Name)
	}
	return names
}

func (g *groups) Explain() string {
	var parts []string
	for _, r := range g.requests() {
		text := fmt.Sprintf("%s of %s", strings.Trim(fmt.Sprint(r.functions), "[]"), strings.Join(g.namesOf(r.fields), ", "))
		if r.where != "" {
			text += " where " + r.where
		}
		if r.witness {
			text = "if need be, " + text
		}
		parts = append(parts, text)
	}
	text := "aggregate of " + g.table.Describe()
	if len(g.labels) > 0 {
		text += " by " + strings.Join(g.namesOf(g.labels), ", ")
	}
	if g.windows != (windows{}) {
		text += " " + g.windows.String()
	}
	return text + ": " + strings.Join(parts, "; ")
}

func (g *groups) clientRequest(r request) *client.AggregateRequest {
	req := &client.AggregateRequest{
		Scope: g.table.Scope(r.fields), Functions: r.functions, By: g.namesOf(g.labels),
		Every: g.windows.every, Period: g.windows.period, Timezone: g.windows.timezone,
	}
	if r.role == source.Text && !slices.Equal(r.functions, []client.Function{client.Count}) {
		req.By = nil // see mergeTexts
	}
	if r.where != "" {
		req.Where, req.Fields, req.Selectors = r.where, g.namesOf(r.fields), g.table.Labels.Selectors()
	}
	return req
}

// Scan holds one page at a time.
func (g *groups) Scan(ctx context.Context, columns []int) (tree.Rows, error) {
	return source.Stream(len(columns), func(out *source.Sink) error {
		j, held := newJoiner(g, columns, out), &value.Account{Of: g.table.Snapshot.Memory}
		defer held.Close()
		var asked []*client.AggregateRequest
		for _, r := range j.requests {
			asked = append(asked, g.clientRequest(r))
		}
		enough := func(page client.Scope, answers []*client.Aggregates) (bool, error) {
			if err := held.Hold(source.AggregatesBytes(answers...)); err != nil {
				return false, err
			}
			if len(answers) == 0 || len(answers) != slices.IndexFunc(j.requests, func(r request) bool { return r.witness }) {
				return false, nil
			}
			return g.hasEveryGroup(ctx, page, answers)
		}
		if len(asked) > 0 && !g.table.Empty() {
			for page, err := range g.table.Snapshot.Client.AggregatesTogether(ctx, g.table.Scope(g.table.Fields()), g.namesOf(g.labels), asked, enough) {
				if err == nil {
					err = held.Hold(source.AggregatesBytes(page...))
				}
				if err == nil {
					err = j.addPage(page)
				}
				if err != nil {
					return err
				}
			}
		}
		return j.finish()
	}), nil
}
