package stitch

import (
	"slices"

	"github.com/shardline/shardline/internal/format/compact"
	"github.com/shardline/shardline/internal/sampling/sample"
)

// A piece needs others only at its two ends. Its last two picks depend on later pieces' sums, and its first few on
// the true entry. So where buckets are small, it answers the survey with a sketch: its walk from a guess, short of the
// last two buckets, and the raw points of both ends. The gateway does the rest of the walk, and the walk from the true
// entry, by itself. One round then does for three, unless the two walks fail to meet within those points.

const (
	// leading is how many of a piece's first buckets are sent. The walks of 98 seams in 100 meet within them.
	leading = 10
	// fewestLeading is how many it takes to make the first pick, and not at the end of a Part.
	fewestLeading = 3
	// MarginBytes is what a point of a margin may take. Most sensors' take half as much.
	MarginBytes = 5
	// marginFraming is what the margins take beyond that, out of a slice's share of Spec.Bytes.
	marginFraming = 96
)

// MarginPoints returns about how many raw points each piece of a series sends with its sketch.
func (s *Spec) MarginPoints(rawPoints int64) int64 {
	return (leading + 2) * (rawPoints/int64(s.Points) + 2)
}

// margin is the raw points of some whole buckets.
type margin struct {
	points compact.Points
	edges  []int
}

// sketch is what a piece has sent beyond its survey.
type sketch struct {
	tail, head margin
	picks      compact.Points
}

// sketch reads a question of Chart.askSurveys. It answers with the survey, and then with a sketch unless the piece has too
// few buckets or its ends more points than the question allows.
func (w *Worker) sketch(dst []byte, at place, most int) ([]byte, error) {
	b, err := w.buckets(at, sample.Walk)
	if err != nil {
		return dst, err
	}
	dst = w.appendSurvey(dst, &b, at, false)
	w.findEdges(&b)
	n := len(w.edges) - 1
	if n < fewestLeading {
		return dst, nil
	}
	if w.Part.Rank(w.edges[n-2:]); w.edges[n]-w.edges[n-2] > most {
		return dst, nil
	}
	surveyed, limit := len(dst), len(dst)+MarginBytes*most+marginFraming
	dst = w.appendMargin(dst, w.edges[n-2:])
	if len(dst) > limit {
		return dst[:surveyed], nil
	}
	for tail, lead := len(dst), min(leading, n-1); ; lead = lead * 2 / 3 {
		if at.first || lead < fewestLeading {
			lead = 0
		}
		if w.Part.Rank(w.edges[:lead+1]); w.edges[lead] <= most {
			if dst = w.appendMargin(dst[:tail], w.edges[:lead+1]); len(dst) <= limit || lead == 0 {
				break
			}
		}
	}
	w.pickFirst(read([]byte{firstGuess(at)}))
	w.pickUpTo(n - 2)
	w.setColumns()
	return compact.AppendPoints(dst, w.spec.origin(), w.times, w.values), nil
}

func firstGuess(at place) byte {
	if at.first {
		return startFirst
	}
	return startHigh
}

// appendMargin appends the number of buckets, the size of each, and their points. The edges must be ranks.
func (w *Worker) appendMargin(dst []byte, edges []int) []byte {
	n := len(edges) - 1
	dst = appendInts(dst, n)
	for i := range n {
		dst = appendInts(dst, edges[i+1]-edges[i])
	}
	w.times, w.values = w.Part.AppendPoints(w.times[:0], w.values[:0], edges[0], edges[n])
	return compact.AppendPoints(dst, w.spec.origin(), w.times, w.values)
}

func (r *reader) margin() (m margin) {
	n := min(r.int(), len(r.Rest))
	m.edges = make([]int, n+1)
	for i := range n {
		if m.edges[i+1] = m.edges[i] + r.int(); m.edges[i+1] <= m.edges[i] {
			r.Fail()
		}
	}
	if m.points = r.packed(); r.Bad || m.points.Len() != m.edges[n] {
		r.Fail()
	}
	return m
}

func (r *reader) sketch(touched int) *sketch {
	s := &sketch{r.margin(), r.margin(), r.packed()}
	if lead := len(s.head.edges) - 1; r.Bad || touched < fewestLeading || s.picks.Len() == 0 || len(s.tail.edges) != 3 ||
		lead > 0 && lead < fewestLeading || lead > s.picks.Len()+1 {
		r.Fail()
	}
	return s
}

// joinSketches makes a whole walk of each sketch, and walks into it from the one before. It follows lookAhead.
func (c *Chart) joinSketches() {
	if c.margins == 0 {
		return
	}
	w := spareWorkers.Get().(*Worker)
	defer spareWorkers.Put(w)
	var before *walked
	for i := range c.pieces {
		p := c.pieces[i].walked
		w.spec, w.walk.doubt = c.spec, false
		if p.sketch == nil || !w.load(p.sketch.tail) {
			before = nil
			continue
		}
		w.finishSketch(p)
		if before != nil && w.load(p.sketch.head) {
			w.enterSketch(p, before.exitOf(&before.walks[0], false))
		}
		c.spare -= len(p.sketch.picks)
		if before, p.sketch, p.doubt = p, nil, w.walk.doubt; p.doubt {
			before, p.walks = nil, nil
		}
	}
}

// load makes a margin the Worker's piece, unless it is empty or damaged.
func (w *Worker) load(m margin) bool {
	all := &w.fetched
	all.t, all.v = m.points.AppendTo(all.t[:0], all.v[:0], w.spec.origin())
	w.edges, w.picks = append(w.edges[:0], m.edges...), w.picks[:0]
	return w.loadFetched()
}

func (w *Worker) loadFetched() bool {
	all := &w.fetched
	if all.len() == 0 || !slices.IsSorted(all.t) {
		return false
	}
	w.Part.Reset(nil, all.t, all.v, w.spec.Start, w.spec.Last())
	return w.Part.Len() == all.len()
}

// finishSketch gives a piece its first walk: the sketch's, with the last two picks. Its tail must be loaded.
func (w *Worker) finishSketch(p *walked) {
	var picks columns
	picks.t, picks.v = emptyColumns(p.sketch.picks.Len() + 2)
	picks.t, picks.v = p.sketch.picks.AppendTo(picks.t, picks.v, w.spec.origin())
	sums := read(p.sums)
	sums.sum(&w.walk.rest)
	sums.sum(&w.walk.next)
	w.extend(picks.at(picks.len()-1), 1)
	w.pickUpTo(2)
	p.walks = append(p.walks, walk{kind: firstGuess(p.place), met: -1, picks: picks.with(w.picks)})
}

// enterSketch adds the walk from an entry, if it meets the piece's first walk within its head, which must be loaded.
func (w *Worker) enterSketch(p *walked, e entry) {
	w.walk.rest = sample.Rounded{}
	w.pickFirst(read(e.append(nil)))
	for k := range len(w.edges) - 2 { // the last bucket is only looked ahead to
		w.pickUpTo(k + 1)
		if w.picks[k].T == p.walks[0].picks.t[k] {
			var picks columns
			picks.t, picks.v = emptyColumns(k + 1)
			p.walks = append(p.walks, walk{kind: e.kind, anchor: e.anchor.T, picks: picks.with(w.picks)})
			return
		}
	}
}
