package fold

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

// Collector makes rows from the sheets of all groups, which may come in any order.
type Collector struct {
	plan   *Plan
	names  []series.Series // of each Group
	places map[series.Series]Group
	sheets []groupSheet
	ends   map[Group][]seriesEnds

	members map[series.Series]int64 // see SetMembers
}

// Group is how a Collector knows one.
type Group int32

type groupSheet struct {
	group Group
	data  []byte
}

type seriesEnds struct {
	Ends
	series uint64
	hold   int64
}

// mostEmptyWindows bounds those that lines pass through, as two points may have any number between them.
const mostEmptyWindows = chart.BudgetBytes / valueBytes

// NewCollector returns one with no groups.
func NewCollector(p *Plan) *Collector {
	return &Collector{plan: p, places: map[series.Series]Group{}, ends: map[Group][]seriesEnds{}}
}

// Expect makes room for what has been priced.
func (c *Collector) Expect(price *Price) {
	c.names, c.sheets = slices.Grow(c.names, int(price.Groups)), slices.Grow(c.sheets, int(price.Sheets))
}

// Group returns that of a name. A plan that is Apart may have too many to look up, and must ask only once for each.
func (c *Collector) Group(name series.Series) Group {
	g, known := c.places[name]
	if !known {
		if g, c.names = Group(len(c.names)), append(c.names, name); !c.plan.Apart {
			c.places[name] = g
		}
	}
	return g
}

// Add keeps a sheet until its row is made.
func (c *Collector) Add(g Group, sheet []byte) { c.sheets = append(c.sheets, groupSheet{g, sheet}) }

// AddEnds takes those of a stretch of the series that has some number, which no other has. hold is as for Folder.LimitLines.
func (c *Collector) AddEnds(group Group, number uint64, hold int64, ends Ends) {
	c.ends[group] = append(c.ends[group], seriesEnds{ends, number, hold})
}

// byGroup yields each group's sheets, and where they are kept.
func (c *Collector) byGroup(yield func([]groupSheet, [][]byte) bool) {
	slices.SortFunc(c.sheets, func(a, b groupSheet) int { return cmp.Compare(a.group, b.group) })
	var sheets [][]byte
	for rest := c.sheets; len(rest) > 0; rest = rest[len(sheets):] {
		for sheets = sheets[:0]; len(sheets) < len(rest) && rest[len(sheets)].group == rest[0].group; {
			sheets = append(sheets, rest[len(sheets)].data)
		}
		if !yield(rest[:len(sheets)], sheets) {
			return
		}
	}
}

// drain visits the whole windows of one group after another, and then ends the group if it had any. It lets go of the sheets
// as it goes.
func (c *Collector) drain(m *merger, visit func(whole *cell), end func(series.Series)) error {
	p, empty, emptyWindows := c.plan, new(cell), 0
	for kept, sheets := range c.byGroup {
		var lines groupLines
		sheets = lines.drawAll(p, &m.cell, c.ends[kept[0].group], sheets)
		points, previous := false, int64(0)
		err := m.each(p, sheets, func(whole *cell) {
			if whole.Count == 0 && !p.Previous && !whole.hasRise(p) {
				return
			}
			if points && p.area == Integral {
				for passed := range lines.emptyWindows(p, empty, previous, whole.T) {
					if emptyWindows++; emptyWindows > mostEmptyWindows {
						break
					}
					visit(passed)
				}
			}
			points, previous = true, whole.T
			lines.bridge(p, whole)
			visit(whole)
		})
		if emptyWindows > mostEmptyWindows {
			return cluster.Errorf(cluster.OverBudget, "the lines pass through over %d windows; longer windows would fit", mostEmptyWindows)
		}
		if err != nil {
			return err
		}
		if points {
			end(c.names[kept[0].group])
		}
		clear(kept)
	}
	return nil
}

// Rows returns the groups that have points, in order.
func (c *Collector) Rows() ([]Row, error) {
	p, rows := c.plan, make([]Row, 0, len(c.names))
	columns := make([][]Value, len(p.Reducers))
	err := c.drain(new(merger), func(whole *cell) {
		for i, r := range p.Reducers {
			if whole.has(p, r) {
				columns[i] = whole.appendResults(columns[i], p, i)
			}
		}
	}, func(name series.Series) {
		rows, columns = append(rows, Row{name, columns}), make([][]Value, len(columns))
	})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(rows, func(a, b Row) int { return series.Compare(a.Series, b.Series) })
	return rows, nil
}

// Series is points that are at hand, in time order.
type Series struct {
	series.Series
	T []int64
	V []float64
}

// Local folds series that are at hand. Their values are as for Folder.Points. It does not check their DeviceLabels.
func Local(p *Plan, all []Series) ([]Row, error) {
	byName := map[series.Series]*Series{}
	for i := range all {
		byName[all[i].Series] = &all[i]
	}
	c, groupOf, f := NewCollector(p), p.Grouper(), new(Folder)
	f.Reset(p)
	for i, s := range all {
		if !p.Folds(s.Name) {
			continue
		}
		f.Begin(false)
		f.LimitLines(p.Holds[s.Name])
		f.Counter(s.Name)
		f.Points(s.T, s.V, p.Tests(s.Series), func(operand int, at []int64) []float64 {
			other := cmp.Or(byName[series.Series{Name: p.Operands[operand].Field, Device: s.Device}], &Series{})
			return Align(nil, at, other.T, other.V)
		})
		group := c.Group(groupOf(s.Series))
		for _, ends := range f.End() {
			c.AddEnds(group, uint64(i), p.Holds[s.Name], ends)
		}
		c.Add(group, f.Sheet())
	}
	return c.Rows()
}
