package levels

import (
	"math"

	"github.com/shardline/shardline/internal/base/cursor"
	"github.com/shardline/shardline/internal/base/vector"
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

func (r *reader) int() int {
	if len(r.Rest) > 0 && r.Rest[0] < 0x80 { // as nearly all are
		n := r.Rest[0]
		r.Rest = r.Rest[1:]
		return int(n)
	}
	return int(r.UpTo(math.MaxInt32))
}

// points appends some points of a page.
func (r *reader) points(to *columns, origin int64) {
	t, v, rest, err := compact.CutColumns(to.t, to.v, origin, r.Rest)
	if r.Resume(rest, err); !r.Bad {
		to.t, to.v = t, v
	}
}

// rising is points, for those that must be finite, lie in the page's span of time and come in order.
func (r *reader) rising(to *columns, origin, span int64) {
	from := len(to.t)
	r.points(to, origin)
	t, v := to.t[from:], to.v[from:]
	if len(t) == 0 {
		return
	}
	_, _, size := vector.Moments(t, v)
	sound := size < math.Inf(1) && uint64(t[0]-origin) < uint64(span)
	if len(t) > 1 {
		offsets, steps := vector.Spreads(t)
		sound = sound && steps.Low > 0 && offsets.Low > 0 && offsets.High < origin+span-t[0]
	}
	if !sound {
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
