package consensus

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
)

// The watchdog notices work that stands still. It must never be stuck itself, so it reads counters, and takes no lock
// that the work holds. It counts its own looks, not the clock, so a pause or a starved process makes nothing stuck.
//
// A node that is stuck anywhere gives up all its leads, since its groups share cores and chores. Its pulses say so as
// they would of a stalled disk, and so the others hand it no lead and no reads.
//
// That comes too late for a write on a busy cluster. So a node with cores to spare gives its leads away in half that time,
// to nodes that have not halted. Slow work would fill its cores, or would halt the other replicas too.
const (
	lookInterval = 250 * time.Millisecond
	// stuckAfter leaves a write, which is given up after 4 s, the time to reach the next leader.
	stuckAfter = 2 * time.Second
	// timePerByte is added for a large entry or write, at a small part of their usual speed.
	timePerByte = 250 * time.Nanosecond
	// Others are often ahead in the queue for a core, or for the disk.
	turnPatience = 12 * time.Second
	diskPatience = 5 * time.Second
	// storePatience is for the writes outside the log, which are larger, and hold up no request.
	storePatience = 10 * time.Second
)

// Working is a StateMachine with steps that take longer the more it holds. It is not stuck while its count rises.
type Working interface {
	// Progress must not wait. It may be called at any time.
	Progress() uint64
}

// activity is work that must keep moving.
type activity struct {
	moves    atomic.Uint64
	patience atomic.Int64 // a time.Duration; zero while there is no work
	halted   atomic.Bool  // a quarter of that has passed
	stuck    atomic.Bool

	// These belong to the watchdog.
	seen  uint64
	still time.Duration
	idled bool // see wedged
}

// expect notes a move, and that the next is due within a time.
func (a *activity) expect(within time.Duration) {
	a.moves.Add(1)
	a.patience.Store(int64(within))
}

// rest notes a move, and that no other is due.
func (a *activity) rest() { a.expect(0) }

// look reports whether the work is stuck. progress is any other count that rises as it goes on.
func (a *activity) look(progress uint64, leniency time.Duration) bool {
	patience := time.Duration(a.patience.Load())
	a.still += lookInterval
	if moves := a.moves.Load() + progress; moves != a.seen || patience == 0 {
		a.seen, a.still = moves, 0
	}
	stuck := a.still > 0 && (a.still >= patience+leniency || a.stuck.Load())
	a.stuck.Store(stuck)
	a.halted.Store(a.still > 0 && a.still >= patience/4+leniency)
	return stuck
}

// wedged follows look. It reports whether the work has stood still for half of its patience, and not for the node's load.
func (a *activity) wedged(leniency time.Duration, loaded bool) bool {
	patience := time.Duration(a.patience.Load())
	a.idled = a.still > 0 && patience > 0 && (a.idled || !loaded && a.still >= patience/2+leniency)
	return a.idled
}

// Stall is why a node is stuck.
type Stall struct {
	Reason string
	since  time.Duration
}

// Stall returns nil unless some part of this node makes no progress. It never waits.
func (h *Host) Stall() *Stall { return h.stall.Load() }

// Halted reports whether a replica on a node has stood still for a quarter of the time that makes it stuck.
// It knows that of this node, and of those that share a group with it.
func (h *Host) Halted(node cluster.NodeID) bool {
	if node == h.self {
		return h.halted.Load()
	}
	return h.peers.Pulses.Of(node, h.rt.Now()).Halted
}

// DiskStuck reports whether this node's disk does not finish a write. It never waits.
func (h *Host) DiskStuck() bool { return h.writer.writing.stuck.Load() || h.storing.stuck.Load() }

// Woken reports whether the whole process has just stood still, for longer than a lack of cores explains.
func (h *Host) Woken() bool { return h.overslept() || int64(h.rt.Now()) < h.drowsyTill.Load() }

func (h *Host) overslept() bool {
	looked := time.Duration(h.lookedAt.Load())
	return looked != 0 && h.rt.Now()-looked > stuckAfter
}

func (h *Host) watch() {
	for sched.Sleep(h.ctx, h.rt, sched.Beat(h.rt, lookInterval)) == nil {
		if h.overslept() {
			h.drowsyTill.Store(int64(h.rt.Now() + stuckAfter))
		}
		h.lookedAt.Store(int64(h.rt.Now()))
		stall := h.look()
		if (h.stall.Swap(stall) == nil) != (stall == nil) {
			h.Rouse()
		}
	}
}

// look returns the stall that has lasted longest, as that is likely to be the cause of any others.
func (h *Host) look() (oldest *Stall) {
	now, leniency, deaf, halted := h.rt.Now(), h.peers.Pulses.Leniency(), false, false
	loaded, wedged, wedgedRaft := h.peers.Pulses.Loaded(), false, false
	note := func(a *activity, reason string) {
		if oldest == nil || now-a.still < oldest.since {
			oldest = &Stall{Reason: reason, since: now - a.still}
		}
	}
	if h.writer.writing.look(0, leniency) {
		note(&h.writer.writing, "its disk does not finish a write")
	}
	if h.lookAtOtherWrites(leniency) {
		note(&h.storing, "its disk does not finish a write")
	}
	if h.reading.look(0, leniency) {
		note(&h.reading, "its disk does not finish a read")
	}
	if h.ticking.look(0, leniency) {
		note(&h.ticking, "it sends no heartbeats")
	}
	for _, r := range h.all() {
		var progress uint64
		if w, ok := r.sm.(Working); ok {
			progress = w.Progress()
		}
		if r.applying.look(progress, leniency) {
			note(&r.applying, fmt.Sprintf("its replica of %s applies nothing", GroupName(r.group)))
		}
		if r.stepping.look(0, leniency) {
			note(&r.stepping, fmt.Sprintf("its replica of %s takes no messages", GroupName(r.group)))
			deaf = true
		}
		halted = halted || r.applying.halted.Load() || r.stepping.halted.Load()
		wedged = r.applying.wedged(leniency, loaded) || wedged
		wedgedRaft = r.stepping.wedged(leniency, loaded) || wedgedRaft
	}
	deaf = deaf || wedgedRaft
	if wasWedged, wasDeaf := h.wedged.Swap(wedged), h.deaf.Swap(deaf); wedged && !wasWedged || deaf && !wasDeaf {
		h.rt.Go(func() { // the log may block
			h.log.Info("a replica stands still, so others may take this node's leads", "takes_messages", !deaf)
		})
	}
	if !h.halted.Swap(halted) && halted {
		h.Rouse() // so that its pulses tell soon
	}
	return oldest
}

// lookAtOtherWrites reports whether the writes outside the log are stuck.
func (h *Host) lookAtOtherWrites(leniency time.Duration) bool {
	if h.otherWrites == nil {
		return false
	}
	waiting, progress := h.otherWrites()
	var patience time.Duration
	if waiting {
		patience = storePatience
	}
	h.storing.patience.Store(int64(patience))
	return h.storing.look(progress, leniency)
}

// stuck needs no lock.
func (r *replica) stuck() bool { return r.applying.stuck.Load() || r.stepping.stuck.Load() }

// GroupName is what messages call a group.
func GroupName(group cluster.GroupID) string {
	if group == cluster.ControlGroup {
		return "the control group"
	}
	return fmt.Sprintf("group %d", group)
}
