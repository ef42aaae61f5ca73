// Package long is a plain model of one device whose series are long enough to get tiers. One writer changes the
// device, so its states form a sequence, and every answer must follow from a state that was current meanwhile.
package long

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/sampling/reference"
)

// Fields are the names of the device's series, in the order of answers.
var Fields = []string{"noise", "steps", "walk"}

// State is all the points of the device, by field. It never changes.
type State []client.Points

// Empty returns a device with no points.
func Empty(labels map[string]string) State {
	var s State
	for _, name := range Fields {
		s = append(s, client.Points{Series: client.Series{Name: name, Labels: labels}})
	}
	return s
}

// Invent returns new points for the whole seconds in [start, end). Their times are the same at each call.
func (s State) Invent(random *rand.Rand, start, end int64) State {
	const second = int64(time.Second)
	made, level, step := Empty(s[0].Labels), 0.0, 0.0
	add := func(field int, t int64, v float64) {
		made[field].T, made[field].V = append(made[field].T, t), append(made[field].V, v)
	}
	for t := (start + second - 1) / second * second; t < end; t += second {
		level += random.NormFloat64()
		if random.IntN(700) == 0 {
			step = float64(random.IntN(4))
		}
		jitter := t / second * 2654435761 % 4294967296 / 4096 % 20 * int64(time.Millisecond)
		add(0, t+jitter, float64(float32(level/8+random.NormFloat64())))
		add(1, t, step)
		add(2, t, math.Round(level*10)/100)
	}
	return made
}

// With returns the state after a write, and how many of its points meet another value.
func (s State) With(write State) (next State, conflicts int) {
	for field, old := range s {
		p, i := client.Points{Series: old.Series}, 0
		for k, t := range write[field].T {
			n, taken := slices.BinarySearch(old.T[i:], t)
			p.T, p.V, i = append(p.T, old.T[i:i+n]...), append(p.V, old.V[i:i+n]...), i+n
			if v := write[field].V[k]; !taken {
				p.T, p.V = append(p.T, t), append(p.V, v)
			} else if math.Float64bits(v) != math.Float64bits(old.V[i]) {
				conflicts++
			}
		}
		p.T, p.V = append(p.T, old.T[i:]...), append(p.V, old.V[i:]...)
		next = append(next, p)
	}
	return next, conflicts
}

// Without returns the state after [start, end) is deleted from the named series, and what that takes.
func (s State) Without(names []string, start, end int64) (next State, deleted client.Deleted) {
	next, deleted = slices.Clone(s), client.Deleted{Start: start, End: end}
	for field, p := range s {
		i, _ := slices.BinarySearch(p.T, start)
		j, _ := slices.BinarySearch(p.T, end)
		if i < j && slices.Contains(names, p.Name) {
			next[field].T, next[field].V = slices.Concat(p.T[:i], p.T[j:]), slices.Concat(p.V[:i], p.V[j:])
			deleted.Series, deleted.Points = deleted.Series+1, deleted.Points+int64(j-i)
		}
	}
	return next, deleted
}

// Within returns the points in [start, end).
func (s State) Within(start, end int64) State {
	part := slices.Clone(s)
	for field, p := range s {
		part[field].T, part[field].V = reference.Clip(p.T, p.V, start, end)
	}
	return part
}

// Stored returns the series that have points.
func (s State) Stored() []client.Points {
	return slices.DeleteFunc(slices.Clone(s), func(p client.Points) bool { return len(p.T) == 0 })
}
