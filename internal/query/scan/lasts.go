package scan

import (
	"math"
	"sort"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/formula"
	"github.com/shardline/shardline/internal/sampling/derive"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

// Lasts finds the last point that an input has before a time. Only a file or a head can tell its value, or whether it has been
// deleted, so Lasts collects questions, and must be asked again once those are answered.
type Lasts struct {
	Pause func() error // for derive.TextTest.Of; after an error, Carried returns nil

	known map[lastOf]*Question
	open  []*Question
}

type lastOf struct {
	*Source
	upTo int64
}

// Question asks for the last point of a Span that has one source. Its Line is that source's series.
type Question struct {
	Span
	Answer   derive.Carry
	Answered bool
}

var itself = &Item{Program: derive.Program{Inputs: make([]derive.Input, 1), Expr: formula.OfInput(0)}}

// Questions returns those that have come up since the last call.
func (l *Lasts) Questions() []*Question {
	open := l.open
	l.open = nil
	return open
}

// Carried returns what each input of a line carries into a time, or nil if that takes more answers. Unless every is set, it
// leaves out those that make no difference to a span that begins there.
func (l *Lasts) Carried(all Sources, line *Line, t int64, every bool) []derive.Carry {
	carried, whole := make([]derive.Carry, len(line.Inputs)), true
	for i, name := range line.Inputs {
		switch it := line.Item; {
		case it.origins[i].test != nil:
			if carried[i] = (derive.Carry{Point: chart.Point{T: math.MinInt64}, Has: true}); it.origins[i].test.Matches(line.Series) {
				carried[i].V = 1
			}
		case it.Inputs[i].AtPoints:
		case every:
			whole = l.before(&carried[i], all[name], t, 0) && whole
		case it.NeedsCarry(i):
			whole = l.before(&carried[i], all[name], t, it.CarryHold(i)) && whole
		}
	}
	if whole = whole && l.atLastPoint(carried, all, line); !l.test(carried, line.Item) {
		return nil
	}
	for _, e := range all.enders(line) {
		if own := carried[e.input]; own.Has { // only a point from there on matters
			var last derive.Carry
			whole = l.between(&last, all[e.name], own.T, t) && whole
			if carried[e.input] = own.EndedBy(last, e.atSameTime); line.Item.Follows() {
				carried[e.input].T = own.T // from which the result's hold counts
			}
		}
	}
	if !whole {
		return nil
	}
	return carried
}

// atLastPoint finds the carries of the inputs that are AtPoints, given that of the stored line itself. It reports whether it knows them.
func (l *Lasts) atLastPoint(carried []derive.Carry, all Sources, line *Line) (whole bool) {
	whole = true
	for i := range line.Inputs {
		if !line.Item.Inputs[i].AtPoints {
			continue
		}
		if own := carried[int(line.Item.Expr[0].Number)]; own.Has {
			if whole = l.between(&carried[i], all.ofInput(line, i), own.T, own.T+1) && whole; carried[i].T != own.T {
				carried[i] = derive.Carry{}
			}
		}
	}
	return whole
}

// test replaces the carries of text with the results of their tests. It reports false if Pause has failed.
func (l *Lasts) test(carried []derive.Carry, it *Item) bool {
	for i, test := range it.Tests {
		if carried[i].Has {
			var err error
			if carried[i].V, err = test.Of(carried[i].V, l.Pause); err != nil {
				return false
			}
		}
	}
	return true
}

// before reports whether it knows the last point before t. It may leave out one that has stopped holding by t-1. One that stops
// at t still counts: a new point there may give no result, and so let the earlier result hold on. A program that Follows
// needs it to tell that a line stops there.
func (l *Lasts) before(last *derive.Carry, of Stored, t, hold int64) bool {
	sources := of.Sources
	n := sort.Search(len(sources), func(i int) bool { return sources[i].First >= t })
	for ; n > 0 && !last.Has && derive.HeldUntil(sources[n-1].Last, hold) >= t-1; n-- {
		q := l.ask(sources[n-1], min(sources[n-1].Last, t-1))
		if !q.Answered {
			return false
		}
		*last = q.Answer
	}
	for _, spared := range of.spared {
		if spared.T < t && (!last.Has || spared.T > last.T) {
			*last = spared
		}
	}
	return true
}

// between is before for a point that matters only if it is not earlier than from.
func (l *Lasts) between(last *derive.Carry, of Stored, from, t int64) bool {
	of.Sources = within(of.Sources, from, math.MaxInt64)
	return l.before(last, of, t, 0)
}

func (l *Lasts) ask(s *Source, upTo int64) *Question {
	q := l.known[lastOf{s, upTo}]
	if q != nil {
		return q
	}
	if q = new(Question); l.known == nil {
		l.known = map[lastOf]*Question{}
	}
	if l.known[lastOf{s, upTo}] = q; !s.anywhere() {
		sources := [][]*Source{{s}}
		q.Span = Span{Sites: sitesOf(sources), Line: &Line{Series: s.Plan.Series, Item: itself}, First: s.First, Last: upTo, sources: sources}
		l.open = append(l.open, q)
		return q
	}
	if n := sort.Search(s.loose.Len(), func(i int) bool { return s.loose.Time(i) > upTo }); n > 0 {
		t, v := s.loose[(n-1)*stitch.PointBytes:n*stitch.PointBytes].AppendTo(nil, nil)
		q.Answer = derive.Carry{Point: chart.Point{T: t[0], V: v[0]}, Has: true}
	}
	q.Answered = true
	return q
}
