package importer

import (
	"slices"
	"time"
)

// timePair is a row's own time, and the one in another of its columns.
type timePair struct{ row, other time.Time }

// extremeEvidence is what the cells say of a column that is headed as the time of an extreme.
type extremeEvidence struct {
	strays bool // its times leave the intervals of their rows, which those of an extreme cannot
	// A sensor's own clock takes even steps. Neither is set if there are too few times to tell.
	even, uneven bool
}

// stampPair is a timePair as it is written.
type stampPair struct{ row, other stamp }

func (f timeFinder) appendPair(pairs []stampPair, r *row, column, best int) []stampPair {
	row, okRow := f.times.glance(r.cell(best))
	if other, ok := f.times.glance(r.cell(column)); ok && okRow {
		return append(pairs, stampPair{row, other})
	}
	return pairs
}

// weighExtreme goes by the table's sample.
func (f timeFinder) weighExtreme(column, best int) extremeEvidence {
	var pairs []stampPair
	for i := range f.sample {
		pairs = f.appendPair(pairs, &f.sample[i], column, best)
	}
	return weighStamps(pairs)
}

// weighStamps takes dates in whichever order suits them.
func weighStamps(stamps []stampPair) (found extremeEvidence) {
	for _, swap := range []bool{false, true} {
		valid := true
		read := func(st stamp) time.Time {
			if swap && st.swappable {
				st = st.swapped()
			}
			valid = valid && (!st.swappable || st.month <= 12)
			return st.instant()
		}
		pairs := make([]timePair, len(stamps))
		for i, p := range stamps {
			pairs[i] = timePair{read(p.row), read(p.other)}
		}
		if valid {
			if found = weighPairs(pairs); !found.strays {
				break
			}
		}
	}
	return found
}

// strayWatch weighs all rows of an extreme's time, in stretches that overlap, so that none is too short to judge.
type strayWatch struct {
	latest []stampPair
	seen   bool
}

const strayStretch = 1000

func (w *strayWatch) observe(f timeFinder, r *row, column, best int) {
	if w.latest = f.appendPair(w.latest, r, column, best); len(w.latest) == 2*strayStretch {
		w.seen = w.strays()
		w.latest = slices.Delete(w.latest, 0, strayStretch)
	}
}

func (w *strayWatch) strays() bool { return w != nil && (w.seen || weighStamps(w.latest).strays) }

// weighPairs counts each of the other times once, since the extreme of a day so far stays until it is beaten.
func weighPairs(pairs []timePair) extremeEvidence {
	var rows, others []time.Time
	for _, p := range pairs {
		rows = append(rows, p.row)
	}
	step := median(stepsOf(rows))
	if step == 0 {
		return extremeEvidence{}
	}
	strays, seen := 0, map[time.Time]bool{}
	for i, p := range pairs {
		carried := i == 0 && p.other.Before(p.row) && pairs[1].other.Equal(p.other) // from before the file
		if !seen[p.other] && !carried {
			others = append(others, p.other)
			// A row may be stamped at either end of its interval, and a weather service's day runs into the next.
			strays += oneIf(p.other.Sub(p.row).Abs() > step+step/2)
		}
		seen[p.other] = true
	}
	steps := stepsOf(others)
	usual := median(steps)
	even := 0
	for _, s := range steps {
		even += oneIf((s - usual).Abs() <= step/50)
	}
	// A few may stray, as after a gap or where a logger had no value.
	enough := len(steps) > 1
	return extremeEvidence{strays: 5*strays > len(others), even: enough && 2*even > len(steps), uneven: enough && 2*even <= len(steps)}
}

// stepsOf returns the distances between the distinct times, shortest first.
func stepsOf(times []time.Time) (steps []time.Duration) {
	times = slices.CompactFunc(slices.SortedFunc(slices.Values(times), time.Time.Compare), time.Time.Equal)
	for i := 1; i < len(times); i++ {
		steps = append(steps, times[i].Sub(times[i-1]))
	}
	slices.Sort(steps)
	return steps
}

func median(sorted []time.Duration) time.Duration {
	if len(sorted) == 0 {
		return 0
	}
	return sorted[len(sorted)/2]
}
