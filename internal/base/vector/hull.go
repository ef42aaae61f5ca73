package vector

import "slices"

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
	n, done, side := 1, 0, 1.0
	if margin < 0 {
		side = -1
	}
	if tier == AVX512 {
		done = last - 1
		n += peel512(p, from, done, margin)
	} else if tier == AVX2 && last > 4 {
		done = (last - 1) &^ 3
		n += peel256(p, from, done, margin)
	}
	for i := done + 2; i < len(x); i++ { // whether a point stays is hard to predict, so nothing branches on it
		rise, next := y[i-1]-y[i-2], y[i]-y[i-2]
		inside := float64((rise+margin)*(x[i]-x[i-2]))*side < float64(next*(x[i-1]-x[i-2]))*side
		toX[n], toY[n], toIndex[n] = x[i-1], y[i-1], index[i-1]
		n += 1 - (oneIf(inside) | oneIf(rise == 0)&oneIf(next == 0))
	}
	toX[n], toY[n], toIndex[n] = x[last], y[last], index[last]
	p.X = p.X[:n+1]
	p.Y = p.Y[:n+1]
	p.Index = p.Index[:n+1]
}

func oneIf(is bool) int {
	if is {
		return 1
	}
	return 0
}
