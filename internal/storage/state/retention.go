package state

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/series"
)

// Rule is a retention rule as it is logged.
type Rule = retention.Rule

// rules are ready to match.
type rules retention.Policy

func parseRules(plain []Rule, known rules) rules {
	return rules(retention.NewPolicy(plain, retention.Policy(known)))
}

func (rs rules) plain() []Rule { return retention.Policy(rs).Rules() }

func (rs rules) common(other rules) int { return retention.Policy(rs).Common(retention.Policy(other)) }

// placeOf returns the place of a series' rule. The first common rules are like those that r.rule refers to, and
// need not be tried again.
func (rs rules) placeOf(r *record, common int) uint16 {
	if int(r.rule) < common {
		return r.rule
	}
	return uint16(retention.Policy(rs).Place(r.series(), common))
}

func (rs rules) keepFrom(place uint16) int64 { return retention.Policy(rs).KeepFrom(int(place)) }

func (rs rules) openFrom(place uint16) int64 { return retention.Policy(rs).OpenFrom(int(place)) }

// Rules returns the retention rules in force.
func (s *State) Rules() []Rule {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.rules.plain()
}

// WithinRetention reports whether any of some points of a part is young enough to be kept at a time.
func (s *State) WithinRetention(part []byte, points []uint32, now int64) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	reader := batch.Reader{SkipValues: true}
	for reader.Reset(part); len(points) > 0 && reader.Next(); {
		n, _ := slices.BinarySearch(points, reader.Ordinal+uint32(len(reader.T)))
		if n == 0 {
			continue
		}
		keep := retention.Policy(s.rules).Keep(series.Series{Name: string(reader.Name), Device: string(reader.Device)})
		if reader.T[points[n-1]-reader.Ordinal] >= retention.CountBack(now, keep) {
			return true
		}
		points = points[n:]
	}
	return false
}

// applyRules gives a new series its rule.
func (s *State) applyRules(r *record) {
	r.rule = s.rules.placeOf(r, 0)
	if r.keepFrom = s.rules.openFrom(r.rule); s.opensWide(r) {
		r.keepFrom = math.MinInt64
	}
}

func (e *Retain) apply(s *State, _ []byte) *Result {
	old, closedTo := s.rules, s.latestCutoff
	result := s.retain(e, true)
	if e.Noted && (s.LastErasure == s.Applied || s.rules.mayReopen(old)) { // a series that has expired whole may be gone
		if s.LastReopen != 0 {
			closedTo = max(closedTo, s.ReopenedTo)
		}
		s.LastReopen, s.ReopenedTo = s.Applied, closedTo
		s.LastBar = s.Applied // which states nothing, and keeps out a rename's copy of the expired points
	}
	return result
}

// mayReopen reports whether the rules may take a point of some series that older ones refused.
func (rs rules) mayReopen(old rules) bool {
	common := rs.common(old)
	for place := range uint16(len(old)) {
		if closed := old.openFrom(place); closed > math.MinInt64 && (int(place) >= common || rs.openFrom(place) < closed) {
			return true
		}
	}
	return false
}

func (e *Expire) apply(s *State, _ []byte) *Result { return s.retain(&Retain{Rules: e.Rules}, false) }

// retain moves each series' cut-off to its rule's. Where that is earlier, a tombstone keeps the expired points gone.
func (s *State) retain(e *Retain, mayRelax bool) *Result {
	if s.Halted { // the copies of its devices would not follow
		return &Result{Stale: true}
	}
	if e.Spares && s.SparesSince == 0 {
		s.beginSparing()
	}
	s.endEra()
	old := s.rules
	s.rules = parseRules(e.Rules, old)
	common, erasers, freed := s.rules.common(old), map[int64]*eraser{}, s.newFreeing()
	for r := range s.eachSeries {
		r.rule = s.rules.placeOf(r, common)
		switch from, open := s.heldBack(r, s.rules.keepFrom(r.rule)), s.rules.openFrom(r.rule); {
		case from > r.keepFrom:
			if s.SparesSince == 0 {
				freed.add(r, r.keepFrom, from)
			}
			r.keepFrom, s.LastExpiry = from, s.Applied
		case open < r.keepFrom && mayRelax:
			if erasers[r.keepFrom] == nil {
				erasers[r.keepFrom] = s.newEraser(math.MinInt64, r.keepFrom-1)
				erasers[r.keepFrom].spares = true
			}
			s.recordUnread(r, r.keepFrom)
			erasers[r.keepFrom].erase(r)
			r.keepFrom = open
			s.reopen(r)
			s.doubtValues(r)
		}
	}
	s.findLatestCutoff()
	if e.Spares {
		s.dropOrphans(e, freed)
	}
	freed.finish()
	return &Result{}
}

// freeing retires the slices that an entry leaves with no point that is needed.
type freeing struct {
	s      *State
	runs   []run
	files  map[*file]struct{} // with a run that may now be purged whole
	passed map[span]struct{}  // times that may now be purged, of a series with shelved points
}

func (s *State) newFreeing() *freeing {
	return &freeing{s: s, files: map[*file]struct{}{}, passed: map[span]struct{}{}}
}

// add is told that a series' points in [from, before) may now be purged.
func (fr *freeing) add(r *record, from, before int64) {
	if from >= before {
		return
	}
	fr.runs = r.appendRuns(fr.runs[:0], from, before-1)
	for _, run := range fr.runs {
		if run.Last < before && run.file.live() {
			fr.files[run.file] = struct{}{}
		}
	}
	if r.device.shelved.meets(from, before-1) {
		fr.passed[span{from, before - 1}] = struct{}{}
	}
}

func (fr *freeing) finish() {
	s := fr.s
	for _, f := range s.manifest.files {
		if _, ok := fr.files[f]; !ok {
			continue
		}
		s.progress.Add(1)
		if s.wasteOf(f.table()).Expired == f.points {
			s.manifest.retire(f, s.Applied)
		}
		s.manifest.unsettle(f.span())
	}
	if len(fr.passed) == 0 {
		return
	}
	earliest := int64(math.MaxInt64)
	for r := range s.eachSeries {
		earliest = min(earliest, s.purgeFrom(r))
	}
	s.expireShelved(slices.SortedFunc(maps.Keys(fr.passed), compareSpans), earliest)
}

// expireShelved retires the shelved slices that end before any series needs its points. The leader looks at the others in which a
// run may have expired.
func (s *State) expireShelved(passed []span, earliest int64) {
	m := &s.manifest
	for _, times := range passed {
		for f := range m.shelvedIn(times.first, times.last) {
			if !f.live() || f.leastLast > times.last {
				continue
			}
			if m.unsettle(f.span()); f.last < earliest {
				m.retire(f, s.Applied)
			}
		}
	}
}

func compareSpans(a, b span) int {
	return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(a.last, b.last))
}

func (s *State) findLatestCutoff() {
	s.latestCutoff = math.MinInt64
	for _, r := range s.rules { // for the series to come
		s.latestCutoff = max(s.latestCutoff, r.OpenFrom())
	}
	for r := range s.eachSeries {
		s.latestCutoff = max(s.latestCutoff, r.keepFrom)
	}
}

// era is an Era with its rules parsed.
type era struct {
	Era
	rules rules
}

func (e *era) bytes() int64 { return int64(96 + 72*len(e.Rules) + 16*cap(e.Stricter)) }

// endEra keeps the cut-offs as they are for the indexes before the entry that is being applied.
func (s *State) endEra() {
	ended := era{Era{Until: s.Applied, Rules: s.rules.plain()}, s.rules}
	for r := range s.eachSeries {
		if r.keepFrom != s.rules.keepFrom(r.rule) {
			ended.Stricter = append(ended.Stricter, OwnCutoff{r.id, r.keepFrom})
		}
	}
	s.eras = append(s.eras, ended)
	s.manifest.passing += ended.bytes()
}

func (s *State) eraEndedAfter(index uint64) bool {
	return len(s.eras) > 0 && s.eras[len(s.eras)-1].Until > index
}

// closeExpired keeps new series, and later rules, from the times that have expired in other groups.
func (s *State) closeExpired(theirs []Rule) {
	if len(theirs) > 0 {
		s.rules = parseRules(retention.Closing(s.rules.plain(), theirs), s.rules)
		s.findLatestCutoff()
	}
}

// cutoffs says where each series' unexpired points began at one index.
type cutoffs struct {
	era    *era // nil for the present one
	common int
}

func (s *State) cutoffsAt(index uint64) cutoffs {
	for i := range s.eras {
		if e := &s.eras[i]; index < e.Until {
			return cutoffs{e, e.rules.common(s.rules)}
		}
	}
	return cutoffs{}
}

func (c cutoffs) of(r *record) int64 {
	if c.era == nil {
		return r.keepFrom
	}
	own := c.era.Stricter
	if at, ok := slices.BinarySearchFunc(own, r.id, func(c OwnCutoff, id uint32) int { return int(c.Series) - int(id) }); ok {
		return own[at].KeepFrom
	}
	return c.era.rules.keepFrom(c.era.rules.placeOf(r, c.common))
}

func (s *State) forgetEras() {
	var from uint64
	s.eras = slices.DeleteFunc(s.eras, func(e era) bool {
		needed := s.readable(from, e.Until)
		from = e.Until
		return !needed
	})
}

func (s *State) storedEras() (stored []Era) {
	for _, e := range s.eras {
		stored = append(stored, e.Era)
	}
	return stored
}

// restoreRules follows the series, whose cut-offs are stored with them.
func (s *State) restoreRules(plain []Rule, eras []Era) {
	s.rules = parseRules(plain, nil)
	for r := range s.eachSeries {
		r.rule = s.rules.placeOf(r, 0)
	}
	s.findLatestCutoff()
	for _, e := range eras {
		s.eras = append(s.eras, era{e, parseRules(e.Rules, s.rules)})
	}
}
