package sift

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/slice"
)

const (
	// epsilon covers sixteen roundings, and tiny every underflow.
	epsilon = 0x1p-49
	tiny    = 0x1p-1000

	// bytePrice is how many bytes of disk time a byte of detail must save in each chart, as it also takes space.
	bytePrice = 1.5
	// priorWins is how often a detail is taken to hold the pick beyond what the trials saw.
	priorWins = 0.15
	// A straight stretch is long enough for a link if it has half a block's steps, and at least so many.
	shortestLink = 4
)

// keeper decides which points of a page a sieve keeps. docs/internals/sieve.md says why no other can be a pick.
// Everything here speaks of the upper side: a point beats another if it is higher above a line of some slope.
type keeper struct {
	*sketch
	mayLink bool
	linker  linker
	draft   slice.SieveDraft
	blur    float64 // covers the rounding of any time of the page or its neighbours, times a slope of the group

	// These are of one block, and one side.
	side           int
	own            int   // in the run
	start          int32 // in the page
	x, y           []float64
	margin         float64 // covers the rounding of two heights
	unbeatenAfter  []int32 // by a later point of the block, at the greatest slope; descending
	unbeatenBefore []int32 // by an earlier one, at the least slope
	hull, kept     []int32
	details        [4][]int32
	negated        []float64
	arena          []int32 // holds the drafts' points
}

// page drafts the page that has some points, the first of which has an index in the run.
func (k *keeper) page(first int, c *points, next int64) *slice.SieveDraft {
	d := &k.draft
	*d = slice.SieveDraft{
		T: c.t, V: c.v, Next: next, Slopes: d.Slopes[:0], Candidates: d.Candidates[:0], Links: d.Links[:0], Details: d.Details[:0],
	}
	if k.Arcs {
		d.Slopes = append(d.Slopes, make([]slice.Slopes, (len(c.t)-1)/(slice.GroupBlocks<<k.BlockBits)+1)...)
		return d
	}
	k.arena = k.arena[:0]
	k.linker.clear()
	if k.mayLink {
		k.linker.find(c.t, c.v, max(k.blockLen()/2, shortestLink))
	}
	groupLen, latest := slice.GroupBlocks<<k.BlockBits, max(c.x[len(c.x)-1], k.peaks[above][len(k.blocks)-1].x, k.peaks[below][len(k.blocks)-1].x)
	for from := 0; from < len(c.t); from += groupLen {
		r, candidates, details := k.groups[(first+from)/groupLen], len(d.Candidates), len(d.Details)
		k.blur = float64(max(math.Abs(r.low), math.Abs(r.high))*latest*(2*epsilon)) + tiny
		to := min(len(c.t), from+groupLen)
		for i := from; i < to && r.low <= r.high && len(d.Candidates)-candidates <= slice.MaxGroupCandidates; i += k.blockLen() {
			j := min(len(c.t), i+k.blockLen())
			k.own, k.start, k.x = (first+i)>>k.BlockBits, int32(i), c.x[i:j]
			k.block(c.v[i:j], r)
		}
		if r.low > r.high || len(d.Candidates)-candidates > slice.MaxGroupCandidates { // on a smooth curve most points can win
			r, d.Details = noSlopes, d.Details[:details]
			d.Candidates = k.linker.appendEnds(d.Candidates[:candidates], from, to, 0)
			d.Candidates = d.Candidates[:candidates+len(slices.Compact(d.Candidates[candidates:]))]
		}
		if k.linker.holds(from, to) {
			r = allSlopes
		}
		d.Slopes = append(d.Slopes, slice.Slopes{Low: float32(r.low), High: float32(r.high)})
	}
	if len(k.linker.links) > 0 {
		for _, i := range d.Candidates {
			d.Links = append(d.Links, k.linker.steps[i])
		}
	}
	return d
}

// height returns about how high a point is above the line of a slope through the origin.
func height(x, y, slope float64) float64 { return y - float64(slope*x) }

// doubt returns how far off a height can be. It grows more slowly than the height does.
func (k *keeper) doubt(height float64) float64 { return float64(math.Abs(height)*epsilon) + k.blur }

// block adds the candidates and details of the block that has the values v.
func (k *keeper) block(v []float64, r slopes) {
	first := int(k.start)
	k.kept = k.kept[:0]
	var worths [4]int
	if !k.linker.holds(first, first+len(v)) {
		worths = k.sift(v, r)
	}
	if len(k.linker.links) > 0 {
		// A point inside a link is the block's top only if it is the block's first or last.
		k.kept = slices.DeleteFunc(k.kept, func(i int32) bool { return i > 0 && int(i) < len(v)-1 && k.isLinked(i) })
		k.kept = k.linker.appendEnds(k.kept, first, first+len(v), first)
	}
	if len(k.kept) == 0 {
		return
	}
	slices.Sort(k.kept)
	k.kept = slices.Compact(k.kept)
	for _, at := range k.kept {
		k.draft.Candidates = append(k.draft.Candidates, k.start+at)
	}
	for kind, points := range k.details {
		if worths[kind] >= slice.ListedBytes && len(points) > 0 {
			k.offer(slice.DetailKind(kind), points, worths[kind])
		}
	}
}

// isLinked reports whether a link leads on from the block's point i.
func (k *keeper) isLinked(i int32) bool { return k.linker.leadsOn(int(k.start + i)) }

// sift fills kept and details for the block that has the values v, as if there were no links. It returns the details' worths.
func (k *keeper) sift(v []float64, r slopes) (worths [4]int) {
	least, most := vector.Heights(k.x, v, r.low, r.high)
	tops := [2][2]float64{above: {least.High, most.High}, below: {-most.Low, -least.Low}}
	for k.side = above; k.side <= below; k.side++ {
		seen, before := r.seenFrom(k.side), len(k.kept)
		starting, ending := slice.DetailKind(k.side), slice.DetailKind(k.side)|slice.Ending
		k.details[starting], k.details[ending] = k.details[starting][:0], k.details[ending][:0]
		if k.hemmedIn(tops[k.side][0], tops[k.side][1], seen) { // as most blocks are
			continue
		}
		k.y, k.margin = v, 2*k.doubt(max(-least.Low, least.High, -most.Low, most.High))
		if k.side == below {
			k.negated = slices.Grow(k.negated[:0], len(v))[:len(v)]
			vector.Shift(k.negated, v, -1, 0)
			k.y = k.negated
		}
		k.findUnbeaten(seen)
		k.keepTops(seen)
		if kept := k.kept[before:]; len(kept) > 0 {
			// A detail is needed only if the edge falls beyond the block's top.
			worths[starting] = k.worth(starting, 1-float64(kept[0]+1)/float64(len(v)))
			worths[ending] = k.worth(ending, float64(kept[len(kept)-1])/float64(len(v)))
			if worths[starting] >= slice.ListedBytes {
				k.details[starting] = append(k.details[starting], k.reaching(k.unbeatenAfter, seen.high, k.barAfter(seen.high))...)
				slices.Reverse(k.details[starting])
			}
			if worths[ending] >= slice.ListedBytes {
				k.details[ending] = append(k.details[ending], k.reaching(k.unbeatenBefore, seen.low, k.barBefore(seen.low))...)
			}
		}
	}
	return worths
}

// findUnbeaten lists the points that no other of the block is sure to beat from one direction.
func (k *keeper) findUnbeaten(r slopes) {
	k.unbeatenAfter = vector.Records(slices.Grow(k.unbeatenAfter[:0], len(k.x)), k.x, k.y, r.high, k.margin, true)
	k.unbeatenBefore = vector.Records(slices.Grow(k.unbeatenBefore[:0], len(k.x)), k.x, k.y, r.low, k.margin, false)
}

// keepTops keeps the points that can be the top of the block, and then also of a bucket.
func (k *keeper) keepTops(r slopes) {
	hull, after := k.hull[:0], len(k.unbeatenAfter)-1
	for _, i := range k.unbeatenBefore {
		for after > 0 && k.unbeatenAfter[after] < i {
			after--
		}
		if k.unbeatenAfter[after] != i {
			continue
		}
		if n := len(hull); n >= 2 && k.y[i] == k.y[hull[n-1]] && k.y[i] == k.y[hull[n-2]] { // only the ends of a level stretch count
			hull[n-1] = i
			continue
		}
		for len(hull) >= 2 && k.under(hull[len(hull)-2], hull[len(hull)-1], i) {
			hull = hull[:len(hull)-1]
		}
		hull = append(hull, i)
	}
	k.hull = hull
	for at, i := range hull {
		own := r // the slopes at which its neighbours on the hull do not beat it
		if at > 0 {
			own.high = min(own.high, k.slopeBetween(hull[at-1], i).high)
		}
		if at+1 < len(hull) {
			own.low = max(own.low, k.slopeBetween(i, hull[at+1]).low)
		}
		if own.low > own.high {
			continue
		}
		x, y, middle := k.x[i], k.y[i], min(max((own.low+own.high)/2, own.low), own.high)
		if !k.hemmedIn(height(x, y, own.low), height(x, y, middle), slopes{own.low, middle}) ||
			!k.hemmedIn(height(x, y, middle), height(x, y, own.high), slopes{middle, own.high}) {
			k.kept = append(k.kept, i)
		}
	}
}

func (k *keeper) since(a, b int32) float64 {
	return float64(k.draft.T[k.start+b] - k.draft.T[k.start+a])
}

// under reports whether b is surely under the segment from a to c, or level with both.
func (k *keeper) under(a, b, c int32) bool {
	line, own := float64((k.y[c]-k.y[a])*k.since(a, b)), float64((k.y[b]-k.y[a])*k.since(a, c))
	return line-own > float64((math.Abs(line)+math.Abs(own))*epsilon)+tiny || k.y[a] == k.y[b] && k.y[b] == k.y[c]
}

// slopeBetween returns bounds on the slope from a to b.
func (k *keeper) slopeBetween(a, b int32) slopes {
	slope := (k.y[b] - k.y[a]) / k.since(a, b)
	doubt := float64(math.Abs(slope)*epsilon) + tiny
	return slopes{slope - doubt, slope + doubt}
}

// hemmedIn reports whether, at all the slopes, the block's points up to some heights at the least and the greatest
// are beaten on both sides, by points so close together that every bucket with one of them has one of those.
func (k *keeper) hemmedIn(atLeast, atGreatest float64, r slopes) bool {
	peaks := k.peaks[k.side]
	bar, b, stop := atLeast+float64(3*k.doubt(atLeast)), k.own-1, max(0, k.own-k.width())
	for b >= stop && height(peaks[b].x, peaks[b].y, r.low) <= bar {
		b--
	}
	if b < stop {
		return false
	}
	before := &peaks[b]
	bar, stop = atGreatest+float64(3*k.doubt(atGreatest)), min(len(peaks), b+k.width()+3)
	for b = k.own + 1; b < stop; b++ {
		if after := &peaks[b]; height(after.x, after.y, r.high) > bar {
			return after.index-before.index <= k.Points && after.t-before.t <= k.Nanos
		}
	}
	return false
}

// barAfter returns the greatest height among some later points that every bucket has which starts in the block.
func (k *keeper) barAfter(slope float64) float64 {
	bar, peaks, first, firstT := -math.MaxFloat64, k.peaks[k.side], k.own<<k.BlockBits, k.draft.T[k.start]
	for b := k.own + 1; b < len(peaks); b++ {
		p := &peaks[b]
		if p.index >= first+k.Points || p.t-firstT > k.Nanos {
			break
		}
		bar = max(bar, height(p.x, p.y, slope))
	}
	return bar
}

// barBefore is the same for earlier points, and buckets that end in the block.
func (k *keeper) barBefore(slope float64) float64 {
	bar, peaks, end, lastT := -math.MaxFloat64, k.peaks[k.side], k.own<<k.BlockBits+len(k.x), k.draft.T[int(k.start)+len(k.x)-1]
	for b := k.own - 1; b >= 0; b-- {
		p := &peaks[b]
		if p.index < end-k.Points || lastT-p.t > k.Nanos {
			break
		}
		bar = max(bar, height(p.x, p.y, slope))
	}
	return bar
}

// reaching leaves out the first of some ever higher points, while those are surely under a bar.
func (k *keeper) reaching(points []int32, slope, bar float64) []int32 {
	bar -= k.doubt(bar) + k.margin
	for len(points) > 0 && height(k.x[points[0]], k.y[points[0]], slope) < bar {
		points = points[1:]
	}
	return points
}

// worth returns the bytes that a detail's saved reads are worth, if it serves a share of the edges that cut its block.
func (k *keeper) worth(kind slice.DetailKind, share float64) int {
	b := &k.blocks[k.own]
	chance := (float64(b.wins[kind]) + priorWins) / float64(b.trials[kind/slice.Ending]+1)
	edges := float64(k.blockLen()) / (1.5 * float64(k.Points)) // that a chart has in the block
	return int(chance * share * edges * readBytes / bytePrice)
}

// offer drafts a detail, less the block's candidates and what links imply, unless it is plainly too long.
func (k *keeper) offer(kind slice.DetailKind, points []int32, worth int) {
	perByte, v := 4, k.draft.V[k.start:]
	if len(k.linker.links) > 0 {
		points = slices.DeleteFunc(points, k.isLinked)
	}
	if len(points) > 0 && v[points[0]] == v[points[len(points)-1]] {
		perByte = 64
	}
	if len(points) > min(slice.MaxDetail, len(k.kept)+perByte*max(0, worth-slice.ListedBytes-2)) {
		return
	}
	from, kept := len(k.arena), k.kept
	for _, i := range points {
		for len(kept) > 0 && kept[0] < i {
			kept = kept[1:]
		}
		if len(kept) == 0 || kept[0] != i {
			k.arena = append(k.arena, k.start+i)
		}
	}
	k.draft.Details = append(k.draft.Details, slice.DetailDraft{
		Block: int(k.start) >> k.BlockBits, Kind: kind, Candidate: k.start + k.kept[0], Points: k.arena[from:], Worth: worth,
	})
}
