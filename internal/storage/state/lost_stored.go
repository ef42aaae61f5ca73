package state

import (
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/series"
)

// freeze returns a copy whose stored needs no lock.
func (all *losses) freeze() losses {
	frozen := losses{byID: all.byID.freeze(), forgotten: maps.Clone(all.forgotten)}
	frozen.unnamed.spans, frozen.unnamed.policies = slices.Clone(all.unnamed.spans), slices.Clone(all.unnamed.policies)
	return frozen
}

func (all *losses) stored() *storedLosses {
	if all.byID.empty() && len(all.forgotten)+len(all.unnamed.spans)+len(all.unnamed.policies) == 0 {
		return nil
	}
	stored := &storedLosses{Unnamed: all.unnamed.spans}
	var previous loss
	for id, history := range all.byID.all {
		for _, one := range history {
			next := storedLoss{Series: id, Index: one.index, Sent: one.sent, Erased: one.erased, Value: one.value}
			switch {
			case slices.Equal(one.spans, previous.spans) && slices.Equal(one.undeleted, previous.undeleted):
				next.Form = lossAsLastGiven
			case slices.Equal(one.spans, one.undeleted):
				next.Form, next.Spans = lossUndeleted, one.spans
			default:
				next.Form, next.Spans, next.Undeleted = lossInFull, one.spans, one.undeleted
			}
			stored.Indexed, previous = append(buffers.Doubled(stored.Indexed), next), one
		}
	}
	for _, name := range slices.SortedFunc(maps.Keys(all.forgotten), series.Compare) {
		stored.Forgotten = append(stored.Forgotten, all.forgotten[name])
	}
	for _, p := range all.unnamed.policies {
		stored.Policies = append(stored.Policies, p.Rules())
	}
	return stored
}

// restoreLosses reports whether the stored ones are sound.
func (s *State) restoreLosses(stored *storedLosses) bool {
	if stored == nil {
		return true
	}
	var one loss
	for _, next := range stored.Indexed {
		one.value = next.Value
		switch next.Form {
		case lossInFull:
			one.spans, one.undeleted = next.Spans, next.Undeleted
		case lossUndeleted:
			one.spans, one.undeleted = next.Spans, next.Spans
		}
		one.index, one.sent, one.erased = next.Index, next.Sent, next.Erased
		if next.Form > lossAsLastGiven || s.index.byID(next.Series) == nil || !one.of(series.Series{}).Sound() {
			return false
		}
		s.losses.add(next.Series, one)
	}
	for _, known := range stored.Forgotten {
		if !known.lost().Sound() {
			return false
		}
		s.losses.enterByName(known)
	}
	s.losses.unnamed.spans = stored.Unnamed
	for _, rules := range stored.Policies {
		s.losses.unnamed.policies = append(s.losses.unnamed.policies, retention.NewPolicy(rules, nil))
	}
	return stored.Unnamed.Sound()
}
