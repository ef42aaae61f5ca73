package plan

import (
	"context"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/formula"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// A column that only shows or counts a field's points takes its numbers and its text alike. The text is a second input, which goes
// through the statement beside that of the numbers. At equal times the number shows.

// AddText has the statement take both kinds of each field that has text in its range, unless the statement needs that field's
// numbers or it is one of numbersOnly.
func (s *Session) AddText(ctx context.Context, q *Statement, numbersOnly []string) error {
	if q.Sel.Over != nil {
		return nil
	}
	names := slices.DeleteFunc(q.List.fieldsThatSuitText(), func(name string) bool { return slices.Contains(numbersOnly, name) })
	text, err := s.fieldsOfKind(ctx, q.Sel, names, series.OnlyText)
	if err != nil {
		return err
	}
	numbers, err := s.fieldsOfKind(ctx, q.Sel, text, series.OnlyNumbers)
	l := q.List
	for i, in := range l.Inputs {
		switch {
		case in.Tag || !slices.Contains(text, in.Name):
		case !slices.Contains(numbers, in.Name):
			l.Inputs[i].Name += series.TextMark
		default:
			in.Name += series.TextMark
			l.Inputs[i].textInput = len(l.Inputs)
			l.Inputs = append(l.Inputs, in)
		}
	}
	return err
}

// fieldsThatSuitText returns those that are used only as they are or in first, last and count, and in no arithmetic.
func (l *Outputs) fieldsThatSuitText() []string {
	var names, needNumbers []string
	for i, in := range l.Inputs {
		if in.Tag || series.IsText(in.Name) {
			continue
		}
		suits := slices.Contains([]fold.Op{"", "first", "last", "count"}, in.Reducer.Op) && len(in.Stages) == 0
		computes := func(f formula.Formula) bool { return len(f) > 1 && f.Names(i) }
		if suits && !slices.ContainsFunc(l.Formulas, computes) {
			names = append(names, in.Name)
		} else {
			needNumbers = append(needNumbers, in.Name)
		}
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return slices.Contains(needNumbers, name) })
}

// fieldsOfKind returns those of some fields of which a selection has that kind.
func (s *Session) fieldsOfKind(ctx context.Context, sel Selection, names []string, kind series.Kinds) ([]string, error) {
	if len(names) == 0 {
		return nil, nil
	}
	sel.Labels = sel.Labels.And(OneOf(names))
	scope, err := s.scope(sel)
	if scope == nil {
		return nil, err
	}
	scope.Reduce, scope.Kinds = chart.Reduction{Others: chart.DropOthers}, kind
	listed, err := s.store.names(ctx, scope, len(names)+1)
	var found []string
	for _, one := range listed {
		if series.IsText(one.Name) == (kind == series.OnlyText) {
			found = append(found, series.Field(one.Name))
		}
	}
	return found, err
}

// joinKinds gives the two inputs of a field the same windows, in a group. Counts add up in the input of the numbers. Otherwise each
// window's value is in one of them, and the other's is infinite.
func (l *Outputs) joinKinds(members []reduced) []reduced {
	valuesOf := func(input int) []fold.Value {
		if at := slices.IndexFunc(members, func(m reduced) bool { return m.input == input }); at >= 0 {
			return members[at].values
		}
		return nil
	}
	for i, in := range l.Inputs {
		if in.textInput == 0 {
			continue
		}
		numbers, text := joinWindows(in.Reducer.Op, valuesOf(i), valuesOf(in.textInput))
		members = slices.DeleteFunc(members, func(m reduced) bool { return m.input == i || m.input == in.textInput })
		members = append(members, reduced{input: i, values: numbers}, reduced{input: in.textInput, values: text})
	}
	return members
}

func joinWindows(op fold.Op, a, b []fold.Value) (numbers, text []fold.Value) {
	add := func(v fold.Value, isText bool) {
		none := fold.Value{Window: v.Window, T: v.T, V: math.Inf(1)}
		if isText && op != "count" {
			numbers, text = append(numbers, none), append(text, v)
		} else {
			numbers, text = append(numbers, v), append(text, none)
		}
	}
	for len(a) > 0 || len(b) > 0 {
		switch {
		case len(b) == 0 || len(a) > 0 && a[0].Window < b[0].Window:
			add(a[0], false)
			a = a[1:]
			continue
		case len(a) == 0 || b[0].Window < a[0].Window:
			add(b[0], true)
			b = b[1:]
			continue
		case op == "count":
			add(fold.Value{Window: a[0].Window, V: a[0].V + b[0].V}, false)
		case op == "first" && b[0].T < a[0].T, op == "last" && b[0].T > a[0].T:
			add(b[0], true)
		default:
			add(a[0], false)
		}
		a, b = a[1:], b[1:]
	}
	return numbers, text
}

// textBeside returns the text of a column that shows both kinds of a field, or nil.
func (q *Statement) textBeside(column int, inputs []Cells) *Cells {
	f := q.List.Formulas[column]
	if len(f) > 1 {
		return nil
	}
	at := q.List.Inputs[int(f[0].Number)].textInput
	if at == 0 || !q.List.Inputs[at].GivesText() {
		return nil
	}
	return &Cells{V: inputs[at].V, Strings: &q.session.store.strings}
}

// At returns the column that has a row's cell: the field's text if it has a string there, and no number.
func (c Cells) At(row int) Cells {
	if c.text != nil && math.IsNaN(c.V[row]-c.V[row]) {
		return *c.text
	}
	return c
}
