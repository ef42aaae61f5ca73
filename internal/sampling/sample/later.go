package sample

import (
	"math"

	"github.com/shardline/shardline/internal/format/slice"
)

// Waiting for one leaf costs as much as a hundred buckets do, and reads that start together share one wait. So where a
// bucket needs a leaf that is not in memory, a walk starts the read, and goes on from its best guess. Afterwards it walks
// again from each such bucket, until it makes the same pick as before. From there on the two walks are the same.

const (
	// A walk puts buckets off if it has at least fewestAhead, and goes back to them after at most mostAhead.
	fewestAhead, mostAhead = 16, 512
)

// missing says what a source does about a leaf that its sieve needs.
type missing uint8

const (
	waits    missing = iota
	putsOff          // it becomes awaited if the leaf is not in memory
	awaited          // the bucket is to be put off, and no leaf may be opened
	goesBack         // it has asked for the leaf before
)

// putOff ends the search of a bucket whose source is awaited. No such panic leaves the search.
type putOff struct{}

// expect notes whether the leaf of point i, which has been asked for, is still to come.
func (s *source) expect(i int) {
	if s.missing == putsOff && !s.open().HasLeaf(i/slice.LeafLen) {
		s.missing = awaited
	}
}

// siftAhead is sift, but waits only once for all the leaves that it needs.
func (p *Part) siftAhead(picks []Point, edges []int, anchor Point, end ending) int {
	s := &p.sifting
	if len(picks) < fewestAhead {
		return p.sift(picks, edges, anchor, end)
	}
	s.missing, s.later = putsOff, s.later[:0]
	picks = picks[:p.sift(picks[:min(len(picks), mostAhead)], edges, anchor, end)]
	p.setMissing(goesBack)
	done := 0 // the picks before this one are true
	for _, left := range s.later {
		if k := len(edges) - left; k >= done {
			if k > 0 {
				anchor = picks[k-1]
			}
			done = k + p.walkAgain(picks[k:], edges[k:], anchor, end)
		}
	}
	p.setMissing(waits)
	return len(picks)
}

func (p *Part) setMissing(m missing) {
	p.sifting.missing = m
	for k := 0; k < len(p.sources) && len(p.sifting.later) > 0; k++ {
		p.sources[k].missing = m
	}
}

// walkAgain corrects picks until one was right already, and returns how many it has looked at.
func (p *Part) walkAgain(picks []Point, edges []int, anchor Point, end ending) (k int) {
	var buffer [batchLen]Point
	for size := 1; k < len(picks); size = min(k, batchLen) {
		again := buffer[:min(size, len(picks)-k)]
		for _, anchor = range again[:p.sift(again, edges[k:], anchor, end)] {
			met := anchor.T == picks[k].T && math.Float64bits(anchor.V) == math.Float64bits(picks[k].V)
			if picks[k], k = anchor, k+1; met {
				return k
			}
		}
	}
	return k
}

// search returns bucket k's pick by the general search, or else a guess, if that has put the bucket off.
func (b *batch) search(p *Part, k int, anchor, guess Point) (pick Point) {
	s := &p.sifting
	if b.missing == putsOff {
		defer func(before Misses) {
			if b.missing == awaited {
				if r := recover(); r != nil && r != (putOff{}) {
					panic(r)
				}
				s.misses, pick = before, b.putOff(p, k, guess)
			}
		}(s.misses)
	}
	s.own, s.next = append(s.own[:0], share{}), append(s.next[:0], share{})
	b.share(&s.own[0], k)
	b.share(&s.next[0], k+1)
	return b.inSieve(p.pickSifted(b.inRun(anchor), ahead{i: b.edges[k+1], j: b.edges[k+2]}))
}

// putOff notes bucket k for later, and returns the guess at its pick.
func (b *batch) putOff(p *Part, k int, guess Point) Point {
	p.sifting.later, b.missing = append(p.sifting.later, len(b.edges)-k+b.beyond), putsOff
	return guess
}
