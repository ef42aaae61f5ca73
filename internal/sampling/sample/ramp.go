package sample

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/base/exact"
	"github.com/shardline/shardline/internal/format/slice"
)

// On a ramp in decimal steps, only the roundings of the values decide a pick. Between two powers of two those repeat, so
// the pick is in the first or the last period of its bucket. docs/internals/error-bound.md has the proof.

const (
	// A period has at most longestPeriod points.
	longestPeriod = 125
	// rampBuckets is how many buckets have the heads of their leaves read at a time.
	rampBuckets = 32
	// Other ways cost less for buckets of fewer or more points than these, and for a run of over rampBytes for each.
	shortestOnRamp, longestOnRamp, rampBytes = slice.LeafLen, 64 * slice.LeafLen, 0.5
)

// walkRamp fills picks while their buckets, and those after them, lie on one ramp. It returns how many it did.
func (p *Part) walkRamp(picks []Point, edges []int, anchor Point) (done int) {
	edges = edges[:min(len(edges), len(picks)+2, rampBuckets+2)]
	g := p.groupOf(edges[0])
	if len(edges) < 3 || !g.hasInOneRun(edges[2]) {
		return 0
	}
	if n := edges[1] - edges[0]; n < shortestOnRamp || n > longestOnRamp || g.sources[0].run.BytesPerPoint() > rampBytes {
		return 0
	}
	s := &g.sources[0]
	shift := s.from - g.start
	end := min(edges[len(edges)-1], g.end) + shift
	ramp, err := s.open().Ramp((edges[0]+shift)/slice.LeafLen, (end+slice.LeafLen-1)/slice.LeafLen)
	must(err)
	period := ramp.Period()
	for ; done+2 < len(edges) && edges[done+2]+shift <= min(ramp.End, end) && period <= longestPeriod; done++ {
		i, j, k := edges[done]+shift, edges[done+1]+shift, edges[done+2]+shift
		if min(j-i, k-j) < 2*period || !repeats(ramp.Value(i), ramp.Value(k-1)) {
			break
		}
		p.next = Sum{}
		p.next.addRamp(&ramp, j, k, period)
		p.triangle.reset(anchor, &p.next)
		ends := appendRamp(appendRamp(p.spare.slice(0, 0), &ramp, i, i+period), &ramp, j-period, j)
		anchor = p.triangle.best(p.farthest, ends.t, ends.v, p.triangle.line.reachOf(ends.t[0], ends.t[len(ends.t)-1]))
		picks[done], p.spare = anchor, ends
	}
	return done
}

// repeats reports whether the values between two have one sign and one exponent, and so the same last place.
func repeats(first, last float64) bool {
	return first != 0 && (math.Float64bits(first)^math.Float64bits(last))>>52 == 0
}

func appendRamp(dst columns, r *slice.Ramp, i, j int) columns {
	n := len(dst.t)
	dst = columns{slices.Grow(dst.t, j-i)[:n+j-i], slices.Grow(dst.v, j-i)[:n+j-i]}
	r.Points(dst.t[n:], dst.v[n:], i)
	return dst
}

// addRamp adds the points [i, j) of a ramp, which repeat and are over a period.
func (s *Sum) addRamp(r *slice.Ramp, i, j, period int) {
	n, first := int64(j-i), r.Value(i)
	periods, rest := n/int64(period), n%int64(period)
	var inPeriod, inRest int64 // the values' offsets from the first, in last places
	for k := range period {
		if int64(k) == rest {
			inRest = inPeriod
		}
		inPeriod += int64(math.Float64bits(r.Value(i+k)) - math.Float64bits(first))
	}
	lastPlace := math.Copysign(first-math.Float64frombits(math.Float64bits(first)^1), first)
	s.n += n
	s.t = s.t.Add(exact.Mul64(n, r.Time(i))).Add(exact.Mul64(n*(n-1)/2, r.Time(i+1)-r.Time(i)))
	s.v.AddTimes(first, n)
	s.v.AddTimes(r.Value(i+period)-first, periods*(periods-1)/2*int64(period)+periods*rest)
	s.v.AddTimes(lastPlace*float64(periods), inPeriod)
	s.v.AddTimes(lastPlace, inRest)
}
