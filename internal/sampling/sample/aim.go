package sample

import (
	"math"

	"github.com/shardline/shardline/internal/format/slice"
)

// fewestSifted is how many buckets it takes for part of a run to be drawn from a sieve. Those at its ends need leaves anyway.
const fewestSifted = 4

// Pass says how much of a Part one question needs. A chart asks several in turn, and a busy cache keeps little between them.
type Pass uint8

const (
	// Walk needs all the buckets.
	Walk Pass = iota
	// Survey needs the exact sums of the first Aim.Lead buckets. A Walk follows.
	Survey
	// Rewalk will probably meet an earlier walk within a few buckets.
	Rewalk
)

// rewalked is about how many buckets a Rewalk takes.
const rewalked = 8

// Aim describes the buckets of an LTTB chart. It lets a Part use the runs' sieves, and changes no result.
type Aim struct {
	Points int   // in a bucket, if the buckets have equal counts
	Nanos  int64 // in a bucket, if they last equally long
	Pass   Pass
	Lead   float64
}

// Misses counts the times that a sieve was not enough, and leaves were read.
type Misses struct {
	Edge  int // the pick may lie where an edge cuts a block
	Mean  int // the next bucket's mean was too vague
	Whole int // the bucket is too short, or its line too steep

	// Times counts the reads for times in level links, which no sieve has, and TimedPoints the points that they brought.
	Times, TimedPoints int
}

// Decoded returns how many leaves the Part has ever decoded singly.
func (p *Part) Decoded() (leaves int) {
	for _, r := range p.readers {
		leaves += r.Decoded()
	}
	return leaves
}

// Total returns all the misses but those for times.
func (m Misses) Total() int { return m.Edge + m.Mean + m.Whole }

// Misses returns the misses since Reset.
func (p *Part) Misses() Misses { return p.sifting.misses }

// suited returns the coarsest of a run's sieves that serves the buckets, or nil. It prefers candidates to arcs.
func (a Aim) suited(run *slice.Run) *slice.Sieve {
	if s := a.coarsest(run, false); s != nil {
		return s
	}
	return a.coarsest(run, true)
}

func (a Aim) coarsest(run *slice.Run, arcs bool) (best *slice.Sieve) {
	sieves := run.Sieves()
	for k := range sieves {
		if s := &sieves[k]; s.Arcs == arcs && (s.Points <= a.Points || s.Nanos <= a.Nanos) && (best == nil || s.Points > best.Points) {
			best = s
		}
	}
	first, last := run.Span()
	if best != nil && best.Reach > 0 && a.pointsIn(run.Len(), first, last) > float64(best.Points*int(best.Reach)) {
		return nil
	}
	return best
}

// pointsIn returns about how many points a bucket has, where n of them lie between two times.
func (a Aim) pointsIn(n int, first, last int64) float64 {
	return max(float64(a.Points), float64(a.Nanos)*float64(n)/(float64(uint64(last-first))+1))
}

// AimColumns starts to read what M4 is sure to need, for columns that last so long.
func (p *Part) AimColumns(nanos int64) {
	for k := range p.groups {
		g := &p.groups[k]
		for i := range g.sources {
			s := &g.sources[i]
			if s.atHand && uint64(s.last-s.first) < uint64(nanos) { // as where expiry cuts a column; the pyramid would take two more reads
				s.tall = false
			}
			s.readAhead(s.from, s.to, Aim{Nanos: nanos}.pointsIn(g.end-g.start, g.first, g.last), 1)
		}
	}
}

// ReadAll starts to read all the leaves, and waits for each run's first.
func (p *Part) ReadAll() {
	if p.err != nil {
		return
	}
	defer p.catch()
	p.AimColumns(0)
	for k := range p.sources {
		p.sources[k].point(p.sources[k].from)
	}
}

// Aim chooses a sieve for each run that has a suitable one, and starts to read what a walk is sure to need.
func (p *Part) Aim(a Aim) {
	p.sifting.aim = a
	for k := range p.groups {
		g := &p.groups[k]
		bucket := a.pointsIn(g.end-g.start, g.first, g.last)
		for i := range g.sources {
			s := &g.sources[i]
			// Where runs interleave, finding each edge reads a leaf anyway, unless the times are even.
			whole := s.to-s.from == s.size
			if (len(g.sources) == 1 || s.run.Even()) && (whole || float64(s.to-s.from) > fewestSifted*bucket) {
				s.sieve = a.suited(&s.run)
			}
			if s.sieve != nil {
				s.run.Use(s.sieve)
				s.reader.owner = nil
				g.sifted, p.sifting.on = true, true
			}
			s.readFor(a, bucket, k == 0, a.Nanos > 0 || len(g.sources) > 1)
		}
	}
}

// readFor starts to read what a pass is sure to need of the source, which may be among the Part's first. A survey
// reads for the walk too, in the same read, unless the cache would have lost those bytes by then.
func (s *source) readFor(a Aim, bucket float64, first, ranked bool) {
	end, lead := s.to, 0
	if a.Pass == Survey && first && s.from == 0 && s.run.HasTier() {
		lead = s.leadOf(a.Lead, bucket)
	}
	switch {
	case a.Pass == Rewalk && !first:
		return
	case a.Pass == Rewalk:
		end = s.from + int(min(rewalked*bucket, float64(s.to-s.from)))
	case a.Pass == Survey && !s.isLoose() && !s.run.Lasts():
		if lead > 0 {
			s.run.ReadLeadAhead(lead)
		}
		return
	}
	if s.sieve == nil {
		s.readAhead(s.from, end, bucket, s.likelyMisses(ranked))
		return
	}
	s.run.ReadSieveAhead(s.sieve, s.from, end, lead)
	if s.sieve.Arcs && bucket*s.run.LeafBytesPerPoint() <= s.missBytes() { // every bucket opens a leaf
		s.readFrom, s.readTo, s.streamed = s.from, end, end == s.to
		s.open().ReadAhead(0, s.from, end)
	}
}

// leadOf returns how many of a run's first points to read for the sums of its first buckets. Those need only the leaf
// at each bucket's end, which is a read of its own if the leaves before it would take longer.
func (s *source) leadOf(buckets, bucket float64) int {
	for _, upTo := range [2]float64{buckets, buckets - 1} {
		if upTo*bucket*s.run.LeafBytesPerPoint() <= math.Ceil(upTo)*s.price() {
			return int(max(upTo, 0)*bucket) + slice.LeafLen
		}
	}
	return 1
}
