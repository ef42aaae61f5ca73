package levels

import (
	"math"

	"github.com/shardline/shardline/internal/base/cursor"
	"github.com/shardline/shardline/internal/format/compact"
	"github.com/shardline/shardline/internal/sampling/sample"
)

// Pages is all pages of one level of a run that a span of time reaches into, in order. Each follows its size.
type Pages []byte

// AppendPage adds the next page.
func AppendPage(dst Pages, page []byte) Pages { return append(appendInts(dst, len(page)), page...) }

// each calls f for each page of [first, last] that has points, with a reader of it and the time at which it begins.
func (p Pages) each(l Level, first, last int64, f func(r *reader, origin int64)) error {
	if first < -maxTime || last >= maxTime {
		return ErrMalformed
	}
	all, page := reader{cursor.At(p)}, new(reader)
	for number, end := l.Page(first), l.Page(last); number <= end && !all.Bad && !page.Bad; number++ {
		page.Rest = all.Take(all.int())
		if len(page.Rest) > 0 {
			f(page, number*PageSteps*l.Step())
		}
	}
	if page.Bad || !all.Whole() {
		return ErrMalformed
	}
	return nil
}

// reader decodes a page. After a failure it returns zeros.
type reader struct{ cursor.Cursor }

func (r *reader) int() int { return int(r.UpTo(math.MaxInt32)) }

func (r *reader) points() compact.Points {
	p, rest, err := compact.CutPoints(r.Rest)
	r.Resume(rest, err)
	return p
}

// rising appends a page's points, which must be finite, lie in its span of time and come in order.
func (r *reader) rising(to *columns, origin, span int64) {
	from := len(to.t)
	if p := r.points(); !r.Bad {
		to.t, to.v = p.AppendTo(to.t, to.v, origin)
	}
	before, ordered, zero := origin-1, true, 0.0
	for _, t := range to.t[from:] {
		ordered, before = ordered && t > before, t
	}
	for _, v := range to.v[from:] {
		zero += v * 0
	}
	if !ordered || before >= origin+span || zero != 0 {
		to.truncate(from)
		r.Fail()
	}
}

func (r *reader) sum(dst *sample.Sum) {
	r.Resume(dst.Decode(r.Rest))
	if dst.Count() == 0 {
		r.Fail()
	}
}
