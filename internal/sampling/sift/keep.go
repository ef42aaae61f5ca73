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

	// bytePrice is how many bytes of disk time a byte of detail must save in each chart, as it also takes room.
	bytePrice = 3
	// priorWins is how often a detail is taken to hold the pick beyond what the trials saw.
	priorWins = 0.15
)

// keeper decides which points of a page a sieve keeps. docs/sieve.md says why no other can be a pick.
// Everything here speaks of the upper side: a point beats another if it is higher above a line of some slope.
type keeper struct {
	*sketch
	draft slice.SieveDraft
	first int // the page's first point in the run

	// These are of one block, and one side.
	side           int
	start          int32 // in the page
	x, y           []float64
	unbeatenAfter  []int32 // by a later point of the block, at the greatest slope; descending
	unbeatenBefore []int32 // by an earlier one, at the least slope
	hull, kept     []int32
	details        [4][]int32
	arena          []int32 // holds the drafts' points
}

// height returns bounds on how high a point is above the line of a slope through the origin.
func height(x, y, slope float64) (low, high float64) {
	drop := float64(slope * x)
	doubt := float64((math.Abs(y)+math.Abs(drop))*epsilon) + tiny
	return y - drop - doubt, y - drop + doubt
}

// page drafts the page that has the points t, v.
func (k *keeper) page(first int, t []int64, v []float64, next int64) *slice.SieveDraft {
	d := &k.draft
	*d = slice.SieveDraft{T: t, V: v, Next: next, Slopes: d.Slopes[:0], Candidates: d.Candidates[:0], Details: d.Details[:0]}
	k.first, k.arena = first, k.arena[:0]
	groupLen := slice.GroupBlocks << k.BlockBits
	for from := 0; from < len(t); from += groupLen {
		r, candidates, details := k.groups[(first+from)/groupLen], len(d.Candidates), len(d.Details)
		for i := from; i < min(len(t), from+groupLen) && r.low <= r.high && len(d.Candidates)-candidates <= slice.MaxGroupCandidates; i += k.blockLen() {
			k.block(i, min(len(t), i+k.blockLen()), r)
		}
		if len(d.Candidates)-candidates > slice.MaxGroupCandidates { // on a smooth curve most points can win
			r, d.Candidates, d.Details = noSlopes, d.Candidates[:candidates], d.Details[:details]
		}
		d.Slopes = append(d.Slopes, slice.Slopes{Low: float32(r.low), High: float32(r.high)})
	}
	return d
}

// block adds the candidates and details of the page's points [i, j).
func (k *keeper) block(i, j int, r slopes) {
	d := &k.draft
	k.start, k.kept = int32(i), k.kept[:0]
	k.x, k.y = slices.Grow(k.x[:0], j-i)[:j-i], append(k.y[:0], d.V[i:j]...)
	size := uint64(0)
	for at, t := range d.T[i:j] {
		k.x[at], size = float64(t-k.origin), max(size, math.Float64bits(math.Abs(k.y[at])))
	}
	steepest := max(math.Abs(r.low), math.Abs(r.high))
	margin := float64((math.Float64frombits(size)+float64(steepest*k.x[j-i-1]))*(2*epsilon)) + 2*tiny
	var shares [4]float64
	for k.side = above; k.side <= below; k.side++ {
		seen, before := r.seenFrom(k.side), len(k.kept)
		k.findUnbeaten(seen, margin)
		k.keepTops(seen)
		starting, ending := slice.DetailKind(k.side), slice.DetailKind(k.side)|slice.Ending
		k.details[starting], k.details[ending] = k.details[starting][:0], k.details[ending][:0]
		if tops := k.kept[before:]; len(tops) > 0 {
			k.findDetails(&k.details[starting], &k.details[ending], seen)
			// A detail is needed only if the edge falls beyond the block's top.
			shares[starting], shares[ending] = 1-float64(tops[0]+1)/float64(j-i), float64(tops[len(tops)-1])/float64(j-i)
		}
		for at, y := range k.y {
			k.y[at] = -y
		}
	}
	slices.Sort(k.kept)
	k.kept = slices.Compact(k.kept)
	for _, at := range k.kept {
		d.Candidates = append(d.Candidates, k.start+at)
	}
	for kind, points := range k.details {
		if len(points) > 0 {
			k.offer(slice.DetailKind(kind), points, shares[kind])
		}
	}
}

// findUnbeaten lists the points that no other of the block is sure to beat from one direction.
func (k *keeper) findUnbeaten(r slopes, margin float64) {
	k.unbeatenAfter = vector.Records(slices.Grow(k.unbeatenAfter[:0], len(k.x)), k.x, k.y, r.high, margin, true)
	k.unbeatenBefore = vector.Records(slices.Grow(k.unbeatenBefore[:0], len(k.x)), k.x, k.y, r.low, margin, false)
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
		middle := min(max((own.low+own.high)/2, own.low), own.high)
		if own.low <= own.high && !(k.hemmedIn(i, slopes{own.low, middle}) && k.hemmedIn(i, slopes{middle, own.high})) {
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

func (k *keeper) blockIndex() int { return (k.first + int(k.start)) >> k.BlockBits }

// hemmedIn reports whether, at all the slopes, point i is beaten on both sides by points so close together that
// every bucket with i has one of them.
func (k *keeper) hemmedIn(i int32, r slopes) bool {
	own := k.blockIndex()
	beater := func(slope float64, step int) *point {
		_, top := height(k.x[i], k.y[i], slope)
		for b, left := own+step, k.width(); b >= 0 && b < len(k.blocks) && left > 0; b, left = b+step, left-1 {
			p := &k.blocks[b].peaks[k.side]
			if low, _ := height(p.x, p.y, slope); low > top {
				return p
			}
		}
		return nil
	}
	before := beater(r.low, -1)
	if before == nil {
		return false
	}
	after := beater(r.high, 1)
	return after != nil && after.index-before.index <= k.Points && after.t-before.t <= k.Nanos
}

// findDetails lists the points that can be the top of a bucket that starts in the block, and of one that ends in it.
func (k *keeper) findDetails(starting, ending *[]int32, r slopes) {
	own, n := k.blockIndex(), len(k.x)
	first, firstT, lastT := own<<k.BlockBits, k.draft.T[k.start], k.draft.T[int(k.start)+n-1]
	bar := math.Inf(-1)
	for b := own + 1; b < len(k.blocks); b++ {
		p := &k.blocks[b].peaks[k.side]
		if p.index >= first+k.Points || p.t-firstT > k.Nanos {
			break
		}
		if low, _ := height(p.x, p.y, r.high); low > bar {
			bar = low
		}
	}
	*starting = k.appendReaching(*starting, k.unbeatenAfter, r.high, bar)
	slices.Reverse(*starting)
	bar = math.Inf(-1)
	for b := own - 1; b >= 0; b-- {
		p := &k.blocks[b].peaks[k.side]
		if p.index < first+n-k.Points || lastT-p.t > k.Nanos {
			break
		}
		if low, _ := height(p.x, p.y, r.low); low > bar {
			bar = low
		}
	}
	*ending = k.appendReaching(*ending, k.unbeatenBefore, r.low, bar)
}

func (k *keeper) appendReaching(dst, points []int32, slope, bar float64) []int32 {
	for _, i := range points {
		if _, high := height(k.x[i], k.y[i], slope); high >= bar {
			dst = append(dst, i)
		}
	}
	return dst
}

// offer drafts a detail, less the block's candidates, with the bytes that the reads it saves are worth.
func (k *keeper) offer(kind slice.DetailKind, points []int32, share float64) {
	from, kept := len(k.arena), k.kept
	for _, i := range points {
		for len(kept) > 0 && kept[0] < i {
			kept = kept[1:]
		}
		if len(kept) == 0 || kept[0] != i {
			k.arena = append(k.arena, k.start+i)
		}
	}
	b := &k.blocks[k.blockIndex()]
	chance := (float64(b.wins[kind]) + priorWins) / float64(b.trials[kind/slice.Ending]+1)
	edges := float64(k.blockLen()) / (1.5 * float64(k.Points)) // that a chart has in the block
	worth := int(chance * share * edges * readBytes / bytePrice)
	points = k.arena[from:]
	if len(points) > min(slice.MaxDetail, 64*worth) {
		k.arena = k.arena[:from] // on a flat signal every point is offered four times
		return
	}
	k.draft.Details = append(k.draft.Details, slice.DetailDraft{Block: int(k.start) >> k.BlockBits, Kind: kind, Points: points, Worth: worth})
}
