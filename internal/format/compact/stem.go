package compact

import (
	"slices"
	"sort"
)

// Stem is the start of a line. A line that goes on from it has the same bytes as if it had been written at once.
type Stem struct {
	// Open is its last block or part, which later points may belong to.
	Open Points

	closed []byte
	progress
}

// Bytes returns the memory that it refers to.
func (s *Stem) Bytes() int { return cap(s.closed) }

// Suspend adds at least one more point, and returns a copy of the line so far. Its open points begin at t[open].
func (w *Parts) Suspend(t []int64, v []float64) (_ Stem, open int) {
	open = (len(t) - 1) / blockLen * blockLen
	if w.cuts != 0 {
		open = sort.Search(len(t), func(i int) bool { return w.cuts.Together(t[i], t[len(t)-1]) })
	}
	w.Add(t[:open], v[:open])
	from, to := w.head+partsHead, len(w.dst)
	w.dst = AppendPoints(w.dst, w.origin, t[open:], v[open:])
	all := slices.Clone(w.dst[from:])
	w.dst = w.dst[:to]
	return Stem{Open: all[to-from:], closed: all[:to-from], progress: w.progress}, open
}

// Resume adds to an empty line all of a Stem but its open points, which must be added next. Both have the same origin.
func (w *Parts) Resume(s *Stem) { w.dst, w.progress = append(w.dst, s.closed...), s.progress }
