package state

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/series"
)

// rule is a Rule with its selector parsed.
type rule struct {
	Rule
	selector series.Selector
}

func parseRules(rules []Rule) []rule {
	parsed := make([]rule, len(rules))
	for i, r := range rules {
		parsed[i].Rule = r
		if r.Selector == "" {
			continue
		}
		var err error
		if parsed[i].selector, err = series.ParseSelector(r.Selector); err != nil {
			// A rule that cannot be read might have protected anything: keep all that no earlier rule matches.
			parsed[i].KeepFrom = math.MinInt64
		}
	}
	return parsed
}

func keepFrom(rules []rule, s series.Series) int64 {
	for _, r := range rules {
		if r.selector.Matches(s) {
			return r.KeepFrom
		}
	}
	return math.MinInt64
}

// Rules returns the retention rules in force.
func (s *State) Rules() []Rule {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.plainRules()
}

func (s *State) plainRules() []Rule {
	var rules []Rule
	for _, r := range s.rules {
		rules = append(rules, r.Rule)
	}
	return rules
}

func (e *Expire) apply(s *State, _ []byte) *Result {
	s.rules = parseRules(e.Rules)
	m := &s.manifest
	var expired []*file // with a run that has just expired whole
	for _, r := range s.index.series {
		from := keepFrom(s.rules, r.series())
		if from <= r.keepFrom {
			continue
		}
		for _, run := range r.runs {
			if run.First >= from {
				break
			}
			if run.Last < from && run.Last >= r.keepFrom && run.file.live() && !slices.Contains(expired, run.file) {
				expired = append(expired, run.file)
			}
		}
		r.cutoffs = append(r.cutoffs, Cutoff{Until: s.Applied, KeepFrom: r.keepFrom})
		r.keepFrom, s.LastExpiry = from, s.Applied
	}
	for _, f := range expired {
		if s.expiredPoints(f) == f.points {
			m.retire(f, s.Applied)
		}
		m.version++
		m.windows[f.window] = m.version
	}
	return &Result{}
}

// expiredPoints counts the points of the file's runs that have expired whole.
func (s *State) expiredPoints(f *file) (n int64) {
	for id, run := range f.eachRun {
		if run.Last < s.index.byID(id).keepFrom {
			n += int64(run.Count)
		}
	}
	return n
}

// keepFromAt returns where the series' unexpired points began at an index.
func (r *record) keepFromAt(index uint64) int64 {
	for _, c := range r.cutoffs {
		if index < c.Until {
			return c.KeepFrom
		}
	}
	return r.keepFrom
}

func (s *State) forgetCutoffs() {
	if s.LastExpiry == 0 {
		return
	}
	for _, r := range s.index.series {
		var from uint64
		kept := r.cutoffs[:0]
		for _, c := range r.cutoffs {
			if s.readable(from, c.Until) {
				kept = append(kept, c)
			}
			from = c.Until
		}
		r.cutoffs = kept
	}
}
