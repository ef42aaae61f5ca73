package vector

import (
	"math"
	"slices"
)

// Path is points in the order of X, and their indexes in some longer list.
type Path struct {
	X, Y  []float64
	Index []int32
}

// Peel sets p to the ends of a path of three or more points, and to those between that may be corners of its convex hull on one side.
// It drops a point that is level with both its neighbours, or that lies inside the line between them by more than a margin. The
// margin is positive for the upper side and negative for the lower. The products are rounded alike on every processor.
func (p *Path) Peel(from *Path, margin float64) {
	last := len(from.X) - 1
	x, y, index := from.X, from.Y[:last+1], from.Index[:last+1]
	if room := last + 1 + Lanes; min(cap(p.X), cap(p.Y), cap(p.Index)) < room {
		p.X, p.Y, p.Index = slices.Grow(p.X[:0], room), slices.Grow(p.Y[:0], room), slices.Grow(p.Index[:0], room)
	}
	toX, toY, toIndex := p.X[:last+1], p.Y[:last+1], p.Index[:last+1]
	toX[0], toY[0], toIndex[0] = x[0], y[0], index[0]
	n, done := 1, 0
	if tier == AVX512 {
		done = last - 1
		n += peel512(p, from, done, margin)
	} else if tier == AVX2 && last > 4 {
		done = (last - 1) &^ 3
		n += peel256(p, from, done, margin)
	}
	if done < last-1 {
		n += peelGo(toX[n:], toY[n:], toIndex[n:], x[done:], y[done:], index[done:], margin)
	}
	toX[n], toY[n], toIndex[n] = x[last], y[last], index[last]
	p.X = p.X[:n+1]
	p.Y = p.Y[:n+1]
	p.Index = p.Index[:n+1]
}

// peelGo appends the points between the ends that stay. That is hard to predict, so nothing branches on it.
func peelGo(toX, toY []float64, toIndex []int32, x, y []float64, index []int32, margin float64) (n int) {
	y, index, toY, toIndex = y[:len(x)], index[:len(x)], toY[:len(toX)], toIndex[:len(toX)]
	x0, x1, y0, y1, lower := x[0], x[1], y[0], y[1], margin < 0
	for i := 2; i < len(x); i++ {
		x2, y2 := x[i], y[i]
		rise, next := y1-y0, y2-y0
		own, line := float64((rise+margin)*(x2-x0)), float64(next*(x1-x0))
		if lower {
			own, line = line, own
		}
		toX[n], toY[n], toIndex[n] = x1, y1, index[i-1]
		sloped := (math.Float64bits(rise) | math.Float64bits(next)) << 1
		n += oneIf(own >= line) & oneIf(sloped != 0)
		x0, x1, y0, y1 = x1, x2, y1, y2
	}
	return n
}

func oneIf(is bool) int {
	if is {
		return 1
	}
	return 0
}
