package state

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

// A round transfers devices between groups. For a while both groups have them:
//
//	giver   ==== writes ================ Halt ........................ Settle  (erased)
//	taker       Expect --- hidden copies ------ Ready ................ Settle ==== writes ====>
//	topology                                          generation rises
//
// Neither log says which of the two a snapshot reads. The snapshot's generation does, so each group's entries can be
// covered, or lost in a restart, without regard to the other's. The generation rises only once a cut covers the Halt
// and the Ready, and the next round begins only once one covers both Settles.

// copyKey is the Writer.Key of the writes that make hidden copies. Their Epoch is the Transit's Copy.
const copyKey = math.MaxUint64

// CopyWriter returns the Writer of the copies that the Expect at an index began.
func CopyWriter(index uint64) Writer { return Writer{copyKey, index} }

// Copies reports whether the Writer is a CopyWriter.
func (w Writer) Copies() bool { return w.Key == copyKey }

// transfers is what a group remembers of rounds.
type transfers struct {
	transits []Transit     // oldest first; all but the last have ended
	former   []FormerHomes // oldest first
	visited  map[WriteID][]Visited
	placed   *cluster.Placement // of the last Settle
}

func (s *State) openTransit() *Transit {
	if s.Round == 0 {
		return nil
	}
	return &s.transfers.transits[len(s.transfers.transits)-1]
}

// OpenTransit returns the group's part in a round that it has not settled. Its From is zero if there is none.
func (s *State) OpenTransit() Transit {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if t := s.openTransit(); t != nil {
		return *t
	}
	return Transit{}
}

// transitOf returns the transit of a round, which it opens if need be, or nil if that has ended or an earlier one has not.
func (s *State) transitOf(round Round) *Transit {
	if s.Round == 0 && round.Number > s.RoundsEnded {
		s.Round, s.transfers.transits = round.Number, append(s.transfers.transits, Transit{Round: round, From: s.Applied})
	}
	if s.Round != round.Number {
		return nil
	}
	return s.openTransit()
}

// transit returns the one that was open at the index of a read, or nil.
func (rd *reading) transit() *Transit {
	for i := range rd.s.transfers.transits {
		if t := &rd.s.transfers.transits[i]; t.From <= rd.index && (t.Until == 0 || rd.index < t.Until) {
			return t
		}
	}
	return nil
}

// elsewhere reports whether the snapshot of a read has a device in another group, though this one has its points too.
func (rd *reading) elsewhere(d *device) bool {
	t := rd.transit()
	if t != nil && rd.sel.Generation == t.Round.Number {
		return t.Round.After.Of(d.key) != rd.s.group
	}
	return t != nil && t.Round.Before.Of(d.key) != rd.s.group
}

func (s *State) forgetTransits() {
	s.transfers.transits = slices.DeleteFunc(s.transfers.transits, func(t Transit) bool { return t.Until != 0 && !s.readable(t.From, t.Until) })
	s.transfers.former = slices.DeleteFunc(s.transfers.former, func(f FormerHomes) bool { return !s.readable(f.From, f.Until) })
}

func (e *Halt) apply(s *State, _ []byte) *Result {
	t := s.transitOf(e.Round)
	if t == nil || e.Try < t.HaltTry || e.Try == t.HaltTry && !s.Halted && !e.Lift {
		return &Result{Stale: true}
	}
	t.HaltTry, s.Halted, s.LastTransfer = e.Try, !e.Lift, s.Applied
	return &Result{}
}

func (e *Expect) apply(s *State, _ []byte) *Result {
	t := s.transitOf(e.Round)
	if t == nil || e.Try < t.Try || e.Try == t.Try && t.Ready || e.Copy != 0 && e.Copy != t.Copy {
		return &Result{Stale: true}
	}
	t.Try, t.Ready, t.Deletes = e.Try, false, nil
	if e.Copy == 0 {
		t.Copy = s.Applied
		s.eraseStrangers(t.Round.Before)
	}
	return &Result{}
}

// takesCopy reports whether the copies that began at an index may still change.
func (s *State) takesCopy(index uint64) bool {
	t := s.openTransit()
	return t != nil && t.Copy == index && !t.Ready
}

func (e *Align) apply(s *State, _ []byte) *Result {
	if !s.takesCopy(e.Copy) {
		return &Result{Stale: true}
	}
	erasers := map[Erasure]*eraser{}
	for _, a := range e.Series {
		r := s.index.find(a.Name)
		if r == nil {
			continue
		}
		for _, span := range a.Erased {
			if erasers[span] == nil {
				erasers[span] = s.newEraser(span.First, span.Last)
			}
			erasers[span].erase(r)
			s.LastDelete = s.Applied
		}
		for _, t := range a.Unspared {
			if s.sparings.now(r.id).hasValueIn(t, t) {
				s.eraseGone(r, t, t)
			}
		}
		if a.Whole && r.kind != series.Type(a.Type) {
			s.retype(r, series.Type(a.Type), false)
		}
		if !s.takesCutoff(r, &a) {
			continue
		}
		if e.Era && !s.eraEndedAfter(s.openTransit().From) { // no snapshot since then has read the copies
			s.endEra()
		}
		goesBack := a.KeepFrom < r.keepFrom
		r.keepFrom, s.latestCutoff, s.LastExpiry = a.KeepFrom, max(s.latestCutoff, a.KeepFrom), s.Applied
		if goesBack {
			s.reopen(r)
		}
	}
	return &Result{}
}

var allTimes = Erasure{math.MinInt64, math.MaxInt64}

// takesCutoff reports whether a copy gets its original's. An earlier one must not bring back points that have expired here.
func (s *State) takesCutoff(r *record, a *Aligned) bool {
	if a.KeepFrom < r.keepFrom {
		return s.followsGiver(r) && slices.Contains(a.Erased, allTimes)
	}
	return a.KeepFrom > r.keepFrom && (a.Whole || s.followsGiver(r))
}

// Unaligned returns those of the series that an Align would change. If none of their points has been copied yet, it has it empty
// those whose cut-offs must go back.
func (s *State) Unaligned(all []Aligned, uncopied bool) (some []Aligned) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, a := range all {
		r := s.index.find(a.Name)
		if r == nil {
			continue
		}
		if uncopied && a.KeepFrom < r.keepFrom && s.followsGiver(r) {
			a.Erased = []Erasure{allTimes}
		}
		if len(a.Erased) > 0 || len(a.Unspared) > 0 || a.Whole && r.kind != series.Type(a.Type) || s.takesCutoff(r, &a) {
			some = append(some, a)
		}
	}
	return some
}

func (e *Ready) apply(s *State, _ []byte) *Result {
	t := s.openTransit()
	if !s.takesCopy(e.Copy) || e.Try != t.Try {
		return &Result{Stale: true}
	}
	t.Ready, t.Deletes = true, e.Deletes
	s.closeExpired(e.Cutoffs)
	return &Result{}
}

func (e *Settle) apply(s *State, _ []byte) *Result {
	defer s.noteInStep(e)
	if e.Ended <= s.RoundsEnded || e.Ended < s.Round {
		return &Result{Stale: true}
	}
	t := s.openTransit()
	succeeded := t != nil && e.Homes.Generation() >= t.Round.Number
	s.transferWatches(t, e.Homes)
	// The heir of an override may have given devices away without knowing it.
	if erased := s.eraseStrangers(e.Homes); succeeded && s.Halted || erased && (t == nil || succeeded) {
		s.GaveIn = e.Homes.Generation()
	}
	if succeeded {
		Confine(s.bars, s.group, t.Round.Before)
	}
	if succeeded && t.Copy != 0 {
		s.inheritDeletes(t)
	}
	if t != nil || s.GaveIn > s.RoundsEnded {
		s.LastTransfer = s.Applied
	}
	if t != nil {
		t.Until, t.Deletes = s.Applied, nil
	}
	s.Round, s.Halted, s.RoundsEnded = 0, false, e.Ended
	s.transfers.placed = e.Homes.Placed
	s.enterGeneration(e.Homes.Generation())
	s.forgetTransits()
	return &Result{}
}

// eraseStrangers erases the devices that are at home elsewhere, and reports whether any may have had points.
func (s *State) eraseStrangers(homes cluster.Homes) bool {
	var (
		eraser   *eraser
		last     *device
		stranger bool
	)
	s.disownLosses(func(key series.Device) bool { return homes.Of(key) == s.group })
	for r := range s.eachSeries {
		if r.device != last {
			last, stranger = r.device, homes.Of(r.device.key) != s.group
		}
		if !stranger || r.leaving() && !s.mayShowShelved(r, everyFile) && !s.maySpare(r) {
			continue
		}
		if eraser == nil {
			eraser, s.LastDelete = s.newEraser(math.MinInt64, math.MaxInt64), s.Applied
		}
		eraser.erase(r)
	}
	return eraser != nil
}

// regroupedSince reports whether a part that was checked at an index may have devices that the group takes no points of.
func (c *Counters) regroupedSince(checked uint64) bool {
	return max(c.LastSplit, c.LastTransfer) > checked
}

// MayDetain reports whether a part of a generation may have to wait for a round. If not, Detains is false.
func (c Counters) MayDetain(generation uint64) bool {
	return c.Halted || c.Round != 0 && generation >= c.Round
}

// Detains reports whether a part must wait until a round is settled, or its halt is lifted.
func (s *State) Detains(part []byte, generation uint64) bool {
	s.mu.RLock()
	var round Round
	if s.MayDetain(generation) {
		round = s.openTransit().Round
	}
	s.mu.RUnlock()
	if round.Number == 0 {
		return false
	}
	reader := batch.Scan(part)
	defer reader.Close()
	for last := ""; reader.Next(); {
		if last != string(reader.Device) || last == "" {
			last = string(reader.Device)
			if round.Before.Of(last) != s.group || round.After.Of(last) != s.group {
				return true
			}
		}
	}
	return false
}

// bareChild returns a child's first state, in a cluster whose devices come to it by transfers. It has only what any
// group must know of the operations that went to all.
func (s *State) bareChild(group cluster.GroupID, index uint64) *State {
	child := New(group)
	child.Applied, child.Floor, child.Present, child.NestedTables = index, index, s.Present, s.NestedTables
	child.LastBar, child.LostDeletes, child.RoundsEnded = s.LastBar, s.LostDeletes, s.RoundsEnded
	child.Generation, child.InStep, child.transfers.placed = s.Generation, index, s.transfers.placed
	child.SparesSince, child.LossesSince, child.losses.unnamed = s.SparesSince, s.LossesSince, s.losses.unnamed
	child.SharesBars = s.SharesBars // its devices will bring their erasures
	child.restoring = slices.Clone(s.restoring)
	child.restoreRules(s.rules.plain(), nil)
	return child
}

func (s *State) storedTransfers() *storedTransfers {
	stored := &storedTransfers{Transits: s.transfers.transits, Former: s.transfers.former, Placed: s.transfers.placed}
	for _, d := range s.deletions.order {
		if visited := s.transfers.visited[d.ID]; len(visited) > 0 {
			stored.Deletes = append(stored.Deletes, Progress{ID: d.ID, Visited: visited})
		}
	}
	if len(stored.Transits)+len(stored.Deletes)+len(stored.Former) == 0 && stored.Placed == nil {
		return nil
	}
	return stored
}

// restoreTransfers follows the counters, and reports whether they fit.
func (s *State) restoreTransfers(stored *storedTransfers) bool {
	if stored != nil {
		s.transfers = transfers{stored.Transits, stored.Former, map[WriteID][]Visited{}, stored.Placed}
		for _, p := range stored.Deletes {
			s.transfers.visited[p.ID] = p.Visited
		}
	}
	return s.Round == 0 || len(s.transfers.transits) > 0
}
