package fold

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
)

// Collector makes rows from the sheets of all groups, which may come in any order.
type Collector struct {
	plan   *Plan
	groups map[series.Series]*collected

	// In a second pass, by series. Only suspects have a pace.
	paces   map[uint64]pace
	probes  map[uint64]probe
	devices map[uint64]series.Device
}

type collected struct {
	sheets [][]byte
	ends   []seriesEnds
	steps  map[uint64][]byte // by series: the Ends.Steps of all its stretches
}

type seriesEnds struct {
	First, Last chart.Point
	series      uint64
}

// NewCollector returns one with no groups.
func NewCollector(p *Plan) *Collector {
	return &Collector{plan: p, groups: map[series.Series]*collected{}}
}

func (c *Collector) of(group series.Series) *collected {
	g := c.groups[group]
	if g == nil {
		g = new(collected)
		c.groups[group] = g
	}
	return g
}

// Add keeps a sheet until Rows returns.
func (c *Collector) Add(group series.Series, sheet []byte) {
	g := c.of(group)
	g.sheets = append(g.sheets, sheet)
}

// AddEnds takes those of a stretch of the series that has some number, which no other has.
func (c *Collector) AddEnds(group series.Series, number uint64, ends Ends) {
	g := c.of(group)
	g.ends = append(g.ends, seriesEnds{ends.First, ends.Last, number})
	if len(ends.Steps) > 0 {
		if g.steps == nil {
			g.steps = map[uint64][]byte{}
		}
		g.steps[number] = append(g.steps[number], ends.Steps...)
	}
}

// Rows returns the groups that have points, in order.
func (c *Collector) Rows() ([]Row, error) {
	p, rows, m := c.plan, make([]Row, 0, len(c.groups)), new(merger)
	for _, name := range slices.SortedFunc(maps.Keys(c.groups), series.Compare) {
		g, columns, points := c.groups[name], make([][]Value, len(p.Reducers)), false
		if g.sortEnds(); c.paces != nil {
			if err := cmp.Or(c.probeStarts(g), c.joinTurns(g)); err != nil {
				return nil, err
			}
		}
		lines := g.drawLines(p, &m.cell)
		err := m.each(p, g.sheets, func(whole *cell) {
			if whole.Count == 0 && !p.Previous {
				return
			}
			points = true
			lines.bridge(p, whole)
			for i, r := range p.Reducers {
				if r.Op != Integral || whole.Count > lines.ended[whole.T] {
					columns[i] = whole.appendResults(columns[i], p, i)
				}
			}
		})
		if err != nil {
			return nil, err
		}
		if delete(c.groups, name); points {
			rows = append(rows, Row{name, columns})
		}
	}
	return rows, nil
}

// Series is points that are at hand, in time order.
type Series struct {
	series.Series
	T []int64
	V []float64
}

// Local folds series that are at hand.
func Local(p *Plan, all []Series) ([]Row, error) {
	byName := map[series.Series]*Series{}
	for i := range all {
		byName[all[i].Series] = &all[i]
	}
	c := NewCollector(p)
	c.addLocal(all, byName, nil)
	if pauses, _ := c.Suspects(); len(pauses) > 0 {
		for i := range all {
			c.AddDevice(uint64(i), all[i].Device)
		}
		c.addLocal(all, byName, pauses)
	}
	return c.Rows()
}

func (c *Collector) addLocal(all []Series, byName map[series.Series]*Series, pauses map[uint64]Pause) {
	p, groupOf, f := c.plan, c.plan.Grouper(), new(Folder)
	f.Reset(p)
	for i, s := range all {
		if !p.Folds(s.Name) {
			continue
		}
		f.Begin(false)
		f.CutAt(pauses[uint64(i)])
		f.Points(s.T, s.V, p.Tests(s.Series), func(operand int, at []int64) []float64 {
			other := cmp.Or(byName[series.Series{Name: p.Operands[operand].Field, Device: s.Device}], &Series{})
			return Align(nil, at, other.T, other.V)
		})
		for _, ends := range f.End() {
			c.AddEnds(groupOf(s.Series), uint64(i), ends)
		}
		c.Add(groupOf(s.Series), f.Sheet())
	}
}
