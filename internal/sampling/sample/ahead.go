package sample

import "github.com/shardline/shardline/internal/format/slice"

// Where no sieve serves, a chart either streams a run's leaves, or reads its pyramid and then single leaves. The choice
// is by the price of a read, and changes only what is read ahead.

const (
	// fewPages is how many pages of a pyramid take as long to read as one alone does.
	fewPages = 16
	// patientMisses is how many leaves a walk reads singly before it judges by their rate.
	patientMisses = 4
)

// price returns how many bytes cost as much as one more read of the source.
func (s *source) price() float64 { return float64(s.run.Price()) }

// missBytes is the cost of reading one leaf.
func (s *source) missBytes() float64 { return s.price() + 4<<10 }

// likelyMisses guesses how many leaves a search of the pyramid opens for each bucket. If ranked, the edges need ranks.
func (s *source) likelyMisses(ranked bool) float64 {
	switch {
	case ranked && !s.run.Even():
		return 1
	case s.run.HasTier() && len(s.run.Sieves()) < 2: // its picks are too hard for a sieve to hold
		return 0.7
	}
	return 0.25
}

// readAhead starts reading what a pass over the source's points [i, j) is sure to need.
func (s *source) readAhead(i, j int, bucket, misses float64) {
	if s.isLoose() || s.streamed || s.sieve != nil {
		return
	}
	scanned := bucket <= maxScan || !s.tall
	s.streamed = scanned || bucket*s.run.BytesPerPoint() <= misses*s.missBytes()
	share := 0.95 * float64(j-i) / float64(s.size) // the exact sums are of little use
	if scanned && s.tall {
		share *= 0.85 // and so is the pyramid
	}
	if s.streamed && s.run.ReadWholeAhead(share) {
		return
	}
	if s.streamed {
		s.open().ReadAhead(0, i, j)
	}
	// A lower level is opened at every edge, so all of it is cheaper while a bucket has only a few pages of it.
	for level := max(1, slice.LevelsFor(int(bucket))); level > 0 && !scanned; level-- {
		s.open().ReadAhead(level, i, j)
		if bucket > fewPages*float64(int(1)<<slice.NodeBits(level)) {
			break
		}
	}
	s.streamed = s.streamed && i <= s.from+1 && j >= s.to-1
}

// readAhead is the same for the Part's buckets between some edges.
func (p *Part) readAhead(edges []int, misses float64) {
	if len(edges) < 4 {
		return
	}
	i, j := edges[0], edges[len(edges)-1]
	for _, s := range p.spansOf(i, j) {
		s.readAhead(s.i, s.j, float64(j-i)/float64(len(edges)-1), misses)
	}
}

// edgesAhead is how many edges have their leaves read together.
const edgesAhead = 64

// readEdgesAhead starts reading the leaves at some edges that are ranks, where those are not streamed.
func (p *Part) readEdgesAhead(edges []int) {
	for _, edge := range edges {
		if edge <= 0 || edge >= p.n {
			continue
		}
		g := p.groupOf(edge)
		if s := &g.sources[0]; len(g.sources) == 1 && s.tall && !s.streamed {
			i := s.from + edge - g.start
			s.open().ReadAhead(0, max(i-1, 0), i+1)
		}
	}
}

// pacer notices that a walk opens so many leaves that streaming the rest is cheaper.
type pacer struct {
	begun  bool
	leaves int // that had been decoded at the last look
	from   int // the bucket then
}

// look is told of the edges that are left after bucket k.
func (c *pacer) look(p *Part, k int, edges []int) {
	leaves := p.Decoded()
	if c.begun && leaves-c.leaves < patientMisses {
		return
	}
	if c.begun {
		p.readAhead(edges, float64(leaves-c.leaves)/float64(k-c.from))
	}
	*c = pacer{true, leaves, k}
}
