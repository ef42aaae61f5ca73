package fleet

import (
	"cmp"
	"math"
	"slices"
	"strconv"
)

// LineWriter renders a fleet's points as line protocol. Its zero value is ready, for one goroutine.
type LineWriter struct {
	t      []int64
	v      []float64
	order  []reading
	labels []byte
}

// reading is a point, by its place in a LineWriter's columns.
type reading struct {
	t            int64
	place, field int32
}

// Append appends a device's points in [start, end) and counts them. Fields with equal times share a line.
func (w *LineWriter) Append(dst []byte, f *Fleet, device int, start, end int64) (lines []byte, points int) {
	w.t, w.v, w.order = w.t[:0], w.v[:0], w.order[:0]
	for field := range f.Fields() {
		w.t, w.v = f.Append(w.t, w.v, device*f.Fields()+field, start, end)
		for i := len(w.order); i < len(w.t); i++ {
			w.order = append(w.order, reading{w.t[i], int32(i), int32(field)})
		}
	}
	slices.SortFunc(w.order, func(a, b reading) int {
		if a.t != b.t {
			return cmp.Compare(a.t, b.t)
		}
		return int(a.field - b.field)
	})
	w.labels = append(w.labels[:0], f.name...)
	w.labels = strconv.AppendInt(append(w.labels, ",site=S"...), int64(device/devicesPerSite), 10)
	w.labels = strconv.AppendInt(append(w.labels, ",turbine=T"...), int64(device), 10)
	for i, r := range w.order {
		if i == 0 || w.order[i-1].t != r.t {
			dst = append(append(dst, w.labels...), ' ')
		}
		s := &f.sensors[r.field]
		dst = s.format.appendValue(append(append(dst, s.name...), '='), w.v[r.place])
		if i+1 < len(w.order) && w.order[i+1].t == r.t {
			dst = append(dst, ',')
		} else {
			dst = append(strconv.AppendInt(append(dst, ' '), r.t, 10), '\n')
		}
	}
	return dst, len(w.t)
}

func (f format) appendValue(dst []byte, v float64) []byte {
	switch size := math.Abs(v); {
	case f == integer:
		return append(strconv.AppendInt(dst, int64(v), 10), 'i')
	case size > 1e15 || size < 1e-6 && size != 0:
		return strconv.AppendFloat(dst, v, 'e', -1, 64)
	default:
		return strconv.AppendFloat(dst, v, 'f', -1, 64)
	}
}
