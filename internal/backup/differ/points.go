package differ

import "math"

// Points are in time order. They have either V or Text.
type Points struct {
	T    []int64
	V    []float64
	Text []string
}

// Append adds the points i to j of others, and returns about the memory that they take.
func (p *Points) Append(from Points, i, j int) (bytes int64) {
	p.T = append(p.T, from.T[i:j]...)
	if from.Text == nil {
		p.V = append(p.V, from.V[i:j]...)
		return 16 * int64(j-i)
	}
	p.Text = append(p.Text, from.Text[i:j]...)
	for _, s := range from.Text[i:j] {
		bytes += 24 + int64(len(s))
	}
	return bytes
}

// Patch turns some points into others: erase [First, Last] unless that is empty, and then write Missing.
type Patch struct {
	First, Last int64
	Missing     Points
}

// Compare returns a patch with one span to erase, as each takes a tombstone.
func Compare(have, want Points) Patch {
	p, k := Patch{First: math.MaxInt64, Last: math.MinInt64}, 0
	for i, t := range have.T {
		for k < len(want.T) && want.T[k] < t {
			k++
		}
		if k == len(want.T) || want.T[k] != t || !sameValue(&have, &want, i, k) {
			p.First, p.Last = min(p.First, t), t
		}
	}
	i := 0
	for k, t := range want.T {
		for i < len(have.T) && have.T[i] < t {
			i++
		}
		if i == len(have.T) || have.T[i] != t || p.First <= t && t <= p.Last {
			p.Missing.Append(want, k, k+1)
		}
	}
	return p
}

func sameValue(a, b *Points, i, k int) bool {
	if a.Text != nil {
		return a.Text[i] == b.Text[k]
	}
	return math.Float64bits(a.V[i]) == math.Float64bits(b.V[k])
}
