package compact

import (
	"encoding/binary"

	"github.com/shardline/shardline/internal/base/cursor"
	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/model/chart"
)

// MaxMarks is the most marks that a held line may have.
const MaxMarks = 63

// Any of a line's points will do as marks. Those near its start are where a new walk is looked for to meet it, and
// those near its end are where one can be resumed, so both thin out as that grows less likely. They count from either end.
var (
	frontMarks = [...]int{0, 2, 5, 14, 60, 300}
	backMarks  = [...]int{300, 20, 3, 2, 0}
)

// AppendMarks appends the marks of a line whose points have these times.
func AppendMarks(dst, t []int64) []int64 {
	next := 0
	for _, i := range frontMarks {
		if i == 0 && len(t) > 0 || i < len(t)/2 {
			dst, next = append(dst, t[i]), i+1
		}
	}
	for _, back := range backMarks {
		if i := len(t) - 1 - back; i >= next {
			dst = append(dst, t[i])
		}
	}
	return dst
}

// HeldEncoder writes what a client holds, a line at a time.
type HeldEncoder struct {
	origin int64
	// The lines of a chart share their buckets, so each step between marks is much like that of the line before.
	steps [MaxMarks]uint64
}

// AppendHeader begins so many lines of an answer.
func (e *HeldEncoder) AppendHeader(dst []byte, b *chart.Basis, lines int) []byte {
	*e = HeldEncoder{origin: Origin(b.Start)}
	return appendCount(appendBasis(dst, b), lines)
}

// AppendLine adds the next of them.
func (e *HeldEncoder) AppendLine(dst []byte, l *chart.HeldLine) []byte {
	head := byte(len(l.Marks) << 1)
	if l.RawPoints {
		head |= 1
	}
	dst = append(binary.AppendUvarint(dst, l.Key), head)
	if len(l.Marks) == 0 {
		return dst
	}
	var unit uint64
	for i, t := range l.Marks[1:] {
		unit = gcd(uint64(t-l.Marks[i]), unit)
	}
	dst = appendNumber(appendNumber(dst, l.Marks[0]-e.origin), int64(unit))
	unit = max(unit, 1) // a malformed answer may have repeated one time, and ParseHeld will refuse that
	for i, t := range l.Marks[1:] {
		step := uint64(t - l.Marks[i])
		dst, e.steps[i] = binary.AppendVarint(dst, int64(step/unit-e.steps[i]/unit)), step
	}
	return dst
}

// ParseHeld reads what a client holds, of at most maxLines lines. The marks that it returns ascend within the held range.
func ParseHeld(data []byte, maxLines int) (*chart.Held, error) {
	r := &reader{Cursor: cursor.At(data)}
	h := &chart.Held{Basis: r.basis()}
	count := r.count(1)
	if count > maxLines || h.Start >= h.End {
		return nil, ErrMalformed
	}
	h.Lines = make([]chart.HeldLine, count)
	marks := make([]int64, 0, min(len(r.Rest), count*(len(frontMarks)+len(backMarks))))
	var steps [MaxMarks]uint64
	for i := range h.Lines {
		key, head, from := r.Uvarint(), r.Byte(), len(marks)
		var t, unit int64
		for k := range int(head >> 1) {
			switch {
			case k == 0:
				t, unit = Origin(h.Start)+r.number(), r.number()
			case unit != 0:
				steps[k-1] = uint64(unit) * (steps[k-1]/uint64(unit) + uint64(vector.Unzigzag(r.Uvarint())))
				t += int64(steps[k-1])
			}
			if r.Bad || k == MaxMarks || t < h.Start || t >= h.End || k > 0 && t <= marks[len(marks)-1] {
				return nil, ErrMalformed
			}
			marks = append(marks, t)
		}
		h.Lines[i] = chart.HeldLine{Key: key, RawPoints: head&1 != 0, Marks: marks[from:len(marks):len(marks)]}
	}
	return h, r.end()
}
