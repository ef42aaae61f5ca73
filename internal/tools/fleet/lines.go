package fleet

import (
	"math"
	"strconv"
)

// LineWriter renders a fleet's points as line protocol. It is for one goroutine.
type LineWriter struct {
	fleet *Fleet
	t     []int64
	v     []float64
	// The points of field i that are still to be written are [next[i], stop[i]).
	next, stop []int
}

// NewLineWriter returns a LineWriter for the fleet.
func (f *Fleet) NewLineWriter() *LineWriter {
	return &LineWriter{fleet: f, next: make([]int, f.Fields()), stop: make([]int, f.Fields())}
}

// Append appends a device's points in [start, end) and counts them. Fields with equal times share a line.
func (w *LineWriter) Append(dst []byte, device int, start, end int64) (lines []byte, points int) {
	w.t, w.v = w.t[:0], w.v[:0]
	for i := range w.next {
		w.next[i] = len(w.t)
		w.t, w.v = w.fleet.Append(w.t, w.v, device*len(w.next)+i, start, end)
		w.stop[i] = len(w.t)
	}
	for {
		earliest := end
		for i, next := range w.next {
			if next < w.stop[i] {
				earliest = min(earliest, w.t[next])
			}
		}
		if earliest == end {
			return dst, len(w.t)
		}
		dst = w.appendLine(dst, device, earliest)
	}
}

func (w *LineWriter) appendLine(dst []byte, device int, at int64) []byte {
	dst = append(dst, w.fleet.name...)
	dst = strconv.AppendInt(append(dst, ",site=S"...), int64(device/devicesPerSite), 10)
	dst = strconv.AppendInt(append(dst, ",turbine=T"...), int64(device), 10)
	separator := byte(' ')
	for i, next := range w.next {
		if next == w.stop[i] || w.t[next] != at {
			continue
		}
		s := &w.fleet.sensors[i]
		dst = append(append(append(dst, separator), s.name...), '=')
		dst = s.format.appendValue(dst, w.v[next])
		separator = ','
		w.next[i]++
	}
	return append(strconv.AppendInt(append(dst, ' '), at, 10), '\n')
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
