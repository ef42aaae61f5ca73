package retention

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/series"
)

//go:generate go tool msgp -file lost.go -o lost_gen.go -io=false -tests=false
//msgp:vartuple Span Lost

// Span is the times from First to Last, with both.
type Span struct{ First, Last int64 }

// Spans ascend, and do not touch. They are shared, so nothing changes them in place.
type Spans []Span

// Lost is the record of the points that a series has lost although nobody deleted them.
//
// With no Series it is Unnamed: it stands for all the series that have no record, because theirs has been folded into it, or
// because they were gone before there were any.
type Lost struct {
	Series series.Series
	Spans  Spans
	// Undeleted is the part of Spans that has had points for certain, and that no delete has named since. No earlier value
	// holds past its end.
	Undeleted Spans
	// Rules, if it is Unnamed, held before there were records. Any series may have lost points before its cut-off by them.
	Rules []Rule
	// Sent is no loss. It has the times at which clients wrote to a series of a rule's statistics, and the rule has not since.
	Sent Spans
	// Erased is no loss either. It has at least the times at which such a series has had statistics deleted or replaced.
	Erased Spans
	// Value, if not nil, is the last point of Undeleted. An alert rested on it when its device died, and only rules read it.
	Value *Value
}

// MayHaveLost returns the record of a series that has been without one, from its cut-off and its spared value.
func MayHaveLost(name series.Series, keepFrom int64, spared Value) Lost {
	lost := Lost{Series: name, Spans: Before(keepFrom)}
	if spared.Has {
		lost.Undeleted = Spans{{math.MinInt64, spared.T}}
		lost.Spans = lost.Spans.Union(lost.Undeleted)
	}
	return lost
}

// Unnamed reports whether the record is of no one series.
func (l Lost) Unnamed() bool { return l.Series == series.Series{} }

// Empty reports whether the record says nothing.
func (l Lost) Empty() bool { return len(l.Spans)+len(l.Rules)+len(l.Sent)+len(l.Erased) == 0 }

// Within returns the part of the record in [first, last]. Rules stay as they are.
func (l Lost) Within(first, last int64) Lost {
	l.Spans, l.Undeleted = l.Spans.Within(first, last), l.Undeleted.Within(first, last)
	l.Sent, l.Erased = l.Sent.Within(first, last), l.Erased.Within(first, last)
	return l.WithValue(nil)
}

// WithValue returns the record with whichever is the last point of its Undeleted: its own Value, another that may be nil, or none.
func (l Lost) WithValue(other *Value) Lost {
	last, has := l.Undeleted.End()
	if l.Value == nil || l.Value.T != last {
		l.Value = other
	}
	if l.Value != nil && (!has || l.Value.T != last) {
		l.Value = nil
	}
	return l
}

// With returns the record with more points that were lost for certain.
func (l Lost) With(points Spans) Lost {
	l.Spans, l.Undeleted = l.Spans.Union(points), l.Undeleted.Union(points)
	return l
}

// WithUnread returns the record with a part of a run that could not be read. Only those of its ends that are the run's own
// are points for certain.
func (l Lost) WithUnread(part, run Span) Lost {
	switch {
	case part.Last == run.Last:
		return l.With(Spans{part})
	case part.First == run.First:
		l = l.With(Spans{{part.First, part.First}})
	}
	l.Spans = l.Spans.Union(Spans{part})
	return l
}

// SameTimes reports whether two records have equal Spans, Undeleted, Sent and Erased, and both a Value or neither.
func (l Lost) SameTimes(other Lost) bool {
	return slices.Equal(l.Spans, other.Spans) && slices.Equal(l.Undeleted, other.Undeleted) && slices.Equal(l.Sent, other.Sent) &&
		slices.Equal(l.Erased, other.Erased) &&
		(l.Value == nil) == (other.Value == nil)
}

// Sound reports whether all its spans are in order.
func (l Lost) Sound() bool {
	return l.Spans.Sound() && l.Undeleted.Sound() && l.Sent.Sound() && l.Erased.Sound()
}
