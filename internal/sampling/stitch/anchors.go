package stitch

import (
	"slices"

	"github.com/shardline/shardline/internal/sampling/sample"
)

// Each LTTB pick depends on the one before it, so a piece is a function from an entry (an anchor) to
// picks and an exit, which is the next piece's entry. The gateway learns that function one entry at a
// time, and follows it from the series' first point. Only picks reached that way are used, so guesses
// can waste work but never change a chart.
//
// With no guesses this is a relay, of one piece a round. With guesses all pieces walk at once, and then
// again from their predecessors' exits, each until it meets an earlier walk. Every walk is kept, because
// on a zig-zag signal the walks through the peaks and through the troughs never meet, and only the
// chain from the first point can tell which is right.
//
// No pick is kept or passed on that shortened sums have left in doubt. Its piece waits for its sums in full.

const (
	maxEntries = 3 // followed into one piece in one round
	maxKnown   = 2 // earlier walks that a question names
)

// entry is what a piece must know of the picks before it.
type entry struct {
	kind    uint8
	sure    bool // it follows from the series' first point
	partial bool // an earlier piece has yet to give its candidate for rival
	anchor  sample.Point
	rival   sample.Point // a function of anchor, unless partial
}

// walk is a piece's picks from one start: its own, and then those of the walk that it met.
type walk struct {
	kind   uint8
	met    int32 // an index in walked.walks, or -1
	anchor int64
	picks  columns
}

// walked is what the gateway knows of a piece whose picks depend on other pieces.
type walked struct {
	place                    place
	touched                  int // how many buckets; 3 for more
	firstKey, lastKey        int64
	open                     bool // the last bucket goes on in the next piece
	doubt                    bool // the sums were too rough to decide one of its picks
	sharesInFull, sumsInFull bool
	shares                   []byte       // of the sums of its first two buckets, from the survey
	sums                     []byte       // that its walks look ahead to
	sketch                   *sketch      // from the survey too, until joinSketches
	short                    *shortSketch // likewise, until joinTails
	asked                    byte         // the open question, if acceptShort is to take its answer
	hulls                    *hulls       // from the survey too; if not nil, the piece is asked nothing more
	walks                    []walk       // those without picks have been asked for
	picks, more              columns      // the true picks, in two parts, once it is settled
}

// askWalks follows the known walks as far as they lead, and asks for those that are missing.
func (c *Chart) askWalks(r *Round) {
	promised := 0 // about the most that this round's answers will take
	var buffers [2][maxEntries]entry
	entries, guessing := append(buffers[c.settled%2][:0], c.entry), c.way != Relay && c.spare > 0
	for i := c.settled; i < len(c.pieces) && (guessing || len(entries) > 0); i++ {
		p := &c.pieces[i]
		exits, starts, lost := buffers[(i+1)%2][:0], len(p.walks), len(entries) == 0
		var question []byte
		ask := func(e entry) {
			if question == nil {
				question = p.beginQuestion(r)
			}
			question = p.appendStart(question, e)
		}
		for _, e := range entries {
			w := p.find(e)
			missing := w == nil && (!e.partial || p.touched == 1)
			if missing && p.hulls != nil && !p.doubt {
				w = c.walkHulls(p.walked, e)
				starts = len(p.walks)
			}
			if missing && p.hulls == nil && (e.sure || guessing) {
				ask(e)
			}
			exit, ok := p.exit(e, w)
			if ok && (exit.sure || guessing) {
				exits = addEntry(exits, exit)
			}
			lost = lost || !ok
			if ok && exit.sure && !exit.partial {
				p.settle(w, exit)
				c.settled, c.entry = i+1, exit
			}
		}
		if lost && guessing && p.touched > 1 {
			if len(p.walks) == 0 && p.hulls != nil && !p.doubt {
				c.walkHulls(p.walked, entry{kind: startHigh})
				starts = len(p.walks)
			}
			if len(p.walks) == 0 && p.hulls == nil {
				ask(entry{kind: startHigh})
				if c.way != OneGuess {
					ask(entry{kind: startLow})
				}
			}
			for _, w := range p.known(starts) { // the missing walk will most likely meet one of these
				exits = addEntry(exits, p.exitOf(&p.walks[w], false))
			}
		}
		// On a zig-zag the first guesses may all agree with each other, and all be wrong.
		if c.zigzag && guessing && i >= c.settled && question == nil && p.hulls == nil && len(p.known(starts)) == 1 && !p.guessedLow() {
			ask(entry{kind: startLow})
		}
		if question != nil {
			c.spare -= len(question) + c.step
			promised += (len(p.walks) - starts) * PointBytes * (2 + c.spec.Points/len(c.pieces))
			guessing = guessing && c.spare > promised
			if starts == 0 {
				r.add(i, c.Work(i), c.points(i), question)
			} else { // it will probably meet an earlier walk soon
				r.add(i, c.Work(i)/4, min(c.points(i), 4), question)
			}
		}
		entries = exits
	}
}

func (p *walked) guessedLow() bool {
	return slices.ContainsFunc(p.walks, func(w walk) bool { return w.kind == startLow })
}

// zigzags reports whether two long walks have failed to meet.
func (p *walked) zigzags() bool {
	const long = 32
	n := len(p.walks)
	return n > 1 && p.walks[n-1].met < 0 && p.walks[n-1].picks.len() >= long
}

// addEntry adds e unless it is there or the list is full. A sure entry is always added first.
func addEntry(entries []entry, e entry) []entry {
	if i := slices.IndexFunc(entries, func(o entry) bool { return o.anchor.T == e.anchor.T }); i >= 0 {
		if entries[i].partial && !e.partial {
			e.sure = false // the pieces before it are not settled
			entries[i] = e
		}
		return entries
	}
	if len(entries) == maxEntries {
		return entries
	}
	return append(entries, e)
}

// find returns the walk from an entry, if it has come.
func (p *walked) find(e entry) *walk {
	for i := range p.walks {
		w := &p.walks[i]
		if w.picks.t != nil && (w.kind == startFirst || w.kind < startHigh && w.anchor == e.anchor.T) {
			return w
		}
	}
	return nil
}

// exit returns what follows from an entry and its walk, which may be nil.
func (p *walked) exit(e entry, w *walk) (exit entry, ok bool) {
	if p.touched > 1 || e.kind == startFirst {
		if w == nil {
			return e, false
		}
		return p.exitOf(w, e.sure && !e.partial), true
	}
	// The piece lies inside one bucket. All such pieces are asked at once, and their candidates meet here.
	e.partial = e.partial || w == nil
	if !e.partial {
		larger, sure := p.beats(w.picks.at(0), e)
		if e.partial, p.doubt = !sure, p.doubt || !sure; larger && sure {
			e.kind, e.rival = startRival, w.picks.at(0)
		}
	}
	if p.open {
		return e, true
	}
	return entry{kind: startAnchor, sure: e.sure, anchor: e.rival}, !e.partial
}

func (p *walked) beats(candidate sample.Point, e entry) (larger, sure bool) {
	if e.kind == startAnchor {
		return true, true
	}
	var next sample.Rounded
	r := read(p.sums)
	r.sum(&next)
	r.sum(&next)
	return next.Larger(candidate, e.rival, e.anchor)
}

// exitOf returns the exit of a walk that has a pick for each of the piece's buckets.
func (p *walked) exitOf(w *walk, sure bool) entry {
	if w.met >= 0 {
		w = &p.walks[w.met] // they met before the last bucket, so their last two picks agree
	}
	n := w.picks.len()
	if p.open {
		return entry{kind: startRival, sure: sure, anchor: w.picks.at(n - 2), rival: w.picks.at(n - 1)}
	}
	return entry{kind: startAnchor, sure: sure, anchor: w.picks.at(n - 1)}
}

// settle keeps the picks of the buckets that end in the piece.
func (p *walked) settle(w *walk, exit entry) {
	switch {
	case p.touched == 1:
		if !p.open {
			p.picks = columns{[]int64{exit.anchor.T}, []float64{exit.anchor.V}}
		}
		return
	case w.met >= 0:
		met := p.walks[w.met].picks
		p.picks, p.more = w.picks, met.slice(w.picks.len(), met.len())
	default:
		p.more = w.picks
	}
	if p.open {
		p.more = p.more.slice(0, p.more.len()-1)
	}
}

// known returns the latest of the first n walks that met no other.
func (p *walked) known(n int) []int32 {
	known := make([]int32, 0, maxKnown+maxEntries)
	for i := n - 1; i >= 0 && len(known) < maxKnown && p.touched > 1; i-- {
		if p.walks[i].met < 0 {
			known = append(known, int32(i))
		}
	}
	return known
}

func (p *walked) beginQuestion(r *Round) []byte {
	known := p.known(len(p.walks))
	var buffer [256]byte
	marks := buffer[:0]
	for _, w := range known {
		marks = appendMarks(marks, p.walks[w].picks.t)
	}
	question := append(p.place.append(r.begin(opWalk)), p.sums...)
	return append(appendInts(question, len(known), len(marks)), marks...)
}

func (p *walked) appendStart(question []byte, e entry) []byte {
	if p.touched == 1 && e.kind == startRival {
		e.kind = startAnchor
	}
	p.walks = append(p.walks, walk{kind: e.kind, met: -1, anchor: e.anchor.T})
	return e.append(question)
}

// append appends what Worker.pickFirst reads.
func (e entry) append(question []byte) []byte {
	question = append(question, e.kind)
	switch e.kind {
	case startAnchor:
		return appendPoints(question, e.anchor)
	case startRival:
		return appendPoints(question, e.anchor, e.rival)
	}
	return question
}

func (p *walked) acceptWalks(spec *Spec, arena *pickArena, r *reader) {
	asked := len(p.walks)
	for asked > 0 && p.walks[asked-1].picks.t == nil {
		asked--
	}
	known := p.known(asked)
	for i := asked; i < len(p.walks); i++ {
		w, met := &p.walks[i], r.int()
		w.picks = spec.decode(r.packed(), arena)
		switch n := w.picks.len(); {
		case met == 0 && n > 0 && (n > 1) == (p.touched > 1):
			known = append(known, int32(i))
		case met > 0 && met <= len(known) && n > 0 && n < p.walks[known[met-1]].picks.len():
			w.met = known[met-1]
		default:
			r.Fail()
			return
		}
	}
	if r.flag() {
		if p.walks, p.doubt = p.walks[:asked], true; p.sumsInFull {
			r.Fail()
		}
	}
}
