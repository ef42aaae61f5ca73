package source

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/query/plan"
	"github.com/shardline/shardline/internal/sql/value"
)

// Role says what a column holds.
type Role uint8

// The roles, in the order of a table's columns.
const (
	Time      Role = iota // TimeNanos, rounded down to microseconds
	TimeNanos             // the points' time
	Label
	Numbers // of a field
	Text    // of a field
)

// Member says what a column is made of.
type Member struct {
	Role Role
	Name string // of the label or the field, which the column's may differ from
}

// IsField reports whether the column holds points.
func (m Member) IsField() bool { return m.Role >= Numbers }

// Table is a measurement, or some of its rows. It has a row for each device and time at which any of its fields has a point.
// It never changes: the methods that narrow it return another.
type Table struct {
	Snapshot *Snapshot
	Members  []Member // one for each column

	Start, End int64       // the rows' times lie in [Start, End)
	Labels     plan.Filter // their devices, with the database and the measurement
	Required   []int       // if not nil, each row has a value in one of these columns at least

	columns []value.Column
}

// newTable joins the spellings of one measurement, of which there is usually one.
func newTable(s *Snapshot, spellings []client.Measurement) *Table {
	t := &Table{Snapshot: s, Start: math.MinInt64, End: math.MaxInt64}
	var labels, numbers, texts []string
	for _, m := range spellings {
		t.Labels = append(t.Labels, inDatabase(m).And(plan.Match(series.MeasurementLabel, "=", m.Name))...)
		labels, numbers, texts = append(labels, m.Labels...), append(numbers, m.Numbers...), append(texts, m.Text...)
	}
	labels, numbers, texts = sortedSet(labels), sortedSet(numbers), sortedSet(texts)

	var wishes []string
	add := func(role Role, name, wish string) {
		t.Members, wishes = append(t.Members, Member{role, name}), append(wishes, wish)
	}
	add(Time, "", "time")
	add(TimeNanos, "", "time_ns")
	for _, label := range labels {
		add(Label, label, label)
	}
	var both []string
	for _, field := range sortedSet(slices.Concat(numbers, texts)) {
		_, hasNumbers := slices.BinarySearch(numbers, field)
		if !hasNumbers {
			add(Text, field, field)
			continue
		}
		add(Numbers, field, field)
		if _, hasText := slices.BinarySearch(texts, field); hasText {
			both = append(both, field)
		}
	}
	for _, field := range both {
		add(Text, field, field+"_text")
	}
	types := [...]value.Type{Time: value.Timestamptz, TimeNanos: value.Int8, Label: value.Text, Numbers: value.Float8, Text: value.Text}
	for i, name := range identifiers(wishes) {
		t.columns = append(t.columns, value.Column{Name: name, Type: types[t.Members[i].Role]})
	}
	return t
}

func sortedSet(names []string) []string {
	slices.Sort(names)
	return slices.Compact(names)
}

// Columns returns time, time_ns, the labels, the fields, and then the text of those fields that also have numbers.
func (t *Table) Columns() []value.Column { return t.columns }

// Between keeps the rows whose time_ns lies in [start, end).
func (t *Table) Between(start, end int64) *Table {
	narrowed := *t
	narrowed.Start, narrowed.End = max(t.Start, start), min(t.End, end)
	return &narrowed
}

// Matching keeps the rows whose devices pass a filter. That names labels as Members do.
func (t *Table) Matching(labels plan.Filter) *Table {
	narrowed := *t
	narrowed.Labels = nil
	for _, matchers := range t.Labels {
		for _, more := range labels {
			narrowed.Labels = append(narrowed.Labels, slices.Concat(matchers, more))
		}
	}
	return &narrowed
}

// Requiring keeps the rows that have a value in any of some fields' columns, in place of any earlier Required.
// A scan then reads only those fields and the ones that it returns.
func (t *Table) Requiring(columns ...int) *Table {
	narrowed := *t
	narrowed.Required = append([]int{}, columns...)
	return &narrowed
}

// Empty reports whether the table surely has no row. The cluster would refuse a request for it.
func (t *Table) Empty() bool {
	return t.Start >= t.End || len(t.Labels) == 0 || t.Required != nil && len(t.Required) == 0
}

// Fields returns the columns that hold points.
func (t *Table) Fields() (columns []int) {
	for i, m := range t.Members {
		if m.IsField() {
			columns = append(columns, i)
		}
	}
	return columns
}

// Scope selects the series of some fields' columns, in the table's range and at its snapshot. It ignores Required.
// It may bring other series of the table's devices too, such as a field's other kind: see MemberOf.
func (t *Table) Scope(columns []int) client.Scope { return t.scope(t.Labels, columns) }

func (t *Table) scope(devices plan.Filter, columns []int) client.Scope {
	const longestList = 8 << 10
	var names []string
	has := map[Role]bool{}
	for _, c := range columns {
		names, has[t.Members[c].Role] = append(names, t.Members[c].Name), true
	}
	if fields := plan.OneOf(sortedSet(names)); len(columns) < len(t.Fields()) && len(fields[0][0]) <= longestList {
		devices = (&Table{Labels: devices}).Matching(fields).Labels
	}
	scope := t.Snapshot.scope(t.Start, t.End)
	scope.Selectors, scope.Type = devices.Selectors(), client.All
	if !has[Text] {
		scope.Type = client.Number
	} else if !has[Numbers] {
		scope.Type = client.Text
	}
	return scope
}

// MemberOf returns the member that holds a series' points.
func MemberOf(s client.Series) Member {
	if s.Type == client.Text {
		return Member{Text, s.Name}
	}
	return Member{Numbers, s.Name}
}

// LabelValue is a label's value in a row, which is NULL if the device lacks it.
func LabelValue(labels map[string]string, name string) value.Value {
	if text := labels[name]; text != "" {
		return value.NewText(text)
	}
	return value.Null
}

// TimeValue is the column time for a time_ns.
func TimeValue(nanos int64) value.Value {
	micros, _ := value.FloorDivide(nanos, 1000)
	return value.NewInt(micros)
}

// Explain describes the export that a scan sends.
func (t *Table) Explain() string {
	text := "export of " + t.Describe()
	if t.Required != nil {
		var names []string
		for _, c := range t.Required {
			names = append(names, t.columns[c].Name)
		}
		text += ", at the times of " + strings.Join(names, ", ")
	}
	return text
}

// Describe names the table's devices and range.
func (t *Table) Describe() string {
	if t.Empty() {
		return "nothing"
	}
	text := strings.Join(t.Labels.Selectors(), " or ")
	if t.Start > math.MinInt64 {
		text += fmt.Sprint(" from ", client.At(time.Unix(0, t.Start)))
	}
	if t.End < math.MaxInt64 {
		text += fmt.Sprint(" until ", client.At(time.Unix(0, t.End)))
	}
	return text
}
