package state

import (
	"slices"

	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/rule"
)

// A final window with no statistic may never have had one, or a user may have deleted it. The next rule of a chain must follow only
// the latter. So the entry that erases statistics adds their times to the series' record, as retention.Lost.Erased.

// noteErased comes before an entry erases [first, last].
func (s *State) noteErased(r *record, first, last int64) {
	if len(s.watches.claims) == 0 || !s.keepsLosses() || s.following() || s.watches.windowOf(r) == 0 {
		return
	}
	if had := s.extent(r).Meet(rule.Including(first, last)); !had.Empty() {
		s.setLost(r, united(s.lostNow(r), retention.Lost{Erased: retention.Spans{{First: had.From, Last: had.To - 1}}}))
	}
}

// noteReplaced leaves out a rule's own replacements. Most of those only correct values, so the rule tells of the others.
func (s *State) noteReplaced(e *Replace) {
	if len(s.watches.claims) == 0 || !e.BySender && !e.Renames {
		return
	}
	for _, span := range e.Spans {
		if r := s.index.find(span.Series); r != nil {
			s.noteErased(r, span.First, span.Last)
		}
	}
}

// withoutRegained returns a record's spans, but for the single times that are among some others and have lost no point for certain.
func withoutRegained(lost retention.Lost, regained retention.Spans) retention.Spans {
	return slices.DeleteFunc(slices.Clone(lost.Spans), func(span retention.Span) bool {
		return span.First == span.Last && regained.Meets(span.First, span.Last) && !lost.Undeleted.Meets(span.First, span.Last)
	})
}
