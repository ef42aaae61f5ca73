package sift

import (
	"math"
	"slices"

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
	first int64 // its first time
	// Of the trial buckets that start and that end in the block, how many there were, and how many had their pick in it.
	trials [2]uint16
	wins   [4]uint16 // by slice.DetailKind
}

// total is a running sum. It keeps what rounding drops, so that a sentinel drowns no later difference.
type total struct{ high, low float64 }

func (t total) plus(x float64) total {
	high := t.high + x
	added := high - t.high
	return total{high, t.low + ((t.high - (high - added)) + (x - added))}
}

func (t total) since(o total) float64 { return (t.high - o.high) + (t.low - o.low) }

// sums are those of all the points before a block.
type sums struct {
	x float64
	y total
}

// slopes is a range of slopes, in value per nanosecond.
type slopes struct{ low, high float64 }

var (
	noSlopes  = slopes{math.Inf(1), math.Inf(-1)}
	allSlopes = slopes{math.Inf(-1), math.Inf(1)}
)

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
	n      int
	blocks []block
	sums   []sums     // has one more than there are blocks
	peaks  [2][]point // for each side, a point of each block that stands far out
	x, y   []float64  // both peaks of each block again, as they are
	groups []slopes
	// For the trial bucket that starts with each block: where it ends, and its anchor's place in x and y.
	ends, anchors []int32
}

// reset empties the sketch, and makes room for a run of n points.
func (s *sketch) reset(shape slice.Sieve, n int) {
	blocks := n>>shape.BlockBits + 1
	s.Sieve, s.n, s.blocks, s.sums = shape, 0, slices.Grow(s.blocks[:0], blocks), append(slices.Grow(s.sums[:0], blocks+1), sums{})
	s.x, s.y = slices.Grow(s.x[:0], 2*blocks), slices.Grow(s.y[:0], 2*blocks)
	for side := range s.peaks {
		s.peaks[side] = slices.Grow(s.peaks[side][:0], blocks)
	}
}

func (s *sketch) blockLen() int { return 1 << s.BlockBits }

// width returns how many blocks the smallest bucket has.
func (s *sketch) width() int { return max(s.Points>>s.BlockBits, 1) }

// add adds the next blocks. Only the run's last may be short.
func (s *sketch) add(c *points) {
	for at := 0; at < len(c.t) && !s.Arcs; at += s.blockLen() {
		end := min(len(c.t), at+s.blockLen())
		t, x, v := c.t[at:end], c.x[at:end], c.v[at:end]
		sumX, sumY, low, high := vector.Tally(x, v, s.trend())
		before := s.sums[len(s.blocks)]
		s.blocks, s.sums = append(s.blocks, block{first: t[0]}), append(s.sums, sums{before.x + sumX, before.y.plus(sumY)})
		s.peaks[above] = append(s.peaks[above], point{s.n + high, t[high], x[high], v[high]})
		s.peaks[below] = append(s.peaks[below], point{s.n + low, t[low], x[low], -v[low]})
		s.x, s.y, s.n = append(s.x, x[high], x[low]), append(s.y, v[high], v[low]), s.n+len(v)
	}
}

// trend returns the slope of the latest blocks. A counter's picks stand out from that, not from the level.
// It leaves out the very last, so that no block waits for the sums of the one before.
func (s *sketch) trend() float64 {
	b := len(s.blocks) - 2
	if b < 1 {
		return 0
	}
	late, early := s.sums[b:b+2], s.sums[max(0, b-s.width()):]
	return (late[1].y.since(late[0].y) - early[1].y.since(early[0].y)) / max(1, (late[1].x-late[0].x)-(early[1].x-early[0].x))
}

// trialWidths are the sizes of the trial buckets, in hundredths of the smallest. The next sieve takes over at 300.
var trialWidths = []int{105, 120, 135, 145, 155, 175, 205, 245, 300}

// guess walks the sketch with buckets of several sizes, from every start.
func (s *sketch) guess() {
	if s.Arcs { // which serve every slope
		return
	}
	s.groups = make([]slopes, (len(s.blocks)-1)/slice.GroupBlocks+1)
	for k := range s.groups {
		s.groups[k] = noSlopes
	}
	n := len(s.blocks)
	s.ends, s.anchors = slices.Grow(s.ends[:0], n)[:n], slices.Grow(s.anchors[:0], n)[:n]
	byTime := s.isIrregular()
	for k, hundredths := range trialWidths {
		width := max(1, (s.Points*hundredths/100+s.blockLen()/2)>>s.BlockBits)
		for b := range s.ends {
			s.ends[b] = int32(b + width)
		}
		s.walk()
		if byTime && k%2 == 0 {
			s.endByTime(s.Nanos / 100 * int64(hundredths))
			s.walk()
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

func (s *sketch) endByTime(nanos int64) {
	end := 0
	for b := range s.ends {
		for end = max(end, b+1); end < len(s.ends) && s.blocks[end].first-s.blocks[b].first < nanos; {
			end++
		}
		s.ends[b] = int32(end)
	}
}

// walk draws a chart from every start. It takes the buckets in the order of their first blocks, so that each belongs
// to another chart than the one before, and need not wait for it.
func (s *sketch) walk() {
	ends, n := s.ends, int32(len(s.ends))
	for b := range s.anchors {
		s.anchors[b] = int32(2*(b-1) + b%2)
	}
	for b := int32(1); b < n && ends[b] < n && ends[ends[b]] < n; b++ {
		end, anchor := ends[b], s.anchors[b]
		from, to, count := &s.sums[end], &s.sums[ends[end]], float64(int(ends[end]-end)<<s.BlockBits)
		x, y := s.x[anchor], s.y[anchor]
		slope := (to.y.since(from.y) - float64(count*y)) / max(count, to.x-from.x-float64(count*x))
		touched := s.groups[b/slice.GroupBlocks : (end-1)/slice.GroupBlocks+1]
		for g := range touched {
			if r := &touched[g]; slope < r.low || slope > r.high {
				*r = r.union(slopes{slope, slope})
			}
		}
		level := y - float64(slope*x)
		pick := 2*b + int32(vector.AboutFarthest(s.x[2*b:2*end], s.y[2*b:], slope, level))
		s.anchors[end] = pick
		first, last := &s.blocks[b], &s.blocks[end-1]
		first.trials[0]++
		last.trials[1]++
		if pick/2 != b && pick/2 != end-1 {
			continue
		}
		var side slice.DetailKind
		if s.y[pick]-float64(slope*s.x[pick]) < level {
			side = slice.Below
		}
		if pick/2 == b {
			first.wins[side]++
		} else {
			last.wins[side|slice.Ending]++
		}
	}
}

// widen leaves a margin for the charts that were not tried.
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
