package function

import (
	"math"

	"github.com/shardline/shardline/internal/sql/value"
)

// IsOrderedSet reports whether an aggregate is called with WITHIN GROUP. Here its ordered value is its first argument.
func IsOrderedSet(name string) bool {
	return name == "percentile_cont" || name == "percentile_disc" || name == "mode"
}

func (t table) addStatistics() {
	const f8 = value.Float8
	for names, kind := range map[string]spread{
		"var_pop": {}, "stddev_pop": {root: true}, "variance var_samp": {lost: 1}, "stddev stddev_samp": {lost: 1, root: true},
	} {
		for _, of := range numberTypes {
			if isFloat(of) {
				addAggregate(t, names, f8, moments{finish: kind.ofFloats}, of)
			} else {
				addAggregate(t, names, value.Numeric, decimalMoments{kind: kind, integers: isInteger(of)}, of)
			}
		}
	}
	// The first argument is y, and the second x.
	for name, finish := range map[string]func(m *moments) (float64, bool){
		"covar_pop":      func(m *moments) (float64, bool) { return m.xy / m.n, true },
		"covar_samp":     func(m *moments) (float64, bool) { return m.xy / (m.n - 1), m.n > 1 },
		"corr":           func(m *moments) (float64, bool) { return m.xy / math.Sqrt(m.xx*m.yy), m.xx != 0 && m.yy != 0 },
		"regr_slope":     func(m *moments) (float64, bool) { return m.xy / m.xx, m.xx != 0 },
		"regr_intercept": func(m *moments) (float64, bool) { return (m.y - m.x*m.xy/m.xx) / m.n, m.xx != 0 },
		"regr_r2": func(m *moments) (float64, bool) {
			if m.yy == 0 {
				return 1, m.xx != 0
			}
			return m.xy * m.xy / (m.xx * m.yy), m.xx != 0
		},
	} {
		addAggregate(t, name, f8, moments{finish: finish}, f8, f8)
	}
	addAggregate(t, "percentile_cont", f8, percentile{collection{order: value.Comparer(f8), finish: continuousPercentile}}, f8, f8).takingNulls()
	for _, of := range plainTypes {
		if CheckComparable(of) == nil {
			addAggregate(t, "percentile_disc", of, percentile{collection{order: value.Comparer(of), finish: discretePercentile}}, of, f8).takingNulls()
			addAggregate(t, "mode", of, collection{order: value.Comparer(of), finish: mode(of)}, of)
		}
	}
}

// spread is a variance or a standard deviation, with so many degrees of freedom lost.
type spread struct {
	lost int64
	root bool
}

func (s spread) ofFloats(m *moments) (float64, bool) {
	variance := m.xx / (m.n - float64(s.lost))
	if s.root {
		variance = math.Sqrt(variance)
	}
	return variance, m.n > float64(s.lost)
}

// moments has sums, and sums of products of deviations, by the method of Youngs and Cramer.
// PostgreSQL uses it too, so rows in the same order give the same bits. With one argument, x and y are the same.
type moments struct {
	n, x, y, xx, yy, xy float64
	finish              func(*moments) (_ float64, defined bool)
}

func (m *moments) Add(a []value.Value) (int, error) {
	y, x := a[0].Float(), a[len(a)-1].Float()
	m.n, m.x, m.y = m.n+1, m.x+x, m.y+y
	if m.n > 1 {
		dx, dy, scale := float64(x*m.n)-m.x, float64(y*m.n)-m.y, 1/(m.n*(m.n-1))
		if len(a) == 1 {
			m.xx += dx * dx / (m.n * (m.n - 1))
		} else {
			m.xx, m.yy, m.xy = m.xx+float64(dx*dx*scale), m.yy+float64(dy*dy*scale), m.xy+float64(dx*dy*scale)
		}
	}
	if !isFinite(m.x) || !isFinite(m.y) || !isFinite(m.xx) || !isFinite(m.yy) {
		return 0, value.Unsupported("a statistic of values that are infinite, NaN or so large")
	}
	return 0, nil
}

func (m *moments) Result(*value.Settings) (value.Value, error) {
	if result, defined := m.finish(m); defined && m.n > 0 {
		return value.NewFloat(result), nil
	}
	return value.Null, nil
}

type decimalMoments struct {
	sum, squares decimal
	n            int64
	kind         spread
	integers     bool
}

func (m *decimalMoments) Add(a []value.Value) (int, error) {
	x := wholeDecimal(a[0].Int())
	if !m.integers {
		x = decimalOf(a[0])
	}
	if m.n++; m.n == 1 {
		m.sum, m.squares = x, x.times(x)
	} else {
		m.sum, m.squares = m.sum.plus(x), m.squares.plus(x.times(x))
	}
	return 0, nil
}

func (m *decimalMoments) Result(*value.Settings) (value.Value, error) {
	if m.n <= m.kind.lost {
		return value.Null, nil
	}
	n := wholeDecimal(m.n)
	deviations := n.times(m.squares).minus(m.sum.times(m.sum))
	if deviations.sign() <= 0 {
		return scaledInteger(0, 0), nil
	}
	variance := deviations.over(n.times(wholeDecimal(m.n - m.kind.lost)))
	if m.kind.root {
		return variance.root(variance.scale).value()
	}
	return variance.value()
}

// percentile collects values, and checks the fraction even if they are all null.
type percentile struct{ collection }

func (p *percentile) Add(a []value.Value) (int, error) {
	if fraction := a[1].Float(); !(fraction >= 0 && fraction <= 1) {
		return 0, value.Errorf(numberOutOfRange, "percentile value %g is not between 0 and 1", fraction)
	}
	if a[0].IsNull() || a[1].IsNull() {
		return 0, nil
	}
	return p.collection.Add(a)
}

func continuousPercentile(values []value.Value, fraction value.Value) (value.Value, error) {
	place := float64(fraction.Float() * float64(len(values)-1))
	below := math.Floor(place)
	if place == below {
		return values[int(below)], nil
	}
	low, high := values[int(below)].Float(), values[int(below)+1].Float()
	return value.NewFloat(low + float64((place-below)*(high-low))), nil
}

func discretePercentile(values []value.Value, fraction value.Value) (value.Value, error) {
	return values[max(0, int(math.Ceil(fraction.Float()*float64(len(values))))-1)], nil
}

// mode is the least of the most frequent values.
func mode(of value.Type) func([]value.Value, value.Value) (value.Value, error) {
	return func(values []value.Value, _ value.Value) (best value.Value, _ error) {
		compare, start, longest := value.Comparer(of), 0, 0
		for i, v := range values {
			if compare(v, values[start]) != 0 {
				start = i
			}
			if i+1-start > longest {
				best, longest = values[start], i+1-start
			}
		}
		return best, nil
	}
}
