package fold

import (
	"math"
	"math/bits"

	"github.com/shardline/shardline/internal/model/chart"
)

// What things take on ordinary data.
const (
	totalBytes = 20  // an exact sum, in a sheet
	itemBytes  = 18  // a point, in a sheet
	valueBytes = 24  // a result or an item, in memory
	sheetBytes = 40  // beyond its cells
	groupBytes = 40  // beyond its name, in a Collector
	rowBytes   = 120 // beyond its values

	// EndsBytes is what one Ends takes.
	EndsBytes = 48

	// OpenBytes is the most that sheets may take where no useful bound is known beforehand, as with distinct values.
	OpenBytes = 16 << 20
)

// WorkNanos is about how long a unit of work takes.
const WorkNanos = 50

// Size bounds some points of one group, and the sheets that they will make.
type Size struct {
	First, Last int64
	Points      int64
	Stretches   int64
	Inner       int64 // about how many points lie in neither the first nor the last window of their stretch

	Sheets, Cells, Kept int64
	Rounded             int64 // of those cells
}

// Add adds other points of the group.
func (s *Size) Add(o Size) {
	if o.Stretches == 0 {
		return
	}
	if s.Stretches == 0 {
		s.First, s.Last = o.First, o.Last
	}
	*s = Size{
		min(s.First, o.First), max(s.Last, o.Last), s.Points + o.Points, s.Stretches + o.Stretches, s.Inner + o.Inner,
		s.Sheets + o.Sheets, s.Cells + o.Cells, s.Kept + o.Kept, s.Rounded + o.Rounded,
	}
}

// Stretch returns the size of at most so many points of a series, and the work of folding them, in units of WorkNanos.
func (p *Plan) Stretch(first, last, points int64) (_ Size, work int64) {
	windows := max(1, p.Touched(first, last, points))
	size := Size{First: first, Last: last, Points: points, Stretches: 1, Inner: points / windows * max(0, windows-2)}
	work = 40 + 6*windows
	if p.Tallies(first, last, points) { // the windows cost only in the sheet: see SheetWork
		return size, 40 + points*(16+p.Where.Nanos()+3*int64(len(p.Operands)))/WorkNanos
	}
	if p.Bridges() { // a series with fewer points than windows comes in parts
		size.Stretches += max(0, p.Touched(first, last, 2*points)-points)
	}
	if p.Stored() {
		return size, work + min(points/16, 40*windows)
	}
	nanos := 4 + p.Where.Nanos() + 3*int64(len(p.Operands))
	if p.squares || p.area != "" {
		nanos += 6
	}
	if p.angles {
		nanos += 40
	}
	if p.ranked {
		nanos += 10 * int64(1+len(p.Reducers))
	}
	if p.histogram || p.kept.Arg > BlockPoints && !p.FindsCuts() {
		nanos += 100
	}
	return size, work + points*nanos/WorkNanos
}

// SheetWork returns the work of writing a sheet, where Stretch may have left that out.
func (p *Plan) SheetWork(s Size) int64 {
	if p.Tallies(s.First, s.Last, s.Points/max(1, s.Stretches)) {
		return 2 * s.Cells
	}
	return 0
}

// Lone adjusts the size of one stretch, for a Folder that is told so.
func (p *Plan) Lone(s Size, lone bool) Size {
	if lone && p.Stored() {
		s.Rounded = max(0, p.Touched(s.First, s.Last, s.Points)-2)
	}
	return s
}

// Sheet completes the size of the stretches that one Folder takes.
func (p *Plan) Sheet(s Size) Size {
	s.Sheets, s.Cells = 1, p.Touched(s.First, s.Last, s.Points)
	s.Kept = p.keeps(s.Cells, s.Points)
	return s
}

func (p *Plan) keeps(windows, points int64) int64 {
	return int64(min(float64(windows)*p.kept.Arg, float64(points)))
}

// CellBytes returns what a cell takes in a sheet, without its items.
func (p *Plan) CellBytes() int64 {
	size := int64(4)
	for f := range p.Functions.All() {
		if f.Selects() {
			size += itemBytes - 2
		}
	}
	for _, has := range []bool{p.Functions.Adds(), p.squares, p.squares, p.angles, p.angles, p.hasArea(), p.hasArea()} {
		if has {
			size += totalBytes
		}
	}
	if p.ranked {
		size += 3
	} else if p.settles {
		size += itemBytes * int64(len(p.Reducers))
	}
	return size
}

// LeastBytes returns the least that a Price has for so many groups of a plan that is not Apart, with so many sheets in all.
func LeastBytes(groups, sheets int64) int64 { return groups*(groupBytes+rowBytes) + sheets*sheetBytes }

// Price is what a request is charged.
type Price struct {
	Groups, Sheets, Windows, Points int64
	Kept                            int64 // of those points
	Bytes                           int64 // of the sheets, but for their items
	ItemBytes                       int64 // at most
}

// Add charges a group, given all its sheets. lone says that it has one series.
func (b *Price) Add(p *Plan, s Size, lone bool) {
	windows := p.windowsOf(s)
	b.Groups, b.Windows, b.Points = b.Groups+1, b.Windows+windows, b.Points+s.Points
	b.Sheets, b.Bytes = b.Sheets+s.Sheets, b.Bytes+groupBytes+s.Sheets*sheetBytes+s.Cells*p.CellBytes()
	if p.Functions.Adds() {
		b.Bytes -= min(s.Rounded, s.Cells) * (totalBytes - 8*int64(bits.OnesCount(uint(p.Functions&chart.SetOf(chart.Sum, chart.Mean)))))
	}
	if p.area != "" {
		b.Bytes += s.Stretches * EndsBytes
	}
	switch {
	case p.Binned():
		b.ItemBytes += s.Points * (p.CellBytes() + valueBytes*int64(len(p.Reducers)))
	case p.ranked && lone:
		b.ItemBytes += (s.Points-s.Inner)*keyBytes + min(s.Inner, windows)*itemBytes*int64(len(p.Reducers))
	case p.ranked:
		b.ItemBytes += s.Points * keyBytes
	case !p.histogram:
		b.Kept += p.keeps(windows, s.Points)
		b.ItemBytes += s.Kept*itemBytes + p.keeps(windows, s.Points)*valueBytes
	case !p.settles:
		b.ItemBytes += s.Points * (itemBytes + valueBytes)
	case lone:
		b.ItemBytes += (s.Points-s.Inner)*itemBytes + s.Points/max(1, windows)*valueBytes
	default:
		b.ItemBytes += s.Points*itemBytes + s.Points/max(1, windows)*valueBytes
	}
}

// windowsOf returns the most windows that a group has results for. An Integral has them between its points too.
func (p *Plan) windowsOf(s Size) int64 {
	if p.area == Integral {
		return p.Touched(s.First, s.Last, math.MaxInt32)
	}
	return p.Touched(s.First, s.Last, s.Cells)
}

// BridgeWork returns the most work that a Collector has with the lines of so many series of a group.
func (p *Plan) BridgeWork(s Size, series int64) int64 {
	if !p.Bridges() || series < 2 && p.area != Integral {
		return 0
	}
	return series * p.windowsOf(s)
}

// Merge adds the price of other groups.
func (b *Price) Merge(o Price) {
	*b = Price{b.Groups + o.Groups, b.Sheets + o.Sheets, b.Windows + o.Windows, b.Points + o.Points, b.Kept + o.Kept, b.Bytes + o.Bytes, b.ItemBytes + o.ItemBytes}
}

// AddRows charges for Collector.Rows.
func (b *Price) AddRows(p *Plan) {
	b.Bytes += b.Groups*rowBytes + b.Windows*valueBytes*int64(len(p.Reducers))
}

// TableRowBytes is what a series takes in a table, beyond its name and its windows.
const TableRowBytes = 48

// AddTable charges for Collector.Table. Series that are Apart lie together in the replies, which go as the table grows.
func (b *Price) AddTable(p *Plan, windowBytes int64) {
	table, listed := b.Groups*TableRowBytes+b.Windows*windowBytes, b.Groups*groupBytes+b.Sheets*sheetBytes
	if p.Apart {
		b.Bytes = max(b.Bytes, listed+table)
	} else {
		b.Bytes += table + b.Groups*(rowBytes-TableRowBytes)
	}
}

// Total returns the bytes to reserve, and the most that the sheets may then turn out to take.
func (b *Price) Total(p *Plan) (bytes, allowance int64) {
	if bytes = b.Bytes + b.ItemBytes; bytes <= chart.BudgetBytes || !p.open {
		return bytes, chart.BudgetBytes
	}
	return b.Bytes + OpenBytes*(itemBytes+valueBytes)/itemBytes, b.Bytes + OpenBytes
}
