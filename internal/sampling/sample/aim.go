package sample

import "github.com/shardline/shardline/internal/format/slice"

// fewestSifted is how many buckets it takes for part of a run to be drawn from a sieve. Those at its ends need leaves anyway.
const fewestSifted = 4

// Aim describes the buckets of an LTTB chart. It lets a Part use the runs' sieves, and changes no result.
type Aim struct {
	Points int     // in a bucket, if the buckets have equal counts
	Nanos  int64   // in a bucket, if they last equally long
	Lead   float64 // how many buckets at the Part's start are to be summed exactly
}

// Misses counts the times that a sieve was not enough, and leaves were read.
type Misses struct {
	Edge  int // the pick may lie where an edge cuts a block
	Mean  int // the next bucket's mean was too vague
	Whole int // the bucket is too short, or its line too steep
}

// Total returns all the misses.
func (m Misses) Total() int { return m.Edge + m.Mean + m.Whole }

// Misses returns the misses since Reset.
func (p *Part) Misses() Misses { return p.sifting.misses }

// suited returns the coarsest of a run's sieves that serves the buckets, or nil.
func (a Aim) suited(run *slice.Run) (best *slice.Sieve) {
	sieves := run.Sieves()
	for k := range sieves {
		if s := &sieves[k]; (s.Points <= a.Points || s.Nanos <= a.Nanos) && (best == nil || s.Points > best.Points) {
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
			s.readAhead(s.from, s.to, Aim{Nanos: nanos}.pointsIn(g.end-g.start, g.first, g.last), 1)
		}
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
			if s.sieve == nil {
				s.readAhead(s.from, s.to, bucket, s.likelyMisses(a.Nanos > 0 || len(g.sources) > 1))
				continue
			}
			lead := 0
			if k == 0 && s.from == 0 {
				lead = int(min(a.Lead*bucket, 2*slice.ReadBytes/s.run.LeafBytesPerPoint())) + slice.LeafLen
			}
			s.run.Use(s.sieve)
			s.reader.owner = nil
			s.run.ReadSieveAhead(s.sieve, s.from, s.to, lead)
			g.sifted, p.sifting.on = true, true
		}
	}
}
