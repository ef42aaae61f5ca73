// Package scan plans the queries that must go through raw points in order: those of derived series, held values and bins.
// It has no I/O.
//
// An Item of a request gives a Line for each of its series. A Line is cut into Spans, each of which one node works out from the
// Sources that lie there. All that a Span needs of earlier ones is each input's last point, which Lasts keeps track of.
package scan

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/formula"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/derive"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// Item is some series of a request, and how each is worked out.
type Item struct {
	derive.Program
	origins []origin // of each input

	derived *chart.Derived
	// Or else it is stored series. If fields is not empty, only those of these names are, and the selectors also bring the inputs.
	selectors []string
	exact     []series.Series
	fields    []string
	kinds     series.Kinds

	metadata *cluster.Metadata
	byHold   map[int64]*Item // see forLine
}

// origin says where an input's points come from. If it is zero, they are the line's own.
type origin struct {
	field string            // of the line's device
	with  string            // a selector of one series, and then series.TextMark if that is of text
	test  selector.Selector // or it is 1 for ever if this matches the line, and otherwise 0

	text     *derive.TextTest // of an input of text
	sameTime bool             // only its point at a row's very time counts, and not the value that holds
	ends     bool             // the points of its series' enders end its values
	endless  bool             // they never do
}

// OfDerived returns the item of a derived series.
func OfDerived(d *chart.Derived) *Item {
	it := &Item{Program: derive.Program{Expr: d.Expr, Where: d.Where}, derived: d}
	for _, in := range d.Inputs {
		it.addInput(origin{field: in.Field, with: in.Selector}, derive.Input{Hold: cmp.Or(in.Hold, d.Hold)})
		it.testLastInput(in.Text)
	}
	return it
}

// OfStored returns the item of a scope's stored series, with their points for which a fold's condition holds.
func OfStored(scope *chart.Scope, spec *fold.Spec) *Item {
	it := &Item{selectors: scope.Selectors, exact: scope.Exact, fields: spec.Fields, kinds: scope.Kinds}
	for _, o := range spec.Operands {
		from, in := origin{field: o.Field}, derive.Input{Optional: true}
		if o.Field == "" {
			from.test, _ = selector.Parse(o.Selector) // the fold's plan has checked it
		} else if !o.Previous {
			in.Hold, from.sameTime = 1, true
		}
		it.addInput(from, in)
		it.testLastInput(o.Text)
	}
	it.Where, it.Expr = spec.Where, it.addInput(origin{}, derive.Input{})
	return it
}

// AddBeside gives each point the value that a field of its device holds then, and leaves out the points that get none.
func (it *Item) AddBeside(field string, hold int64) {
	it.Beside = it.addInput(origin{field: field}, derive.Input{Hold: hold})
}

func (it *Item) addInput(from origin, in derive.Input) formula.Formula {
	it.origins, it.Inputs = append(it.origins, from), append(it.Inputs, in)
	return formula.OfInput(len(it.Inputs) - 1)
}

// ownFields returns the inputs that are fields of a line's device.
func (it *Item) ownFields() (names []string) {
	for _, o := range it.origins {
		if o.field != "" {
			names = append(names, o.field)
		}
	}
	return names
}

// With returns the selectors that must each match one series.
func (it *Item) With() (selectors []string) {
	for _, o := range it.origins {
		if o.with != "" {
			selectors = append(selectors, o.with)
		}
	}
	return selectors
}

// Wants returns the stored series that the item reads, but for those of With.
func (it *Item) Wants() (selectors []string, exact []series.Series) {
	selectors, exact = slices.Clone(it.selectors), slices.Clone(it.exact)
	fields, devices := it.ownFields(), it.selectors
	if it.derived != nil && it.derived.Among == nil {
		devices = []string{it.derived.Devices}
	} else if it.derived != nil {
		for _, device := range it.derived.Among {
			for _, name := range fields {
				exact = append(exact, series.Series{Name: name, Device: device})
			}
		}
	}
	for i := 0; i < len(devices) && len(fields) > 0 && len(it.fields) == 0; i++ {
		selectors = append(selectors, fieldsOf(devices[i], fields))
	}
	for _, s := range it.exact {
		for _, name := range fields {
			exact = append(exact, series.Series{Name: name, Device: s.Device})
		}
	}
	return selectors, exact
}

func fieldsOf(devices string, names []string) string {
	text, _ := selector.Fields(devices, names) // the gateway has parsed it
	return text
}

// Devices returns a selector that has a series on each device where a derived item may have points. implied says that
// Wants has those too.
func (it *Item) Devices() (text string, implied bool) {
	if it.derived == nil {
		return "", true
	}
	if sel, _ := selector.Parse(it.derived.Devices); sel.HasName() {
		return it.derived.Devices, false
	}
	fields := it.tellingFields()
	return fieldsOf(it.derived.Devices, fields), len(fields) > 0
}

// Namesakes returns a selector of the stored series that a derived item's could be taken for.
func (it *Item) Namesakes() (text string, ok bool) {
	if it.derived == nil {
		return "", false
	}
	return fieldsOf(it.derived.Devices, []string{it.derived.Name}), true
}

// Line is one series of an Item.
type Line struct {
	Series series.Series
	Item   *Item
	Inputs []series.Series // zero for a test
	// YieldsToNumbers says that it is text which the request means only if its field has no numbers.
	YieldsToNumbers bool
}

// Matcher returns a function that reports whether any of some valid selectors, or a list, has a series.
func Matcher(selectors []string, exact []series.Series) func(series.Series) bool {
	parsed, listed := make([]selector.Selector, len(selectors)), make(map[series.Series]bool, len(exact))
	for i, text := range selectors {
		parsed[i], _ = selector.Parse(text)
	}
	for _, s := range exact {
		listed[s] = true
	}
	return func(s series.Series) bool {
		return listed[s] || slices.ContainsFunc(parsed, func(sel selector.Selector) bool { return sel.Matches(s) })
	}
}

// Lines returns those that the item has among some sorted stored series, or on their devices. with has the series of With.
func (it *Item) Lines(stored []series.Series, with map[string]series.Series) (lines []*Line) {
	matches, named, seen := Matcher(it.selectors, it.exact), Matcher(nil, it.exact), map[series.Series]bool{}
	if it.derived != nil {
		matches = Matcher([]string{fieldsOf(it.derived.Devices, nil)}, nil)
	}
	for _, s := range stored {
		if it.derived != nil {
			s.Name = it.derived.Name
		}
		if !seen[s] && (len(it.fields) == 0 || slices.Contains(it.fields, s.Name)) && (matches(s) || series.IsText(s.Name) && matches(s.Numbers())) && it.takesKind(s, named) {
			l := it.line(s, with)
			l.YieldsToNumbers = it.kinds == series.NumbersElseText && series.IsText(s.Name) && !named(s)
			lines, seen[s] = append(lines, l), true
		}
	}
	return lines
}

func (it *Item) line(name series.Series, with map[string]series.Series) *Line {
	l := &Line{Series: name, Item: it.forLine(name), Inputs: make([]series.Series, len(it.origins))}
	for i, o := range it.origins {
		switch {
		case o.field != "":
			l.Inputs[i] = series.Series{Name: o.field, Device: name.Device}
		case o.with != "":
			l.Inputs[i] = with[o.with]
		case o.test == nil:
			l.Inputs[i] = name
		}
	}
	return l
}

// IsDerived reports whether the line is no stored series.
func (l *Line) IsDerived() bool { return l.Item.derived != nil }
