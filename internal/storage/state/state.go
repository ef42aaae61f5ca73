// Package state is the replicated state of one home group, and the decisions made from it. It does no I/O.
//
// The state can be read as of any log index from its floor on. Unsealed points carry the index that wrote
// them; files carry the indexes between which they count; and a seal remembers when each of its points
// arrived, until the floor has passed it.
//
// No caller's code runs under the state's lock, where a call back into the state would deadlock with a waiting entry.
// So methods take data, not functions. Those that stream their results, or fetch manifests, let go of the lock for each call.
package state

import (
	"fmt"
	"iter"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/registry"
	"github.com/shardline/shardline/internal/replication/audit"
	"github.com/shardline/shardline/internal/storage/head"
)

// State is one replica. It is safe for concurrent use, and implements consensus.StateMachine.
type State struct {
	group cluster.GroupID

	mu locks.RWMutex[State]
	Counters
	index            index
	manifest         fileList
	jobs             []uint64     // the indexes of the open jobs, ascending
	lasting          []LastingJob // those of them that outlast their term
	pins             []uint64     // ascending, and below the floor
	waits            Waits
	receipts         receipts
	lastReplace      uint64 // see Unreplaced
	rules            rules
	latestCutoff     int64     // of any series, once there has been a rule
	eras             []era     // oldest first
	entombed         []*record // the series that have tombstones
	retypings        retypings
	sparings         sparings
	losses           losses
	strings          unsealedStrings
	bars             barRecord
	deletions        deletions
	deleteIDs        deleteIDs
	registry         tables
	watches          watches
	restoring        []Restoring     // by epoch, latest first
	splits           []cluster.Split // its birth, if it is a child, and then its own children
	origin           *Origin
	transfers        transfers
	labeled          uint64              // no later entry brought a new label; a restored replica may know less than the others
	restores         int                 // counts the times that all of the above was replaced
	leapFrom, leapTo uint64              // the indexes around a leap that the last checkpoint has made
	claims           map[uint64][]uint32 // the series that open jobs have defined; a restored replica knows none

	// workMu lets a holder of mu's read lock use the manifest's lists of work. A waiting writer stops new readers,
	// so only entries take the write lock.
	workMu locks.Mutex[fileList]

	// Fetch must be set before anything is read of a state that has shelved slices. No entry calls it.
	// FetchForWrite, if set, stands in for it in Lookups.
	Fetch, FetchForWrite Fetch

	// Clock, if set before the first entry, dates the erasures and ticks that this replica learns of. It decides nothing that is stored.
	Clock     interface{ Now() time.Duration }
	reachedAt time.Duration // when the last checkpoint or entry about bars came
	tickedAt  time.Duration // when the last checkpoint or Tick did

	liveFrom atomic.Pointer[int64] // see CodeRows; nil until rows may be coded

	// WalkBegun, if set before the first entry, is notified when PlanSeal or Hash has work.
	WalkBegun sched.Signal
	sealPlan  atomic.Pointer[sealPlan] // of an open job; not replicated

	progress *atomic.Uint64 // counts the series and files that steps which visit them all have come to

	freezer  freezer
	audited  audit.Record
	auditing *auditing                // the last audit
	unhashed atomic.Pointer[auditing] // the same, until its hash is in that record

	late  map[*device]int64 // where the LatePoints are; a restored replica knows only the newer ones
	dense denseHeads

	heads head.Writer
	scratch
}

// New returns the empty state.
func New(group cluster.GroupID) *State {
	s := &State{group: group, progress: new(atomic.Uint64)}
	s.reset()
	return s
}

func (s *State) reset() {
	s.Counters = Counters{SealedLast: math.MinInt64}
	s.index = newIndex()
	s.manifest = newFileList()
	s.jobs, s.lasting, s.pins, s.receipts, s.rules = nil, nil, nil, receipts{}, nil
	s.eras, s.entombed, s.bars, s.deletions = nil, nil, nil, deletions{}
	s.deleteIDs, s.restoring, s.registry = deleteIDs{}, nil, tables{}
	s.splits, s.origin, s.retypings, s.sparings, s.losses = nil, nil, nil, sparings{}, losses{}
	s.transfers, s.strings, s.watches = transfers{}, unsealedStrings{}, watches{}
	s.claims, s.waits, s.tickedAt = map[uint64][]uint32{}, Waits{}, s.now()
	s.sealPlan.Store(nil)
	s.late, s.dense = nil, denseHeads{}
	s.freezer.open, s.auditing = nil, nil // no entry will change the old series
	s.unhashed.Store(nil)
	s.audited.Forget()
	s.restores++
}

// Stats returns the current counters.
func (s *State) Stats() Counters {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.Counters
}

// BufferedBytes implements consensus.Buffering.
func (s *State) BufferedBytes() int64 { return s.Stats().HeadBytes }

// Progress implements consensus.Working.
func (s *State) Progress() uint64 { return s.progress.Load() }

// eachSeries is for an entry or a snapshot that visits all series. However many there are, it does not look stuck.
func (s *State) eachSeries(yield func(*record) bool) {
	s.eachOf(s.index.series)(yield)
}

func (s *State) eachOf(records []*record) iter.Seq[*record] {
	return func(yield func(*record) bool) {
		for i, r := range records {
			if i%stride == 0 {
				s.progress.Add(1)
				warmWhole(records[min(i+2*stride, len(records)):])
			}
			if !yield(r) {
				return
			}
		}
	}
}

// SeriesCount returns how many series the group has.
func (s *State) SeriesCount() int {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return len(s.index.series)
}

// Apply applies one committed entry. The result is a *Result. It must not run beside itself or Restore.
func (s *State) Apply(index, term uint64, data []byte) any {
	entry, rest := s.decodeAndPrepare(index, term, data)
	s.lockFor(entry)
	defer s.mu.Unlock()
	s.Applied = index
	if term > s.Term {
		// The leader that ran the open jobs is gone, so what they wrote is dead.
		s.Term = term
		s.closeJobs(func(job uint64) bool {
			return !slices.ContainsFunc(s.lasting, func(l LastingJob) bool { return l.Job == job })
		})
	}
	if entry == nil {
		return &Result{}
	}
	switch entry.(type) {
	case *Tidy, *Renew, *Condemn, *Audit, *Compare, *ShareBars, *AgeBars:
	default:
		s.LastChange = index
	}
	labels := len(s.index.byLabel)
	result := entry.apply(s, rest)
	s.endOlderValues()
	if s.LastBurial == index {
		s.sortStrings()
	}
	if len(s.index.byLabel) > labels || len(s.index.byLabel) < labels && s.LastSplit != 0 { // lists should lose what has moved
		s.labeled = index
	}
	if s.columnScratchBytes() > keptScratchBytes {
		s.shedScratch()
	}
	return result
}

// lockFor takes the lock for writing.
func (s *State) lockFor(entry Entry) {
	if keepsSeries(entry) {
		s.mu.Lock()
		return
	}
	s.mu.RLock() // readers go on meanwhile
	s.finishFrozen()
	s.mu.RUnlock()
	s.mu.Lock()
	s.finishFrozen()
}

// Skipped reports whether the log is known to have leapt over an index.
func (s *State) Skipped(index uint64) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.leapFrom < index && index < s.leapTo
}

// decodeAndPrepare needs no lock, as it changes nothing that readers see. Raft's own entries give nil.
func (s *State) decodeAndPrepare(index, term uint64, data []byte) (Entry, []byte) {
	if len(data) == 0 {
		return nil, nil
	}
	entry, rest, err := decodeEntry(data)
	if err != nil {
		// The log's checksums held, so going on would make this replica differ from the others.
		panic(fmt.Sprintf("group %d cannot read entry %d: %v", s.group, index, err))
	}
	switch e := entry.(type) {
	case *Seal:
		e.prepare(s)
	case *Audit:
		e.frozen = s.freeze(true)
	case *Split:
		e.prepare(s, index, term)
	case *Bar, *Delete, *Replace, *ShareBars, *AgeBars:
		s.reachedAt = s.now()
	}
	return entry, rest
}

// Result is what came of an entry.
type Result struct {
	// Stale means that the entry was prepared against a state that has since changed, and did nothing.
	Stale bool
	// Moved means that a part is stale for good, and must be divided: the group has split.
	Moved bool
	// Clash means that an Adopt or a Replace did not fit what the group has.
	Clash bool
	// Receipt is the outcome of a write.
	Receipt *Receipt
	// Series are the IDs of the series that a Begin defined.
	Series []uint32
	// Held is what the group has for the last ID of a Claim.
	Held DeleteID
	// Put is the outcome of one.
	Put registry.Outcome
	// Restored is the points of the attempt that a Fence is about.
	Restored int64
}
