package compact

import (
	"encoding/binary"
	"strings"

	"github.com/shardline/shardline/internal/base/cursor"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
)

// ContentType names a compact answer in HTTP.
const ContentType = "application/vnd.shardline.chart"

const magic = "SHC"

// The byte after the magic. Only a client that asks for the grid gets the second.
const (
	plainBasis = 1
	gridBasis  = 2 // ends with the step
)

// appendBasis writes the start of an answer, which is also the start of what a client says it holds.
func appendBasis(dst []byte, b *chart.Basis) []byte {
	kind := byte(plainBasis)
	if b.Step != 0 {
		kind = gridBasis
	}
	dst = appendText(appendText(append(append(dst, magic...), kind), b.Snapshot), string(b.Method))
	for _, x := range [...]int64{b.Start, b.End, int64(b.Points), b.GapNanos} {
		dst = appendNumber(dst, x)
	}
	if kind == gridBasis {
		dst = binary.AppendUvarint(dst, b.Step)
	}
	return dst
}

func (r *reader) basis() chart.Basis {
	if string(r.Take(len(magic))) != magic {
		r.Fail()
	}
	kind := r.Byte()
	b := chart.Basis{
		Snapshot: r.text(), Method: chart.Method(r.text()), Start: r.number(), End: r.number(), Points: int(r.number()), GapNanos: r.number(),
	}
	if kind == gridBasis {
		b.Step = r.Uvarint()
	}
	if kind != plainBasis && b.Step == 0 {
		r.Fail()
	}
	return b
}

// Encoder writes an answer a line at a time.
type Encoder struct {
	origin  int64
	cuts    Cuts
	gaps    bool
	patched int // one more than the held line that was patched last
	t       []int64
	v       []float64
}

// AppendHeader begins an answer of so many lines.
func (e *Encoder) AppendHeader(dst []byte, b *chart.Basis, lines int) []byte {
	*e = Encoder{origin: Origin(b.Start), cuts: CutsOf(b.Method, b.Step), gaps: b.GapNanos != 0}
	return appendCount(appendBasis(dst, b), lines)
}

// AppendLine adds the next line.
func (e *Encoder) AppendLine(dst []byte, l *chart.Line) []byte {
	if p := l.Patch; p != nil {
		dst, e.patched = appendNumber(dst, int64(p.Of+1-e.patched)), p.Of+1
	} else {
		dst = appendSeries(binary.AppendUvarint(append(dst, 0), l.Key), l.Series)
	}
	dst = binary.AppendUvarint(dst, uint64(l.RawPoints))
	if l.Packed != nil {
		dst = append(dst, l.Packed...)
	} else {
		dst = e.cuts.AppendLine(dst, e.origin, l.T, l.V)
	}
	if p := l.Patch; p != nil {
		dst = AppendPoints(appendNumber(dst, p.Until-e.origin), p.Until, p.T, p.V)
	}
	if !e.gaps {
		return dst
	}
	e.t, e.v = e.t[:0], e.v[:0]
	for _, g := range l.Gaps {
		e.t, e.v = append(e.t, g.BeforeT, g.AfterT), append(e.v, g.BeforeV, g.AfterV)
	}
	return AppendPoints(dst, e.origin, e.t, e.v)
}

// AppendNeighbours ends an answer that was asked for them. Each line has two lists of at most one point.
func (e *Encoder) AppendNeighbours(dst []byte, lines []chart.Line) []byte {
	for i := range lines {
		for _, p := range [...]*chart.Point{lines[i].Before, lines[i].After} {
			e.t, e.v = e.t[:0], e.v[:0]
			if p != nil {
				e.t, e.v = append(e.t, p.T), append(e.v, p.V)
			}
			dst = AppendPoints(dst, e.origin, e.t, e.v)
		}
	}
	return dst
}

func (r *reader) neighbour(origin int64) *chart.Point {
	p := r.points()
	if p.Len() > 1 {
		r.Fail()
	}
	if r.Bad || p.Len() == 0 {
		return nil
	}
	t, v := p.AppendTo(nil, nil, origin)
	return &chart.Point{T: t[0], V: v[0]}
}

func appendSeries(dst []byte, s series.Series) []byte {
	dst = appendCount(appendText(dst, s.Name), strings.Count(s.Device, "\xff")/2)
	for name, value := range series.Labels(s.Device) {
		dst = appendText(appendText(dst, name), value)
	}
	return dst
}

// Answer is an answer that is known to be well formed. Its points are still encoded, and share its memory.
type Answer struct {
	chart.Basis
	Lines []Line
}

// Line is a whole line, or the difference from a held one as chart.Patch describes it.
type Line struct {
	Of        int // the held line that it patches, or -1
	Key       uint64
	Name      string
	Labels    map[string]string
	RawPoints int64
	Points    Points // from the Origin of the answer's start, like Gaps
	Until     int64
	Tail      Points // from Until
	Gaps      Points // the points before and after each

	Before, After *chart.Point
}

// Parse reads an answer to a client that holds so many lines. No two patches are of the same one.
func Parse(data []byte, held int) (*Answer, error) {
	r := &reader{Cursor: cursor.At(data)}
	a := &Answer{Basis: r.basis()}
	const leastLine = 5 // bytes
	count, patched, used := r.count(1), int64(0), make([]bool, held)
	a.Lines = make([]Line, 0, min(count, len(data)/leastLine))
	for len(a.Lines) < count && !r.Bad {
		l := Line{Of: -1}
		step := r.number()
		patched += step
		switch {
		case step == 0:
			l.Key, l.Name, l.Labels = r.Uvarint(), r.text(), map[string]string{}
			for range r.count(1) {
				name := r.text()
				l.Labels[name] = r.text()
			}
		case patched < 1 || patched > int64(held) || used[patched-1]:
			r.Fail()
		default:
			l.Of, used[patched-1] = int(patched-1), true
		}
		l.RawPoints, l.Points = int64(r.Uvarint()), r.points()
		if l.Of >= 0 {
			l.Until, l.Tail = Origin(a.Start)+r.number(), r.points()
		}
		if a.GapNanos != 0 {
			l.Gaps = r.points()
		}
		if l.Gaps.Len()%2 != 0 || l.Of >= 0 && l.Points.Len() == 0 {
			r.Fail()
		}
		a.Lines = append(a.Lines, l)
	}
	if len(r.Rest) > 0 {
		for i := range a.Lines {
			a.Lines[i].Before, a.Lines[i].After = r.neighbour(Origin(a.Start)), r.neighbour(Origin(a.Start))
		}
	}
	return a, r.end()
}
