package state

import (
	"slices"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/format/packed"
)

// columnPlace numbers a part's column, and the first one of its device, from one.
type columnPlace struct {
	column, device int
	// A table goes by the series' IDs. These say that the series with the ID before this one has no run in the file,
	// and that it is another device's.
	afterGap, afterOther bool
}

// plannedFile is the runTable that a seal would make of a part's runs in one window.
type plannedFile struct {
	all, device plannedRows // the latter are those of the latest device
	stretches   int64       // of a plain table
	devices     int64
	nestedCuts  int64 // the stretches of a nested table
	ownBytes    int64 // the rows that earlier devices have in that
	latest      columnPlace
}

// add adds a run, and returns by how much the file's bytes grow.
func (f *plannedFile) add(t []int64, place columnPlace) int64 {
	before := f.bytes()
	gap, newDevice := f.all.rows == 0 || place.column != f.latest.column+1, place.device != f.latest.device
	gap = gap || place.afterGap
	if gap {
		f.stretches++
	}
	if gap || newDevice || place.afterOther {
		f.nestedCuts, f.ownBytes, f.device = f.nestedCuts+1, f.ownBytes+f.device.ownBytes(), plannedRows{}
	}
	if newDevice {
		f.devices++
	}
	f.all.add(t)
	f.device.add(t)
	f.latest = place
	return f.bytes() - before
}

func (f *plannedFile) bytes() int64 {
	row := f.all.rowBytes()
	plain := f.stretches*stretchBytes + f.all.rows*row
	nested := f.nestedCuts*(stretchBytes+offsetBytes+row) + f.ownBytes + f.device.ownBytes()
	return f.devices*listingBytes + min(plain, nested)
}

// plannedRows is some runs whose rows have one width.
type plannedRows struct {
	rows        int64
	least, most [3]int64 // of the runs' first times, last times and counts
	unit        packed.Unit
}

func (p *plannedRows) add(t []int64) {
	run := [3]int64{t[0], t[len(t)-1], int64(len(t))}
	if p.rows == 0 {
		p.least, p.most, p.unit = run, run, packed.Second
	}
	for k, x := range run {
		p.least[k], p.most[k] = min(p.least[k], x), max(p.most[k], x)
	}
	p.rows, p.unit = p.rows+1, p.unit.Fit(run[0]).Fit(run[1])
}

func (p *plannedRows) rowBytes() int64 {
	if p.least == p.most {
		return 0
	}
	width := func(k int, unit int64) int64 {
		return int64(packed.WidthFor(uint64(p.most[k]-p.least[k]) / uint64(unit)))
	}
	return width(0, p.unit.Nanos()) + width(1, p.unit.Nanos()) + width(2, 1)
}

// ownBytes is what they take as the own rows of a nested table's stretch.
func (p *plannedRows) ownBytes() int64 {
	if row := p.rowBytes(); row > 0 {
		return shapeBytes + p.rows*row
	}
	return 0
}

// partWindows tells in which windows a part's known series have points. It reads the part when it is first asked.
type partWindows struct {
	index      *index
	part       []byte
	sliceNanos int64
	bySeries   map[uint32][]int64

	trusted bool // a device has been priced as if another's runs filled its gaps
	doubted bool // none may be
}

// fills reports whether a series can be counted on to have a run in a window. ofOther says that it lies between
// series of another device.
func (p *partWindows) fills(series uint32, window int64, ofOther bool) bool {
	if ofOther && p.doubted {
		return false
	}
	if p.bySeries == nil {
		p.read()
	}
	_, found := slices.BinarySearch(p.bySeries[series], window)
	p.trusted = p.trusted || found && ofOther
	return found
}

func (p *partWindows) read() {
	var (
		at      cursor
		windows []int64
		reader  = batch.Scan(p.part)
	)
	defer reader.Close()
	for p.bySeries = map[uint32][]int64{}; reader.Next(); {
		if reader.NewTimes {
			windows = nil
			for t := reader.T; len(t) > 0; {
				window, n := FirstWindow(t, p.sliceNanos)
				windows, t = append(windows, window), t[n:]
			}
		}
		if r := at.find(p.index, &reader.Column); r != nil {
			p.bySeries[r.id] = windows
		}
	}
}

// followsOther reports whether a series is not its device's first, and yet comes after another device's.
func (x *index) followsOther(r *record) bool {
	if r == r.device.series[0] {
		return false
	}
	before := x.byID(r.id - 1)
	return before != nil && before.device != r.device
}
