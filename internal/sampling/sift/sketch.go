package sift

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/base/exact"
	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/slice"
)

// Products are wrapped in float64(), which forbids the compiler to fuse them, so every processor writes the same file.

// The two sides from which a line is seen. The lower side is the upper side of the negated values.
const (
	above = 0
	below = 1
)

// point is a point of the run as one side sees it.
type point struct {
	index int
	t     int64
	x, y  float64 // its time from the run's start, and its value times the side's sign
}

// block sums up a block of the run.
type block struct {
	first int64    // its first time
	peaks [2]point // for each side, a point that stands far out
	sum
	// Of the trial buckets that start and that end in the block, how many there were, and how many had their pick in it.
	trials [2]uint16
	wins   [4]uint16 // by slice.DetailKind
}

type sum struct{ sumX, sumY float64 }

// slopes is a range of slopes, in value per nanosecond.
type slopes struct{ low, high float64 }

var noSlopes = slopes{math.Inf(1), math.Inf(-1)}

func (s slopes) union(o slopes) slopes { return slopes{min(s.low, o.low), max(s.high, o.high)} }

// seenFrom returns the slopes as a side sees them.
func (s slopes) seenFrom(side int) slopes {
	if side == below {
		return slopes{-s.high, -s.low}
	}
	return s
}

// sketch is a run thinned to two points a block. Charts drawn from it show which slopes and which picks are likely.
// A wrong guess costs reads, and never exactness.
type sketch struct {
	slice.Sieve
	origin  int64
	n       int
	blocks  []block
	groups  []slopes
	heights []float64 // scratch
	// The blocks' peaks and sums again, close together.
	x, y []float64
	sums []sum
}

func (s *sketch) blockLen() int { return 1 << s.BlockBits }

// width returns how many blocks the smallest bucket has.
func (s *sketch) width() int { return max(s.Points>>s.BlockBits, 1) }

// add adds the next block.
func (s *sketch) add(t []int64, v []float64) {
	b := block{first: t[0]}
	wrapped, sums := int64(0), [4]float64{}
	for i, y := range v {
		wrapped, sums[i%4] = wrapped+t[i], sums[i%4]+y
	}
	b.sumX = exact.SumRising(t, wrapped).Sub(exact.Mul64(s.origin, int64(len(t)))).Float()
	b.sumY = sums[0] + sums[1] + sums[2] + sums[3]
	// A counter's picks stand out from its trend, not from the level.
	n, trend := len(s.blocks), 0.0
	meanX, meanY := b.sumX/float64(len(v)), b.sumY/float64(len(v))
	if n > 0 {
		earlier := &s.blocks[max(0, n-s.width())]
		trend = (meanY - earlier.sumY/float64(s.blockLen())) / max(1, meanX-earlier.sumX/float64(s.blockLen()))
	}
	s.heights = slices.Grow(s.heights[:0], len(v))[:len(v)]
	for i, y := range v {
		s.heights[i] = y - float64(trend*float64(t[i]-t[0]))
	}
	low, high := vector.Extremes(s.heights)
	b.peaks[above] = point{s.n + high, t[high], float64(t[high] - s.origin), v[high]}
	b.peaks[below] = point{s.n + low, t[low], float64(t[low] - s.origin), -v[low]}
	s.blocks, s.n = append(s.blocks, b), s.n+len(v)
}

// trialWidths are the sizes of the trial buckets, in hundredths of the smallest. The next sieve takes over at 300.
var trialWidths = []int{105, 120, 135, 145, 155, 175, 205, 245, 300}

// guess walks the sketch with buckets of several sizes, from every start.
func (s *sketch) guess() {
	s.groups = make([]slopes, (len(s.blocks)-1)/slice.GroupBlocks+1)
	for k := range s.groups {
		s.groups[k] = noSlopes
	}
	s.x, s.y, s.sums = s.x[:0], s.y[:0], s.sums[:0]
	for k := range s.blocks {
		b := &s.blocks[k]
		s.x, s.y = append(s.x, b.peaks[above].x, b.peaks[below].x), append(s.y, b.peaks[above].y, -b.peaks[below].y)
		s.sums = append(s.sums, b.sum)
	}
	ends := make([]int, len(s.blocks)) // of the bucket that starts with each block
	walkAll := func(starts int) {
		for start := 1; start <= starts && start < len(ends); start++ {
			s.walk(ends, start)
		}
	}
	byTime := s.isIrregular()
	for k, hundredths := range trialWidths {
		width := (s.Points*hundredths/100 + s.blockLen()/2) >> s.BlockBits
		for b := range ends {
			ends[b] = b + width
		}
		walkAll(width)
		if byTime && k%2 == 0 {
			s.endsByTime(ends, s.Nanos/100*int64(hundredths))
			walkAll(width)
		}
	}
	s.widen()
}

// isIrregular reports whether buckets of equal time differ much from buckets of equal count.
func (s *sketch) isIrregular() bool {
	usual, unusual := float64(s.Nanos)/float64(s.Points)*float64(s.blockLen()), 0
	for b := 1; b < len(s.blocks); b++ {
		if lasts := float64(s.blocks[b].first - s.blocks[b-1].first); lasts < 0.6*usual || lasts > 1.5*usual {
			unusual++
		}
	}
	return unusual > len(s.blocks)/16
}

func (s *sketch) endsByTime(ends []int, nanos int64) {
	end := 0
	for b := range ends {
		for end = max(end, b+1); end < len(ends) && s.blocks[end].first-s.blocks[b].first < nanos; {
			end++
		}
		ends[b] = end
	}
}

// walk draws one chart.
func (s *sketch) walk(ends []int, start int) {
	anchor := 2*(start-1) + start%2
	for b := start; b < ends[b] && ends[b] < len(ends) && ends[ends[b]] < len(ends); b = ends[b] {
		width, following := ends[b]-b, s.sums[ends[b]:ends[ends[b]]]
		count := float64(len(following) << s.BlockBits)
		var sumX, sumY float64
		for _, f := range following {
			sumX, sumY = sumX+f.sumX, sumY+f.sumY
		}
		slope := (sumY/count - s.y[anchor]) / max(1, sumX/count-s.x[anchor])
		for g := b / slice.GroupBlocks; g <= (b+width-1)/slice.GroupBlocks; g++ {
			if r := &s.groups[g]; slope < r.low || slope > r.high {
				*r = r.union(slopes{slope, slope})
			}
		}
		level := s.y[anchor] - float64(slope*s.x[anchor])
		pick := vector.AboutFarthest(s.x[2*b:2*(b+width)], s.y[2*b:], slope, level)
		anchor = 2*b + pick
		first, last := &s.blocks[b], &s.blocks[b+width-1]
		first.trials[0]++
		last.trials[1]++
		if pick/2 != 0 && pick/2 != width-1 {
			continue
		}
		var side slice.DetailKind
		if s.y[anchor]-float64(slope*s.x[anchor]) < level {
			side = slice.Below
		}
		if pick/2 == 0 {
			first.wins[side]++
		} else {
			last.wins[side|slice.Ending]++
		}
	}
}

// widen leaves room for the charts that were not tried.
func (s *sketch) widen() {
	const margin = 0.1 // of the range, at each end
	seen := slices.Clone(s.groups)
	reach := 6*s.width()/slice.GroupBlocks + 1 // of the anchors and means that lie in other runs
	for g, r := range seen {
		if fromEnd := min(g, len(seen)-1-g); fromEnd < reach {
			for _, o := range seen[max(0, g-4*reach):min(len(seen), g+4*reach)] {
				r = r.union(o).union(slopes{-o.high, -o.low})
			}
		}
		// A level line must lie well inside the range of a flat stretch.
		size := max(math.Abs(r.low), math.Abs(r.high))
		pad := float64(margin*(r.high-r.low)) + float64(size*0x1p-20) + 0x1p-120
		s.groups[g] = noSlopes
		if size+pad < math.MaxFloat32/2 {
			stored := slice.SlopesAround(r.low-pad, r.high+pad)
			s.groups[g] = slopes{float64(stored.Low), float64(stored.High)}
		}
	}
}
