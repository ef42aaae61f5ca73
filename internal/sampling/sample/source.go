package sample

import (
	"github.com/shardline/shardline/internal/format/slice"
)

// maxReaders bounds a Part's memory. Past it, interleaved runs take turns with a reader and decode more.
const maxReaders = 24

// source is a run, a stretch of one between holes, or the loose points. Its indexes count from its own first point.
type source struct {
	run              slice.Run
	reader           *reader
	sieve            *slice.Sieve // of the run, if the Part is to use it
	loose            columns
	size             int
	missed, missedTo int // how often its sieve has needed leaves, and the last point that it did
	readFrom, readTo int // the points that its last miss asked for
	timedTo          int // the end of those last asked for to learn a link's times
	missing          missing
	streamed         bool  // its leaves have been asked for
	atHand           bool  // its leaves were read to find its ends
	tall             bool  // whether it has a pyramid
	from, to         int   // the points that are in the Part
	first, last      int64 // bounds on their times
}

type reader struct {
	slice.Reader
	owner *source
}

// damage carries a run's error from the middle of a search to the exported method that began it. No such
// panic leaves the package.
type damage struct{ err error }

func must(err error) {
	if err != nil {
		panic(damage{err})
	}
}

func (p *Part) catch() {
	switch r := recover().(type) {
	case nil:
	case damage:
		p.err = r.err
	default:
		panic(r)
	}
}

func (s *source) isLoose() bool { return s.loose.t != nil }

func (s *source) open() *slice.Reader {
	if s.reader.owner != s {
		s.reader.owner = s
		s.reader.Reset(&s.run)
	}
	return &s.reader.Reader
}

// levelsFor returns the level of the pyramid from which to search n of the source's points.
func (s *source) levelsFor(n int) int {
	if !s.tall {
		return 0
	}
	return slice.LevelsFor(n)
}

// rank returns the index of the first of the Part's points in s that is not earlier than t.
func (s *source) rank(t int64) int {
	i, err := s.tryRank(t)
	must(err)
	return i
}

// tryRank is rank for where a read is often put off, as a panic takes microseconds.
func (s *source) tryRank(t int64) (int, error) {
	switch {
	case t <= s.first:
		return s.from, nil
	case t > s.last:
		return s.to, nil
	case s.isLoose():
		return slice.Search(s.loose.t, t), nil
	}
	i, err := s.open().Rank(t)
	return min(max(i, s.from), s.to), err
}

// addRanks adds to ranks how many of the Part's points in s are earlier than each of the ascending times.
func (s *source) addRanks(ranks []int, times []int64, scratch []int) {
	if s.isLoose() {
		for k, t := range times {
			scratch[k] = s.rank(t)
		}
	} else if len(times) > 0 && (s.streamed || s.run.Even() || !s.run.HasTier()) {
		must(s.open().Ranks(scratch, times))
	} else {
		for k := 0; k < len(times); k += edgesAhead {
			end := min(k+edgesAhead, len(times))
			s.open().ReadRanksAhead(times[k:end])
			must(s.open().Ranks(scratch[k:end], times[k:end]))
		}
	}
	for k, rank := range scratch {
		ranks[k] += min(max(rank, s.from), s.to) - s.from
	}
}

// chunkEnd returns how far towards j one call of points can go from i.
func (s *source) chunkEnd(i, j int) int {
	if s.isLoose() {
		return min(j, i+4*slice.LeafLen)
	}
	return min(j, i|(slice.LeafLen-1)+1)
}

// points returns [i, j), which ends by chunkEnd, in memory that the next read may reuse.
func (s *source) points(i, j int) ([]int64, []float64) {
	if s.isLoose() {
		return s.loose.t[i:j], s.loose.v[i:j]
	}
	o, a, b := s.leaf(i, j)
	return o.Times(a, b), o.Values(a, b)
}

// leaf returns the leaf of a run that has its points [i, j), and their indexes in it.
func (s *source) leaf(i, j int) (o *slice.Outline, a, b int) {
	if s.missing == awaited {
		panic(putOff{})
	}
	o, err := s.open().LeafOutline(i / slice.LeafLen)
	must(err)
	a = i % slice.LeafLen
	return o, a, a + j - i
}

// point returns point i, and decodes little else.
func (s *source) point(i int) Point {
	if s.isLoose() {
		return s.loose.at(i)
	}
	o, at, _ := s.leaf(i, i+1)
	return Point{o.Time(at), o.Value(at)}
}

// end returns the first or last point of a run with a tier, which takes no read.
func (s *source) end(last bool) Point {
	firstT, lastT := s.run.Span()
	firstV, lastV := s.run.EndValues()
	if last {
		return Point{lastT, lastV}
	}
	return Point{firstT, firstV}
}

// readLeaves starts to read the points [i, j) of a source that uses its sieve, if that is cheaper than the several
// reads of a way through the pyramid. It reports whether it did.
func (s *source) readLeaves(i, j int) bool {
	i, j = max(i, 0), min(j, s.size)
	if s.sieve == nil || s.sieve.Magnified || i >= j || float64(j-i)*s.run.LeafBytesPerPoint() > 4*s.price() {
		return false
	}
	s.miss(i, j)
	return true
}

// miss starts to read the points [i, j) of a source that uses its sieve.
func (s *source) miss(i, j int) {
	defer s.expect(i)
	if s.readFrom <= i && j <= s.readTo {
		return
	}
	if s.missing == goesBack {
		s.open().ReadStrayAhead(i, j)
		return
	}
	if i > s.missedTo+slice.LeafLen {
		s.missed++
	}
	// The writer's trial charts may have been unlike this one. So the rest is read whole once the misses come too thick, or
	// have cost as much as that would.
	s.missedTo, s.readFrom, s.readTo = j, i, j
	worth := s.missBytes() / s.run.LeafBytesPerPoint() // of a miss, in points
	if float64(s.missed-patientMisses)*worth > float64(j-s.from) || float64(s.missed-1)*worth > float64(s.to-j) {
		s.readTo = max(j, s.to)
		s.open().ReadAhead(0, i, s.readTo)
	} else if float64(j-i)*s.run.LeafBytesPerPoint() > 4*s.price() {
		s.open().ReadAhead(0, i, j)
	} else {
		s.open().ReadStrayAhead(i, j)
	}
}

func (s *source) time(i int) int64 { return s.point(i).T }

func (s span) appendTo(dst columns) columns {
	if s.isLoose() {
		return dst.join(s.loose.slice(s.i, s.j))
	}
	t, v, err := s.open().AppendPoints(dst.t, dst.v, s.i, s.j)
	must(err)
	return columns{t, v}
}

// stretch is points within one leaf, at level 0, and otherwise within one page of its level.
type stretch struct {
	span
	level int
}

// nodes returns the stretch's page, and the nodes [a, b) in it that the stretch touches.
func (c stretch) nodes() (page *slice.Page, a, b int) {
	index, a, b := c.place()
	page, err := c.open().Page(c.level, index)
	must(err)
	return page, a, b
}

func (c stretch) place() (page, a, b int) {
	bits := uint(slice.NodeBits(c.level)) % 64
	first, last := uint(c.i)>>bits, uint(c.j-1)>>bits
	return int(first / slice.PageLen), int(first % slice.PageLen), int(last%slice.PageLen) + 1
}

// head returns the first stretch of s at a level.
func (s span) head(level int) stretch {
	if level == 0 {
		return stretch{span{s.source, s.i, s.chunkEnd(s.i, s.j)}, 0}
	}
	return stretch{span{s.source, s.i, min(s.j, s.i|(1<<slice.NodeBits(level+1)-1)+1)}, level}
}

// cover returns the points [i, j) as whole nodes, as high in the pyramid as is useful, and the points left
// over at the edges. If rough, those stay part of the stretches of level 1, which then cut their nodes. The
// next call overwrites the stretches.
func (p *Part) cover(i, j int, rough bool) []stretch {
	p.stretches = p.stretches[:0]
	if s, ok := p.lowSpan(i, j); ok && !rough {
		p.addLowCover(s)
		return p.stretches
	}
	for _, s := range p.spansOf(i, j) {
		if level := s.levelsFor(s.j - s.i); rough && s.tall {
			p.addCover(s, max(level, 1), 1)
		} else {
			p.addCover(s, level, 0)
		}
	}
	return p.stretches
}

// addLowCover is a short cut for addCover from level 1, for a span that has a whole leaf.
func (p *Part) addLowCover(s span) {
	const pageLen = slice.PageLen * slice.LeafLen
	i, j := (s.i+slice.LeafLen-1)&^(slice.LeafLen-1), s.j&^(slice.LeafLen-1)
	all := p.stretches
	if s.i < i {
		all = append(all, stretch{span{s.source, s.i, i}, 0})
	}
	for i < j {
		end := min(j, i|(pageLen-1)+1)
		all, i = append(all, stretch{span{s.source, i, end}, 1}), end
	}
	if j < s.j {
		all = append(all, stretch{span{s.source, j, s.j}, 0})
	}
	p.stretches = all
}

func (p *Part) addCover(s span, level, lowest int) {
	whole := s
	if level > lowest {
		mask := 1<<slice.NodeBits(level) - 1
		whole.i = (s.i + mask) &^ mask
		if s.j < s.size {
			whole.j &^= mask
		}
		if whole.i >= whole.j {
			p.addCover(s, level-1, lowest)
			return
		}
	}
	if s.i < whole.i {
		p.addCover(span{s.source, s.i, whole.i}, level-1, lowest)
	}
	for whole.i < whole.j {
		c := whole.head(level)
		p.stretches, whole.i = append(p.stretches, c), c.j
	}
	if whole.j < s.j {
		p.addCover(span{s.source, whole.j, s.j}, level-1, lowest)
	}
}
