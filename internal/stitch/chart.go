package stitch

import (
	"math"

	"github.com/shardline/shardline/internal/chart"
	"github.com/shardline/shardline/internal/sample"
)

// phase is the round that a Chart has asked last.
type phase uint8

const (
	starting  phase = iota
	counting        // lttb's buckets depend on the count of every piece
	surveying       // a piece's last picks depend on sums from later pieces
	walking         // its first picks depend on picks from earlier pieces; this takes one round or more
	gathering       // each piece's answer is final: m4, a series of one piece, or one that needs no sampling
)

// Chart is the Job of sampling one series.
type Chart struct {
	spec    *Spec
	pieces  []piece
	phase   phase
	guesses int
	settled int   // the pieces whose true picks are known
	entry   entry // into the first piece that is not settled
	spare   int   // the bytes that may still be spent on guesses
}

type piece struct {
	Piece
	picks Points // the final answer, or its beginning
	more  Points // the rest of it
	*walked
}

// NewChart returns the Job of sampling a series.
func NewChart(spec *Spec, pieces []Piece, how Strategy) *Chart {
	c := &Chart{spec: spec, pieces: make([]piece, len(pieces)), guesses: how.Guesses, spare: how.SpareBytes}
	for i, p := range pieces {
		c.pieces[i].Piece = p
	}
	return c
}

// RawPoints returns the number of points in the series. Until the Job is done it is an upper bound.
func (c *Chart) RawPoints() (n int64) {
	for i := range c.pieces {
		n += c.pieces[i].Count
	}
	return n
}

// Ask implements Job.
func (c *Chart) Ask(r *Round) {
	asked := len(r.Steps)
	if c.phase == walking {
		c.askWalks(r)
	}
	for len(r.Steps) == asked && c.phase < walking {
		switch {
		case c.spec.Method == chart.M4 || len(c.pieces) <= 1:
			c.gather(r, opChart)
		case c.RawPoints() <= int64(c.spec.Points):
			c.gather(r, opRaw)
		case c.phase == starting:
			c.askCounts(r)
		case c.phase == counting:
			c.askSurveys(r)
		default:
			c.lookAhead()
			c.askWalks(r)
		}
	}
}

// Accept implements Job.
func (c *Chart) Accept(piece int, answer []byte) error {
	p, r := &c.pieces[piece], &reader{rest: answer}
	switch c.phase {
	case gathering:
		p.Count = r.int64()
		p.picks = r.points(r.int())
	case counting:
		p.Count = r.int64()
	case surveying:
		var sum sample.Sum
		p.Count, p.touched, p.firstKey, p.lastKey = r.int64(), r.int(), r.int64(), r.int64()
		p.sums = r.rest
		r.sum(&sum)
		r.sum(&sum)
	default:
		c.spare -= len(answer)
		p.acceptWalks(r)
	}
	return r.end()
}

func (c *Chart) gather(r *Round, op byte) {
	c.phase = gathering
	for i := range c.pieces {
		if op == opRaw {
			r.add(i, rawWork(c.pieces[i].Count), appendInts(r.begin(op), 0, math.MaxInt))
		} else {
			r.add(i, c.Work(i), r.begin(op))
		}
	}
}

// Work estimates the work of picking from all of a piece's buckets.
func (c *Chart) Work(piece int) int {
	p := &c.pieces[piece]
	share := 1.0
	if len(c.pieces) > 1 {
		share = float64(uint64(p.Last-p.First)) / float64(uint64(c.pieces[len(c.pieces)-1].Last-c.pieces[0].First))
	}
	// A bucket costs more the more points it has, until the pyramid takes over.
	buckets := min(share*float64(c.spec.Points), float64(p.Count))
	return int(buckets + min(float64(p.Count)/40, 16*buckets))
}

func (c *Chart) askCounts(r *Round) {
	c.phase = counting
	for i := range c.pieces {
		if !c.pieces[i].Exact && c.spec.Method == chart.LTTB { // lttb-time counts as it surveys
			r.add(i, 0, r.begin(opCount))
		}
	}
}

func (c *Chart) askSurveys(r *Round) {
	c.phase = surveying
	all := make([]walked, len(c.pieces))
	offset, total := int64(0), c.RawPoints()
	for i := range c.pieces {
		p := &c.pieces[i]
		p.walked = &all[i]
		p.place = place{first: i == 0, last: i == len(c.pieces)-1}
		if c.spec.Method == chart.LTTB {
			p.place.offset, p.place.total = offset, total
			offset += p.Count
			if i == 0 { // nobody needs its sums, and the counts tell the rest
				if p.touched = 1; p.Count > 1 {
					p.touched, p.lastKey = 3, 1+countGrid(total, c.spec.Points).cell(p.Count-1)
				}
				continue
			}
		}
		r.add(i, 40, p.place.append(r.begin(opSurvey)))
	}
}

// lookAhead works out for each piece, from the last backwards, the sums of the later points that it needs.
func (c *Chart) lookAhead() {
	c.phase = walking
	c.entry = entry{kind: startFirst, sure: true}
	c.spare += guessBytes(c.spec.Points, len(c.pieces))
	// The later pieces begin with the share near of the bucket named key. The bucket after that is far.
	var near, far, rest, next sample.Sum
	key := int64(-1)
	buf := make([]byte, 0, 64*len(c.pieces))
	for i := len(c.pieces) - 1; i >= 0; i-- {
		p := &c.pieces[i]
		if p.open = p.lastKey == key; p.open {
			rest, next = near, far
		} else {
			rest, next = sample.Sum{}, near
		}
		r := reader{rest: p.sums}
		r.sum(&near)
		r.sum(&far)
		switch key = p.firstKey; p.touched {
		case 1:
			near.Merge(&rest)
			far = next
		case 2:
			far.Merge(&rest)
		}
		from := len(buf)
		buf = next.Append(rest.Append(buf))
		p.sums = buf[from:]
	}
}

// Len returns at least the number of points in the chart, once the Job is done.
func (c *Chart) Len() (n int) {
	for i := range c.pieces {
		n += c.pieces[i].picks.Len() + c.pieces[i].more.Len()
	}
	return n
}

// AppendTo appends the chart, once the Job is done.
func (c *Chart) AppendTo(t []int64, v []float64) ([]int64, []float64) {
	start := len(t)
	for i := range c.pieces {
		p := &c.pieces[i]
		picks := p.picks
		if c.spec.Method == chart.M4 && len(t) > start {
			t, v, picks = mergeColumn(timeGrid(c.spec), t, v, start, picks)
		}
		t, v = p.more.AppendTo(picks.AppendTo(t, v))
	}
	return t, v
}

// mergeColumn moves the points of the pixel column that t[start:] ends in from picks to t and v, and
// reduces that column to its first, last, lowest and highest point again.
func mergeColumn(g grid, t []int64, v []float64, start int, picks Points) ([]int64, []float64, Points) {
	column, first, shared := g.cell(t[len(t)-1]), len(t)-1, 0
	for first > start && g.cell(t[first-1]) == column {
		first--
	}
	for shared < picks.Len() && g.cell(picks.time(shared)) == column {
		shared++
	}
	t, v = picks.slice(0, shared).AppendTo(t, v)
	low, high, kept := first, first, first
	for i := first; i < len(t); i++ {
		if v[i] < v[low] {
			low = i
		} else if v[i] > v[high] {
			high = i
		}
	}
	for i := first; i < len(t); i++ {
		if i == first || i == low || i == high || i == len(t)-1 {
			t[kept], v[kept] = t[i], v[i]
			kept++
		}
	}
	return t[:kept], v[:kept], picks.slice(shared, picks.Len())
}
