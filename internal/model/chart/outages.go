package chart

import (
	"math"
	"slices"
)

const (
	// outageIntervals is how many mean intervals even the steadiest sensor may be silent for.
	outageIntervals = 5
	// surprise is -ln of the chance that a sensor with exponential intervals is given any outage that it never had.
	surprise = 10
	// fewestForPace is how many intervals it takes to show a pace.
	fewestForPace = 8
)

// VisibleGap returns the width of one point on a chart of [start, end): the shortest silence that could show on it.
func VisibleGap(start, end int64, points int) int64 {
	return int64(min(uint64(end-start)/uint64(points), math.MaxInt64-1)) + 1
}

// VisibleGap returns the same for a request. On the grid it is the step, which stored summaries can answer.
func (r *Request) VisibleGap() int64 {
	if step := r.Drawn().Step; step != 0 {
		return int64(min(step, math.MaxInt64))
	}
	return VisibleGap(r.Start, r.End, r.Points)
}

// KeepOutages drops the gaps that the series' own pace explains. Its Gaps must be all that are longer than listed.
//
// The longest of n random intervals grows as ln n, so no fixed multiple of the usual interval will do. A gap is
// an outage if it is far out in the tail of the shorter intervals, by their mean and their spread. Dropouts inflate both,
// so a sensor that keeps a period is also judged by that.
func (l *Line) KeepOutages(listed int64) {
	if len(l.Gaps) == 0 {
		return
	}
	longest, silent := l.longestUsual(float64(listed)), l.silences()
	outages := l.Gaps[:0]
	for rest := l.Gaps; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].BeforeT == rest[n-1].AfterT {
			n++
		}
		limit := longest
		if n >= fewestForPace { // nothing but gaps: the sensor has slowed down
			limit = max(limit, pace{}.longest(lengths(rest[:n])))
		}
		for i, g := range rest[:n] {
			if silent[i] || distance(g.BeforeT, g.AfterT) > limit {
				outages = append(outages, g)
			}
		}
		rest, silent = rest[n:], silent[n:]
	}
	l.Gaps = outages
}

// longestUsual returns the longest interval that fits the whole line's pace.
func (l *Line) longestUsual(listed float64) float64 {
	steps := l.steps()
	if l.RawPoints == int64(len(l.T)) {
		return pace{}.longest(steps)
	}
	// Of the intervals that are not gaps, a sample tells only the number and the sum.
	gaps := lengths(l.Gaps)
	span := uint64(l.T[len(l.T)-1] - l.T[0])
	for _, g := range l.Gaps {
		span -= uint64(g.AfterT - g.BeforeT)
	}
	short := pace{count: float64(l.RawPoints-1) - float64(len(gaps)), sum: float64(span)}
	if short.count > 0 {
		mean := short.sum / short.count
		short.squares = float64(short.sum * mean)
		if !onGrid(steps, mean) {
			spread := spreadBelow(listed, mean, short.count, float64(len(gaps)))
			short.squares += float64(short.count * spread * spread)
		}
	}
	return short.longest(gaps)
}

// spreadBelow estimates the standard deviation of count intervals of which only the mean is known, and that so many
// more are longer than listed. It takes them for exponential, unless that would have made more of them so long.
func spreadBelow(listed, mean, count, longer float64) float64 {
	excess := max(0, listed-mean)
	spread := min(mean, math.Sqrt(mean*excess)) // no values between 0 and listed have more
	if rarity := logarithm((count + longer) / (longer + 1)); rarity > 2 {
		spread = min(spread, excess/(rarity-1)) // as if they were exponential after a fixed time
	}
	return spread
}

// onGrid reports whether most steps are whole multiples of one period, which is close to mean.
func onGrid(steps []float64, mean float64) bool {
	const tolerance = 0.15 // of a period, which random times meet 3 times in 10
	if len(steps) < 4*fewestForPace {
		return false
	}
	// A few missed readings raise the mean, but not the median of these.
	periods := make([]float64, len(steps))
	for i, step := range steps {
		periods[i] = step / max(1, math.Round(step/mean))
	}
	slices.Sort(periods)
	period, near := periods[len(periods)/2], 0
	for _, step := range steps {
		if math.Abs(math.Remainder(step, period)) <= tolerance*period && step > period/2 {
			near++
		}
	}
	return 3*near >= 2*len(steps)
}

// pace sums up the intervals that are taken to be usual.
type pace struct{ count, sum, squares float64 }

// longest adds intervals, shortest first, while they fit, and returns the longest that would. It sorts them.
func (p pace) longest(intervals []float64) float64 {
	slices.Sort(intervals)
	total := p.count + float64(len(intervals))
	spreads := logarithm(total) + surprise
	for i, length := range intervals {
		if len(intervals)-i <= mostOutages(total) && length > p.limit(spreads) {
			break
		}
		p = pace{p.count + 1, p.sum + length, p.squares + float64(length*length)}
	}
	return p.limit(spreads)
}

// mostOutages returns how many of so many intervals can be exceptions. What happens more often is none, however long it is.
func mostOutages(total float64) int { return int(max(total/5, min(total/2, fewestForPace))) }

func (p pace) limit(spreads float64) float64 {
	mean := p.sum / p.count
	spread := math.Sqrt(max(0, p.squares/p.count-float64(mean*mean)))
	return max(outageIntervals*mean, mean+float64(spreads*spread)) // the conversions forbid fused operations, which differ by CPU
}

// logarithm is within 0.0002 of math.Log, whose last bit differs by CPU.
func logarithm(x float64) float64 {
	fraction, exponent := math.Frexp(x)
	z := (fraction - 1) / (fraction + 1)
	return float64(float64(exponent)*math.Ln2) + float64(2*z*(1+z*z/3+z*z*z*z/5))
}

func distance(from, to int64) float64 { return float64(uint64(to - from)) }

func lengths(gaps []Gap) []float64 {
	all := make([]float64, len(gaps))
	for i, g := range gaps {
		all[i] = distance(g.BeforeT, g.AfterT)
	}
	return all
}

// steps returns the intervals between the line's points.
func (l *Line) steps() []float64 {
	steps := make([]float64, len(l.T)-1)
	for i := range steps {
		steps[i] = distance(l.T[i], l.T[i+1])
	}
	return steps
}
