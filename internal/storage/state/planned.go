package state

import "github.com/shardline/shardline/internal/format/packed"

// columnPlace numbers a part's column, and the first one of its device, from one.
type columnPlace struct{ column, device int }

// plannedFile is the runTable that a seal would make of a part's runs in one window.
type plannedFile struct {
	rows        int64
	least, most [3]int64 // of the runs' first times, last times and counts
	unit        packed.Unit
	latest      columnPlace
}

// add adds a run, and returns by how much the file's bytes grow.
func (f *plannedFile) add(t []int64, place columnPlace) int64 {
	run := [3]int64{t[0], t[len(t)-1], int64(len(t))}
	if f.rows == 0 {
		f.least, f.most, f.unit = run, run, packed.Second
	}
	cost := -f.rows * f.rowBytes()
	for k, x := range run {
		f.least[k], f.most[k] = min(f.least[k], x), max(f.most[k], x)
	}
	if f.rows == 0 || place.column != f.latest.column+1 {
		cost += stretchBytes
	}
	if place.device != f.latest.device {
		cost += listingBytes
	}
	f.rows, f.unit, f.latest = f.rows+1, f.unit.Fit(run[0]).Fit(run[1]), place
	return cost + f.rows*f.rowBytes()
}

func (f *plannedFile) rowBytes() int64 {
	width := func(k int, unit int64) int64 {
		return int64(packed.WidthFor(uint64(f.most[k]-f.least[k]) / uint64(unit)))
	}
	return width(0, f.unit.Nanos()) + width(1, f.unit.Nanos()) + width(2, 1)
}
