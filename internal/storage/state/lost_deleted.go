package state

import (
	"slices"

	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/series"
)

// A Delete lists series of the index. Those that have left it keep a record by name, whose undeleted spans would go on ending
// the values of a history that is loaded in their place.

// PlanForgotten returns the entry that takes a target's span from those records.
func (s *State) PlanForgotten(target *Target, pause Pause) (*Bestow, error) {
	entry := &Bestow{Mirror: true, Within: &retention.Span{First: target.First, Last: target.Last}}
	var names []series.Series
	s.mu.RLock()
	entry.Checked = s.Applied
	for name := range s.losses.forgotten {
		if s.erasesForgotten(name, entry) {
			names = append(names, name)
		}
	}
	s.mu.RUnlock()
	slices.SortFunc(names, series.Compare)
	picker := newPicker(target, pause)
	for _, name := range names {
		if picked, err := picker.picks(name); err != nil {
			return nil, err
		} else if picked {
			entry.Values = append(entry.Values, retention.Spared{Series: name})
		}
	}
	return entry, nil
}

// erasesForgotten reports whether an entry would change a record that is kept by name.
func (s *State) erasesForgotten(name series.Series, e *Bestow) bool {
	known := s.losses.forgotten[name]
	return e.Mirror && e.Within != nil && known.Until == 0 && known.Undeleted.Meets(e.Within.First, e.Within.Last)
}

func (s *State) eraseForgotten(name series.Series, span retention.Span) {
	lost := s.losses.forgotten[name].lost()
	lost.Undeleted = lost.Undeleted.Without(span.First, span.Last)
	s.losses.keepByName(lost.WithValue(nil), s.Applied)
	for _, other := range s.kindsOf(name.Numbers()) {
		s.doubtValues(other)
	}
}
