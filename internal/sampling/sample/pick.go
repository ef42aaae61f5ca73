package sample

import "github.com/shardline/shardline/internal/base/vector"

// Picker makes single picks among points that are at hand. Its zero value is ready, and it holds only scratch space.
type Picker struct {
	triangle triangle
	farthest vector.Farthest
}

// Pick returns the index of the earliest of some points, in time order, that makes the largest triangle with an
// anchor and the mean of next.
func (p *Picker) Pick(t []int64, v []float64, anchor Point, next *Sum) (best int) {
	if len(t) == 1 {
		return 0
	}
	p.triangle.reset(anchor, next)
	reach := p.triangle.line.reachOf(t[0], t[len(t)-1])
	for i := 0; i < len(t); i += vector.MaxLen {
		j := min(i+vector.MaxLen, len(t))
		k := i + p.triangle.bestOf(&p.farthest, t[i:j], v[i:j], reach)
		if i == 0 || Larger(Point{t[k], v[k]}, Point{t[best], v[best]}, anchor, next) {
			best = k
		}
	}
	return best
}
