package sheet

import (
	"math/bits"
	"math/rand/v2"

	"github.com/shardline/shardline/internal/model/chart"
)

// Replace is a request that puts the cells of a write in place of what one device holds.
type Replace struct {
	Write
	// To, if not zero, makes both fields lose their blocks in [From, To). Otherwise each loses those from its first new one to its last.
	From, To int `json:",omitempty"`
	// Seen is what the device held in a snapshot. If it is set, the request may erase nothing else.
	Seen *Tags `json:",omitempty"`
}

// NewReplace makes up a replacement. Some only erase, as the last step of a rename does.
func (s *Sheet) NewReplace(rng *rand.Rand, tag uint8) Replace {
	r := Replace{Write: s.NewWrite(rng, tag)}
	if rng.IntN(2) == 0 {
		r.From = rng.IntN(Blocks)
		r.To = r.From + 1 + rng.IntN(Blocks-r.From)
		r.Cells &= r.erased() * Cells(rng.IntN(2))
	}
	return r
}

func (r *Replace) erased() (cells Cells) {
	for field := range Fields {
		from, to := r.From, r.To
		if own := uint8(r.Cells >> (field * Blocks)); r.To == 0 && own != 0 {
			from, to = bits.TrailingZeros8(own), bits.Len8(own)
		}
		cells |= (1<<to - 1<<from) << (field * Blocks)
	}
	return cells
}

// apply returns what a device holds afterwards, and whether the request may succeed.
func (r *Replace) apply(before Tags) (after Tags, allowed bool) {
	after, fresh := before, r.Tags()
	for cell, old := range before {
		if !r.erased().Has(cell) {
			continue
		}
		if r.Seen != nil && old != 0 && old != r.Seen[cell] {
			return before, false
		}
		after[cell] = fresh[cell]
	}
	return after, true
}

// Rows spells out a replacement, with a row for each block of each series. Its range may be nil.
func (s *Sheet) Rows(r Replace) (rows []chart.Line, times *chart.Range) {
	for cell := range Fields * Blocks {
		one := Write{Cells: r.Cells & (1 << cell), Tag: r.Tag}
		for twin, name := range s.Series(r.Device, cell/Blocks) {
			t, v := s.Column(one.Tags(), cell/Blocks, twin)
			rows = append(rows, chart.Line{Series: name, T: t, V: v})
		}
	}
	if r.To != 0 {
		times = &chart.Range{Start: s.Time(r.From * s.Width), End: s.Time(r.To * s.Width)}
	}
	return rows, times
}
