package retention

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/series"
)

// MaxValues is how many a series spares. It gains one each time that a cut-off goes back past the last.
const MaxValues = 8

// Values are those that a series spares, by time: the last before its cut-off, and those that lie in the kept time since a
// cut-off has gone back. They are shared, so nothing changes them in place.
type Values []Value

// ValuesOf returns a list of one, or of none.
func ValuesOf(v Value) Values {
	if !v.Has {
		return nil
	}
	return Values{v}
}

func (all Values) search(t int64) (at int, found bool) {
	return slices.BinarySearchFunc(all, t, func(v Value, t int64) int { return cmp.Compare(v.T, t) })
}

// Last returns the latest, or none.
func (all Values) Last() Value {
	if len(all) == 0 {
		return Value{}
	}
	return all[len(all)-1]
}

// TextBytes returns the length of all their strings.
func (all Values) TextBytes() (bytes int64) {
	for _, v := range all {
		bytes += int64(len(v.Text))
	}
	return bytes
}

// Before returns the latest of those before a time, or none.
func (all Values) Before(t int64) Value {
	at, _ := all.search(t)
	return all[:at].Last()
}

// Within returns those in [first, last].
func (all Values) Within(first, last int64) Values {
	from, _ := all.search(first)
	to, found := all.search(last)
	if found {
		to++
	}
	return all[from:max(from, to):max(from, to)]
}

// Meets reports whether any lies in [first, last].
func (all Values) Meets(first, last int64) bool { return len(all.Within(first, last)) > 0 }

// Without returns those outside [first, last].
func (all Values) Without(first, last int64) Values {
	return slices.DeleteFunc(slices.Clone(all), func(v Value) bool { return v.Within(first, last) })
}

// With adds a value, if it is one, in place of any of its time. Only the last before a cut-off is then left of the earlier ones.
// Past MaxValues the second goes, as the first may hold when the kept time begins.
func (all Values) With(v Value, cutoff int64) Values {
	if !v.Has {
		return all
	}
	at, _ := all.search(v.T)
	all = slices.Insert(all.Without(v.T, v.T), at, v)
	if kept, _ := all.search(cutoff); kept > 1 {
		all = slices.Delete(all, 0, kept-1)
	}
	if len(all) > MaxValues {
		all = slices.Delete(all, 1, 2)
	}
	return all
}

// Equal tells 0 from -0.
func (all Values) Equal(other Values) bool {
	return slices.EqualFunc(all, other, func(a, b Value) bool { return a == b && math.Float64bits(a.V) == math.Float64bits(b.V) })
}

// ChunkSpared cuts a list into parts of about some length, but never between two values of one series.
func ChunkSpared(all []Spared, length int) iter.Seq[[]Spared] {
	return func(yield func([]Spared) bool) {
		for rest := all; len(rest) > 0; {
			n := min(length, len(rest))
			for n < len(rest) && rest[n].Series == rest[n-1].Series {
				n++
			}
			if !yield(rest[:n:n]) {
				return
			}
			rest = rest[n:]
		}
	}
}

// AppendSpared lists a series' values.
func AppendSpared(dst []Spared, of series.Series, values Values) []Spared {
	for _, v := range values {
		dst = append(dst, Spared{of, v})
	}
	return dst
}
