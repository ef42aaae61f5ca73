package stitch

import (
	"slices"

	"github.com/shardline/shardline/internal/format/compact"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/sample"
)

// A short sketch saves the survey's round however long the buckets are. It is the survey, the walk short of the last two
// buckets, and the tail, from which the gateway makes those two picks once it has the later sums. The walk starts from a guess.
//
// In a relay it needs none. The question has the tail of the piece before, and the piece has the sums for that itself. And if
// the range cuts only the first piece, that can count itself. So a series of two pieces takes two rounds, and not four.
//
// A last piece of few points, as a head is, sends them all in the first round. The gateway answers its questions from then on.

const (
	// Each piece but the last reads all points of two buckets for its tail. These keep that a small part of a chart's work.
	mostSketchedPieces, longestSketchedBucket = 8, mostTailPoints / 4
	// leastTailBytes is enough for a noisy signal's.
	leastTailBytes = 384
	// mostFetched bounds the points of a piece that sends them all.
	mostFetched = 1024
)

// shortSketch is what a piece has sent beyond its survey.
type shortSketch struct {
	kind   uint8 // of its start
	anchor int64
	picks  columns
	tail   []byte // empty in the series' last piece, which has all its picks
}

// TailBytes returns what a series should have beyond GuessBytes, for tails that are smooth.
func (s *Spec) TailBytes(rawPoints int64, pieces int) int64 {
	const seams = 4
	if !s.isStitched(rawPoints, pieces) {
		return 0
	}
	return seams * 3 * min(rawPoints/int64(s.Points), longestSketchedBucket) / 2
}

func (p *Piece) likely() int64 { return p.Count - p.Excess }

// chooseShortSketches sets c.tailBytes, and the Way, if the pieces are to send short sketches.
func (c *Chart) chooseShortSketches() {
	n, last := len(c.pieces), &c.pieces[len(c.pieces)-1]
	if c.sketchedBucket == 0 || n > mostSketchedPieces {
		return
	}
	var points int64
	for i := range c.pieces {
		points += c.pieces[i].likely()
	}
	if points <= int64(c.spec.Points) || points/int64(c.spec.Points) > int64(min(c.sketchedBucket, longestSketchedBucket)) {
		return
	}
	all := c.spare + guessBytes(c.spec.Points, n)
	room, walkers, fetched := all-2*PointBytes*c.spec.Points, n, 0
	if last.likely() <= mostFetched && int(last.likely())*PointBytes <= all/4 {
		fetched, walkers = int(min(last.Count, int64(all/4/PointBytes))), n-1
		room -= int(last.likely()) * MarginBytes
	}
	// Whole sketches and hulls take one round after any count, and guesses two.
	counts, relay := 0, walkers
	if slices.ContainsFunc(c.pieces, c.needsCount) {
		if counts = 1; !c.firstCountsAlone() {
			relay++
		}
	}
	way := max(c.way, OneGuess)
	switch whole := c.margins > 0 || c.hulls && c.hullShare(all) > 0; {
	case relay == 1 || !whole && (relay == 2 || c.way == Relay && relay <= counts+2):
		way, room = Relay, room/2 // its tails travel twice
	case whole:
		return
	}
	if room/(n-1) >= leastTailBytes {
		c.way, c.tailBytes, c.fetched, c.margins, c.hulls = way, room/(n-1), fetched, 0, false
		c.addWalked()
	}
}

// firstCountsAlone reports whether the first piece knows the series' count once it has its own.
func (c *Chart) firstCountsAlone() bool {
	return c.spec.Method == chart.LTTB && !slices.ContainsFunc(c.pieces[1:], c.needsCount)
}

// askFirstSketch has the first piece count and sketch itself, if that can begin a relay.
func (c *Chart) askFirstSketch(r *Round) bool {
	if c.tailBytes == 0 || c.way != Relay || !c.firstCountsAlone() {
		return false
	}
	first := &c.pieces[0]
	first.asked = opFirstSketch
	r.add(0, c.sketchWork(0), c.points(0), appendInts(r.begin(opFirstSketch), c.RawPoints()-first.Count, int64(c.tailBytes)))
	return true
}

func (c *Chart) sketchWork(piece int) int {
	return c.Work(piece) + 2*rawWork(c.pieces[piece].likely()/int64(1+c.buckets(piece)))
}

// askLastPoints asks the last piece for its points, if they are few and it has not been asked yet.
func (c *Chart) askLastPoints(r *Round) bool {
	last := len(c.pieces) - 1
	if c.fetched == 0 {
		return false
	}
	p := &c.pieces[last]
	r.add(last, rawWork(p.likely()), int(p.likely()), appendInts(r.begin(opRaw), 0, c.fetched))
	p.asked, c.fetched = opRaw, 0
	return true
}

// askShortSketches asks the pieces that have not been surveyed, but for those that wait for a tail.
func (c *Chart) askShortSketches(r *Round) {
	waits := false
	for i := range c.pieces {
		p := &c.pieces[i]
		if p.shares != nil || p.place.last && c.askLastPoints(r) {
			continue
		}
		if p.atHand || c.buckets(i) < fewestLeading-1 {
			p.asked = opSurvey
			r.add(i, 40, 0, appendFlag(p.place.append(r.begin(opSurvey)), false))
			continue
		}
		if waits {
			continue
		}
		question := appendInts(p.place.append(r.begin(opShortSketch)), c.tailBytes)
		if before := c.pieces[max(0, i-1)].walked; c.way == Relay && before.short != nil {
			s := before.short
			question = append(appendPoints(appendInts(question, before.lastKey), s.picks.at(s.picks.len()-1)), s.tail...)
			c.spare -= len(s.tail)
		}
		p.asked, waits = opShortSketch, c.way == Relay
		r.add(i, c.sketchWork(i), c.points(i), question)
	}
}

// acceptShort takes the answer to a question of this file, after its count.
func (c *Chart) acceptShort(p *piece, r *reader) {
	asked := p.asked
	if p.asked = 0; asked == opRaw {
		p.final = r.packed()
		p.atHand, c.spare = int64(p.final.Len()) == p.Count, c.spare-len(p.final)
		return
	}
	if asked == opFirstSketch && len(r.Rest) == 0 {
		return
	}
	if p.acceptSurvey(r); len(r.Rest) == 0 {
		return
	}
	c.spare -= len(r.Rest)
	s := &shortSketch{kind: byte(r.UpTo(startHigh)), anchor: r.time()}
	picks := r.packed()
	s.picks.t, s.picks.v = c.arena.take(picks.Len() + 2)
	s.picks.t, s.picks.v = picks.AppendTo(s.picks.t, s.picks.v, c.spec.origin())
	s.tail, p.short = r.Take(len(r.Rest)), s
	whole := len(s.tail) == 0
	if p.touched < fewestLeading || s.picks.len() == 0 || whole != (p.lastKey == lastKey) || whole && s.picks.len() < fewestLeading {
		r.Fail()
	}
}

// joinTails makes a whole walk of each short sketch. It follows lookAhead.
func (c *Chart) joinTails() {
	if c.tailBytes == 0 {
		return
	}
	w := spareWorkers.Get().(*Worker)
	defer spareWorkers.Put(w)
	w.spec = c.spec
	for i := range c.pieces {
		p := c.pieces[i].walked
		s := p.short
		if p.short = nil; s == nil {
			continue
		}
		if len(s.tail) > 0 {
			sums := read(p.sums)
			sums.sum(&w.walk.rest)
			sums.sum(&w.walk.next)
			if ok, sure := w.walkTail(s.tail, s.picks.at(s.picks.len()-1), &w.walk.rest, &w.walk.next); !ok || !sure {
				p.doubt = ok // the piece will be asked, as any other
				continue
			}
			s.picks = s.picks.with(w.picks)
		}
		p.walks = append(p.walks, walk{kind: s.kind, met: -1, anchor: s.anchor, picks: s.picks})
	}
}

// answerAtHand answers the last of the steps from one on, and takes it out, if its piece has sent its points.
func (c *Chart) answerAtHand(r *Round, from int) bool {
	last := len(r.Steps) - 1
	if last < from || !c.pieces[r.Steps[last].Piece].atHand {
		return false
	}
	p, w := &c.pieces[r.Steps[last].Piece], spareWorkers.Get().(*Worker)
	defer spareWorkers.Put(w)
	w.spec = c.spec
	if p.atHand = w.load(margin{points: p.final}); p.atHand { // or else the piece is asked, as any other
		spare := c.spare
		answer, err := w.Answer(nil, c.spec, r.Steps[last].Question)
		p.atHand = err == nil && c.Accept(p.number, answer) == nil
		c.spare = spare
	}
	if p.atHand {
		r.Steps[last] = Step{}
		r.Steps = r.Steps[:last]
	}
	return p.atHand
}

// firstSketch reads a question of Chart.askFirstSketch. It answers with the piece's count, which begins a short sketch if the
// series is to be sampled.
func (w *Worker) firstSketch(dst []byte, r *reader) ([]byte, error) {
	n, after := int64(w.Part.Len()), r.int64()
	if n == 0 || n+after <= int64(w.spec.Points) {
		r.int()
		return appendInts(dst, n), nil
	}
	return w.shortSketch(dst, place{first: true, total: n + after}, r)
}

// shortSketch reads the rest of a question of Chart.askShortSketches. It answers with the survey, and then with the walk's
// start, its picks and the tail, unless the piece has too few buckets or its tail takes more bytes than the question allows.
func (w *Worker) shortSketch(dst []byte, at place, r *reader) ([]byte, error) {
	mostBytes := r.int()
	before := r.Take(len(r.Rest))
	b, err := w.buckets(at, sample.Walk)
	if err != nil {
		return dst, err
	}
	from := len(dst)
	dst = w.appendSurvey(dst, &b, at, false)
	w.findEdges(&b)
	n := len(w.edges) - 1
	if n < fewestLeading {
		return dst, nil
	}
	picked := n
	if w.tail = w.tail[:0]; !at.last {
		picked = n - 2
		if w.Part.Rank(w.edges[picked:]); w.edges[n]-w.edges[picked] > mostTailPoints || w.Part.Err() != nil {
			return dst, nil
		}
		w.Part.ReadPointsAhead(w.edges[picked], w.edges[n])
		if w.tail = w.appendTail(w.tail, [3]int(w.edges[picked:])); len(w.tail) > mostBytes {
			return dst, nil
		}
	}
	start := entry{kind: firstGuess(at)}
	if len(before) > 0 && !at.first {
		start = w.entryAfter(read(before), dst[from:])
	}
	w.walk.rest, w.walk.next = sample.Rounded{}, sample.Rounded{}
	var buffer [1 + 2*PointBytes]byte
	w.pickFirst(read(start.append(buffer[:0])))
	w.pickUpTo(picked)
	w.setColumns()
	dst = appendTime(append(dst, start.kind), start.anchor.T)
	return append(compact.AppendPoints(dst, w.spec.origin(), w.times, w.values), w.tail...), nil
}

// entryAfter reads the last key, the last pick and the tail of the piece before. It returns the entry that they give with this
// piece's survey, of over two buckets, or else a guess.
func (w *Worker) entryAfter(r *reader, survey []byte) entry {
	key, anchor, own := r.int64(), r.point(), read(survey)
	other := spareWorkers.Get().(*Worker)
	defer spareWorkers.Put(other)
	s := &other.walk
	_, _ = own.int64(), own.int()
	open, _ := own.int64() == key, own.int64()
	if s.rest = (sample.Rounded{}); open {
		own.sum(&s.rest)
	}
	own.sum(&s.next)
	other.spec = w.spec
	if ok, sure := other.walkTail(r.Rest, anchor, &s.rest, &s.next); !ok || !sure {
		return entry{kind: startHigh}
	}
	if open {
		return entry{kind: startRival, anchor: other.picks[0], rival: other.picks[1]}
	}
	return entry{kind: startAnchor, anchor: other.picks[1]}
}
