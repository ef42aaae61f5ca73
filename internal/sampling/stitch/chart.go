package stitch

import (
	"slices"

	"github.com/shardline/shardline/internal/format/compact"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/sample"
)

// phase is the round that a Chart has asked last.
type phase uint8

const (
	starting  phase = iota
	fetching        // the few raw points of an end of a Refresh
	counting        // lttb's buckets depend on the count of every piece
	surveying       // a piece's last picks depend on sums from later pieces
	refining        // where shortened sums have left a pick in doubt, they are fetched in full
	walking         // its first picks depend on picks from earlier pieces; this takes one round or more
	gathering       // each piece's answer is final: m4, a series of one piece, or one that needs no sampling
)

// shape is what a Chart makes of its pieces. All but the first are for the ends of a Refresh.
type shape uint8

const (
	whole   shape = iota
	sampled       // however few points there are
	resumed       // see Strategy, and the first point is the pick of its cell
	allRaw        // unless there are more than Spec.Points
)

// Chart is the Job of sampling one series.
type Chart struct {
	spec    *Spec
	pieces  []piece // without those that were counted and found empty
	phase   phase
	shape   shape
	way     Way
	zigzag  bool  // so one guess is not enough
	inFull  bool  // shortened sums left a pick in doubt, so some were fetched in full
	hulls   bool  // see Strategy
	margins int   // likewise
	step    int   // the bytes that each takes beyond its question and its answer
	settled int   // the pieces whose true picks are known
	entry   entry // into the first piece that is not settled
	spare   int   // the bytes that may still be spent on guesses
	arena   pickArena

	sketchedBucket int // Strategy.ShortSketches
	tailBytes      int // the most that a tail may take; zero unless the pieces send short sketches
	fetched        int // how many points the last piece may send, until it is asked for them
}

type piece struct {
	Piece
	number int // among the pieces given
	final  compact.Points
	atHand bool // final is all its points: see answerAtHand
	*walked
}

// NewChart returns the Job of sampling a series.
func NewChart(spec *Spec, pieces []Piece, how Strategy) *Chart {
	c := new(Chart)
	c.init(spec, pieces, how, whole)
	return c
}

func (c *Chart) init(spec *Spec, pieces []Piece, how Strategy, as shape) {
	*c = Chart{spec: spec, pieces: slices.Grow(c.pieces[:0], len(pieces)), shape: as, way: how.Way, spare: how.SpareBytes, margins: how.Margins}
	c.step, c.hulls, c.sketchedBucket = stepBytes+how.StepBytes, how.Hulls && how.Margins == 0, how.ShortSketches
	c.arena = pickArena{memory: how.Memory, points: spec.Points + sparePicks*len(pieces)}
	for i, p := range pieces {
		if p.Count > 0 {
			c.pieces = append(c.pieces, piece{Piece: p, number: i})
		}
	}
}

// Err returns why a Job that is done has no result. A Chart always has one.
func (*Chart) Err() error { return nil }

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
	for c.ask(r); c.answerAtHand(r, asked) && len(r.Steps) == asked; {
		c.ask(r)
	}
	for i := asked; i < len(r.Steps); i++ {
		r.Steps[i].Piece = c.pieces[r.Steps[i].Piece].number
	}
}

// ask names the steps' pieces by their places in c.pieces.
func (c *Chart) ask(r *Round) {
	asked := len(r.Steps)
	if c.phase == fetching {
		c.sampleFetched()
	}
	if c.phase == walking && !c.inDoubt() {
		c.askWalks(r)
	}
	for len(r.Steps) == asked && (c.phase < walking || c.inDoubt()) {
		if c.phase == counting {
			c.pieces = slices.DeleteFunc(c.pieces, func(p piece) bool { return p.Count == 0 })
		}
		switch {
		case c.phase == walking:
			c.askSumsInFull(r)
		case c.phase == refining:
			c.lookAhead()
			c.askWalks(r)
		case c.shape == allRaw:
			c.gather(r, opRaw)
		case c.spec.Method == chart.M4 || len(c.pieces) <= 1:
			c.gather(r, opChart)
		case c.shape == whole && c.RawPoints() <= int64(c.spec.Points):
			c.gather(r, opRaw)
		case c.phase == starting && c.probablyFew():
			c.gather(r, opRaw)
			c.phase = fetching
		case c.phase == starting:
			c.chooseShortSketches()
			c.askCounts(r)
		case c.phase == counting:
			c.askSurveys(r)
		case c.tailBytes > 0 && slices.ContainsFunc(c.pieces, func(p piece) bool { return p.shares == nil }):
			c.askShortSketches(r)
		default:
			c.entry = entry{kind: startFirst, sure: true}
			c.lookAhead()
			c.joinSketches()
			c.joinTails()
			c.askWalks(r)
		}
	}
}

// placeOf returns where the piece of a number is in c.pieces.
func (c *Chart) placeOf(number int) int {
	at := min(number, len(c.pieces)-1)
	for c.pieces[at].number > number {
		at--
	}
	return at
}

func (c *Chart) inDoubt() bool {
	return c.phase == walking && slices.ContainsFunc(c.pieces, func(p piece) bool { return p.doubt })
}

// Accept implements Job.
func (c *Chart) Accept(number int, answer []byte) error {
	p, r := &c.pieces[c.placeOf(number)], read(answer)
	if p.walked != nil && p.asked != 0 {
		p.Count, p.Excess = r.int64(), 0
		c.acceptShort(p, r)
		return r.end()
	}
	switch c.phase {
	case fetching, gathering:
		p.Count, p.Excess, p.final = r.int64(), 0, r.packed()
	case counting:
		p.Count, p.Excess = r.int64(), 0
	case refining:
		var sum sample.Rounded
		_, _, _, _ = r.int64(), r.int(), r.int64(), r.int64() // as in the first survey
		p.shares = r.Rest
		for range 2 {
			if r.sum(&sum); !sum.Exact() {
				r.Fail()
			}
		}
	case surveying:
		p.Count, p.Excess = r.int64(), 0
		switch second := p.acceptSurvey(r); {
		case len(r.Rest) == 0:
		case c.hulls:
			c.spare -= len(r.Rest)
			p.hulls = r.hulls(p.walked, second)
		default:
			p.sketch = r.sketch(p.touched)
		}
	default:
		c.spare -= len(answer)
		p.acceptWalks(c.spec, &c.arena, r)
		c.zigzag = c.zigzag || p.zigzags()
	}
	return r.end()
}

// acceptSurvey reads one after the piece's count, and returns the second sum.
func (p *walked) acceptSurvey(r *reader) (second []byte) {
	var sum sample.Rounded
	p.touched, p.firstKey, p.lastKey = r.int(), r.int64(), r.int64()
	p.shares = r.Rest
	r.sum(&sum)
	return r.sum(&sum)
}

func (c *Chart) gather(r *Round, op byte) {
	c.phase = gathering
	for i := range c.pieces {
		if op == opRaw {
			most := c.rawShare(&c.pieces[i].Piece)
			likely := min(c.pieces[i].Count-c.pieces[i].Excess, most)
			r.add(i, rawWork(likely), int(likely), appendInts(r.begin(op), 0, most))
		} else {
			r.add(i, c.Work(i), c.points(i), append(r.begin(op), byte(c.shape)))
		}
	}
}

// buckets estimates how many buckets a piece touches.
func (c *Chart) buckets(piece int) float64 {
	p, share := &c.pieces[piece], 1.0
	switch {
	case c.shape != whole:
		share = float64(uint64(p.Last-p.First)) / float64(uint64(c.spec.End-c.spec.Start))
	case p.walked != nil && p.place.total > 0:
		share = float64(p.Count) / float64(p.place.total)
	case len(c.pieces) > 1:
		share = float64(uint64(p.Last-p.First)) / float64(uint64(c.pieces[len(c.pieces)-1].Last-c.pieces[0].First))
	}
	return min(share*float64(c.spec.Points), float64(p.Count))
}

// points estimates how many points are picked from a piece.
func (c *Chart) points(piece int) int {
	if c.spec.Method == chart.M4 {
		return int(min(4*c.buckets(piece), float64(c.pieces[piece].Count)))
	}
	return int(c.buckets(piece))
}

// Work estimates the work of picking from all of a piece's buckets.
func (c *Chart) Work(piece int) int {
	return int(WalkWork(c.buckets(piece), float64(c.pieces[piece].Count-c.pieces[piece].Excess)))
}

// WalkWork estimates a walk over so many buckets and raw points, in the unit of Step.Work. A bucket costs more the
// more points it has, until the pyramid takes over.
func WalkWork(buckets, rawPoints float64) float64 { return buckets + min(rawPoints/40, 16*buckets) }

// needsCount reports whether a piece must be counted first. lttb-time counts as it surveys, but an empty piece cannot be surveyed.
func (c *Chart) needsCount(p piece) bool { return p.Holes || !p.Exact && c.spec.Method == chart.LTTB }

func (c *Chart) askCounts(r *Round) {
	c.phase = counting
	asked := len(r.Steps)
	for i, p := range c.pieces {
		switch {
		case i == 0 && c.askFirstSketch(r):
		case i == len(c.pieces)-1 && (len(r.Steps) > asked || c.needsCount(p)) && c.askLastPoints(r):
		case c.needsCount(p):
			r.add(i, 0, 0, r.begin(opCount))
		}
	}
}

// addWalked is for a series whose pieces will depend on each other.
func (c *Chart) addWalked() {
	if c.pieces[0].walked != nil {
		return
	}
	all := make([]walked, len(c.pieces))
	for i := range all {
		c.pieces[i].walked = &all[i]
	}
}

func (c *Chart) askSurveys(r *Round) {
	c.phase, c.spare = surveying, c.spare+guessBytes(c.spec.Points, len(c.pieces))
	c.addWalked()
	offset, total := int64(0), c.RawPoints()
	for i := range c.pieces {
		p := &c.pieces[i]
		p.place = place{first: i == 0, last: i == len(c.pieces)-1, shape: c.shape}
		if c.spec.Method == chart.LTTB {
			p.place.offset, p.place.total = offset, total
			offset += p.Count
		}
	}
	if c.tailBytes > 0 {
		return // see askShortSketches
	}
	share := 0.0
	if c.hulls {
		share = c.hullShare(c.spare)
	}
	for i := range c.pieces {
		p := &c.pieces[i]
		switch {
		case c.margins > 0:
			r.add(i, c.Work(i)+rawWork(int64(c.margins)), c.points(i)+c.margins/4, appendInts(p.place.append(r.begin(opSketch)), c.margins))
		case share > 0 && c.likelyHullBytes(i) > 0:
			likely := c.likelyHullBytes(i)
			r.add(i, 40+2*rawWork(p.Count-p.Excess), likely/PointBytes, appendInts(p.place.append(r.begin(opHulls)), int(share*float64(likely))))
		case i == 0 && c.spec.Method == chart.LTTB: // nobody needs its sums, and the counts tell the rest
			p.touched = 1
			if p.Count > 1 {
				p.touched, p.lastKey = 3, 1+countGrid(total, c.spec.Points).cell(p.Count-1)
			}
		default:
			r.add(i, 40, 0, appendFlag(p.place.append(r.begin(opSurvey)), false))
		}
	}
}

// askSumsInFull surveys again the pieces that have a share in the last bucket of one in doubt, or in the bucket after that.
func (c *Chart) askSumsInFull(r *Round) {
	c.phase, c.inFull = refining, true
	wanted := 0 // buckets, from the last of the piece before
	for i := 1; i < len(c.pieces); i++ {
		before, p := &c.pieces[i-1], &c.pieces[i]
		if wanted -= before.touched - 1; before.doubt {
			wanted = 2
		}
		if !before.open {
			wanted--
		}
		if wanted > 0 && !p.sharesInFull {
			p.sharesInFull = true
			r.add(i, 40, 0, appendFlag(p.place.append(r.begin(opSurvey)), true))
		}
	}
}

// lookAhead works out for each piece, from the last backwards, the sums of the later points that it needs. After refining,
// it gives them in full to the pieces in doubt, and leaves the others as they are.
func (c *Chart) lookAhead() {
	refined := c.phase == refining
	c.phase = walking
	// The later pieces begin with the share near of the bucket named key. The bucket after that is far.
	var near, far, rest, next sample.Rounded
	key := int64(-1)
	var buf []byte
	if !refined {
		buf = make([]byte, 0, 64*len(c.pieces))
	}
	for i := len(c.pieces) - 1; i >= 0; i-- {
		p := &c.pieces[i]
		p.open = p.lastKey == key
		if p.open {
			rest, next = near, far
		} else {
			rest, next = sample.Rounded{}, near
		}
		r := read(p.shares)
		r.sum(&near)
		r.sum(&far)
		key = p.firstKey
		switch p.touched {
		case 1:
			near.Merge(&rest)
			far = next
		case 2:
			far.Merge(&rest)
		}
		if !refined {
			rest.Shorten()
			next.Shorten()
			from := len(buf)
			buf = next.Append(rest.Append(buf))
			p.sums = buf[from:]
		} else if p.doubt {
			p.sums, p.sumsInFull, p.doubt = next.Append(rest.Append(nil)), true, false
			c.spare += guessBytes(c.points(i), 1) + len(p.sums)
		}
	}
}

// Len returns at least the number of points that Result appends.
func (c *Chart) Len() (n int) {
	for i := range c.pieces {
		if p := &c.pieces[i]; c.phase == gathering {
			n += p.final.Len()
		} else {
			n += p.picks.len() + p.more.len()
		}
	}
	return n
}

// Packed returns the chart as a worker encoded it, once the Job is done, or nil if no one worker had all of it.
func (c *Chart) Packed() compact.Points {
	if len(c.pieces) != 1 || c.phase != gathering {
		return nil
	}
	return c.pieces[0].final
}

// Result appends the chart to t and v, which must be empty, once the Job is done.
func (c *Chart) Result(t []int64, v []float64) ([]int64, []float64) {
	for i := range c.pieces {
		p, from := &c.pieces[i], len(t)
		if c.phase != gathering {
			t, v = append(append(t, p.picks.t...), p.more.t...), append(append(v, p.picks.v...), p.more.v...)
			continue
		}
		t, v = p.final.AppendTo(t, v, c.spec.origin())
		if c.spec.Method == chart.M4 && from > 0 {
			t, v = mergeColumn(timeGrid(c.spec), t, v, from)
		}
	}
	return t, v
}

// mergeColumn reduces the pixel column in which two pieces meet, the second from point seam on, to its first,
// last, lowest and highest point again.
func mergeColumn(g grid, t []int64, v []float64, seam int) ([]int64, []float64) {
	column, first, end := g.cell(t[seam-1]), seam-1, seam
	for first > 0 && g.cell(t[first-1]) == column {
		first--
	}
	for end < len(t) && g.cell(t[end]) == column {
		end++
	}
	low, high, kept := first, first, first
	for i := first; i < end; i++ {
		if v[i] < v[low] {
			low = i
		} else if v[i] > v[high] {
			high = i
		}
	}
	for i := first; i < end; i++ {
		if i == first || i == low || i == high || i == end-1 {
			t[kept], v[kept] = t[i], v[i]
			kept++
		}
	}
	return slices.Delete(t, kept, end), slices.Delete(v, kept, end)
}
