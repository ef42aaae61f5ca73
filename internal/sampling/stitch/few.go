package stitch

import (
	"sync"
)

// The ends of a Refresh often have only a few hundred points. Fetching those and sampling them at the gateway takes one
// round, where surveying and walking take three.

var spareWorkers = sync.Pool{New: func() any { return new(Worker) }}

// rawShare returns how many raw points a piece may send.
func (c *Chart) rawShare(p *Piece) int64 {
	if c.shape == whole {
		return int64(c.spec.Points)
	}
	return int64((c.spec.Points-1)/len(c.pieces) + 1)
}

// probablyFew reports whether each piece's points are likely to be within its share.
func (c *Chart) probablyFew() bool {
	for i := range c.pieces {
		if p := &c.pieces[i].Piece; p.Count > c.rawShare(p) && p.Count-p.Excess > c.rawShare(p)*3/4 {
			return false
		}
	}
	return c.shape != whole
}

// sampleFetched ends the Job if the pieces have sent all their points. If not, they have at least been counted.
func (c *Chart) sampleFetched() {
	c.phase = counting
	for i := range c.pieces {
		if p := &c.pieces[i]; int64(p.final.Len()) < p.Count {
			return
		}
	}
	w := spareWorkers.Get().(*Worker)
	defer spareWorkers.Put(w)
	all := &w.fetched
	all.t, all.v = all.t[:0], all.v[:0]
	for i := range c.pieces {
		all.t, all.v = c.pieces[i].final.AppendTo(all.t, all.v, c.spec.origin())
	}
	w.Part.Reset(nil, all.t, all.v, c.spec.Start, c.spec.Last())
	answer, err := w.Answer(nil, c.spec, []byte{opChart, byte(c.shape)})
	if err == nil {
		r := read(answer)
		c.phase, c.pieces = gathering, c.pieces[:1]
		c.pieces[0].Count, c.pieces[0].final = r.int64(), r.packed()
	}
}
