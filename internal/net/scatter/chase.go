package scatter

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
)

// Each task may add farTaskTime to a call that reads an object store. mostFarTime leaves another node enough of a usual
// timeout, in case this one cannot reach the store.
const farTaskTime, mostFarTime = 10 * time.Millisecond, 3 * time.Second

// chase acts on the calls that are overdue.
func (r *round) chase(now time.Duration) {
	d := r.s.d
	r.open = slices.DeleteFunc(r.open, func(c *call) bool { return c.over || c.givenUp })
	if now-r.began > tuning.QueueTarget {
		soFar, met := r.s.waits, r.met()
		r.noteQueue(met)
		r.s.observer.Meets(soFar.add(met))
	}
	queued := now-r.began > tuning.StuckAfter/2 && r.waitsForCores()
	if queued {
		r.s.observer.Queued(0) // however long its step takes, it does not hang
	}
	lag, crowded := d.Peers.Lag(), r.s.observer.Crowded()
	excused := lag + 4*d.Peers.Backlog() // where all have queues, repeated work lengthens them more than it saves
	var patience time.Duration
	if r.s.Patience != nil {
		patience = r.s.Patience()
	}
	for _, c := range r.open { // hedges are appended, and wait for the next look
		age, late := now-c.sent, c.late+excused
		if c.reads && r.s.view(c.node).Cold { // another copy would come from disk, which matters once disks have queues
			late += min(tuning.CacheCost, 8*d.Peers.DiskBacklog())
		}
		if r.s.Far { // the node hedges its own requests, and another would only repeat them all
			late += min(time.Second+time.Duration(len(c.tasks))*farTaskTime, mostFarTime)
		}
		stuck := max(tuning.StuckAfter, 4*(c.overdue+2*lag))
		if crowded {
			stuck = max(stuck, tuning.LongestRetry)
		}
		if age > tuning.StuckAfter && d.Peers.Halted(c.node) { // it waits for a fault, and in no queue
			r.s.observer.Stalled()
		}
		wedged := age > tuning.LongestRetry && d.Peers.Missed(c.node) // on busy machines, late can outlast the timeout
		switch health := d.Peers.Await(c.node, c.sent); {
		case age < tuning.PingAfter, age < patience && health != liveness.Down:
		case health == liveness.Down || (health == liveness.Quiet || wedged) && d.takeMove(0):
			r.s.LastFailure = fmt.Errorf("%s: %w", d.Peers.Name(c.node), errSilent)
			r.giveUp(c, liveness.Shunned, "silent")
		case age > stuck && !r.s.Far && !queued && r.s.standsOut(age) && d.takeMove(forSilence):
			d.Peers.Shun(c.node)
			r.giveUp(c, liveness.Healthy, "stuck")
		case age > late && !c.hedged && !crowded:
			r.hedge(c, age, late)
		}
	}
}

func (r *round) noteQueue(met []time.Duration) {
	r.metQueue = r.metQueue || len(met) > 0 && slices.Max(met) > tuning.QueueTarget/10
}

// waitsForCores reports whether all that is left of the round is matching patterns, at nodes which answer and are at work.
func (r *round) waitsForCores() bool {
	peers := r.s.d.Peers
	return r.s.Matching && len(r.open) > 0 && len(r.stranded) == 0 && r.s.refuser == 0 && !slices.ContainsFunc(r.open, func(c *call) bool {
		status := peers.Status(c.node)
		return status.Health >= liveness.Quiet || status.CoreWait == 0 || peers.Halted(c.node)
	})
}

// standsOut reports whether a call's age is its node's fault. In a busy cluster every node has some such calls, and
// leaving each in turn would make all work dearer.
func (s *Session) standsOut(age time.Duration) bool { return age > 16*s.d.Peers.Backlog() }

// met returns the wait of each call of a round that is not over. For those that are open it is their nodes' backlog.
func (r *round) met() []time.Duration {
	waits := slices.Clone(r.queued)
	for _, c := range r.open {
		status := r.s.d.Peers.Status(c.node)
		wait := status.CoreWait
		if c.reads {
			wait += status.DiskWait
		}
		waits = append(waits, wait+tuning.TransitWeight*status.Delay)
	}
	return waits
}

// hedge sends a late call's tasks to other copies as well. The first answer wins.
//
// Another node is worth asking if it would start well within the time that this one has had. Each task needs such a
// node, since a call is answered as a whole.
func (r *round) hedge(c *call, age, late time.Duration) {
	s, idler := r.s, reach{worst: liveness.Healthy, wait: age / 4}
	s.Refresh()
	tasks := slices.DeleteFunc(slices.Clone(c.tasks), r.isDone)
	bound := func(i int32) bool { return !s.reaches(&r.tasks[i], idler) }
	if len(tasks) == 0 || slices.ContainsFunc(tasks, bound) || !s.d.takeHedge(c.work, float64(age)/float64(late)) {
		return
	}
	c.hedged, idler.wait = true, math.MaxInt64
	r.countMove("late")
	r.send(tasks, idler, c)
}

// giveUp stops counting on a call. Its answer is still welcome.
func (r *round) giveUp(c *call, worst liveness.Health, cause string) {
	if !c.givenUp {
		c.givenUp, r.s.view(c.node).failed = true, true
		for _, i := range c.tasks {
			r.tasks[i].hopes--
		}
	}
	orphans := slices.DeleteFunc(slices.Clone(c.tasks), func(i int32) bool {
		t := &r.tasks[i]
		return t.hopes > 0 || t.done || t.stranded
	})
	if len(orphans) > 0 {
		r.countMove(cause)
		r.move(orphans, worst)
	}
}

// refusedBy notes a node that could not do some tasks. One such node is routine, but two mean that data is out of
// reach, and each further copy may take long to say so.
func (r *round) refusedBy(node cluster.NodeID) {
	if r.s.refuser != 0 && r.s.refuser != node {
		r.s.observer.Stalled()
	}
	r.s.refuser = node
}

func (r *round) countMove(cause string) {
	r.s.Hedges++
	r.s.observer.Moved(cause)
}

// strand is for a task that has no node left. Unless it is withdrawn, it is tried again after a pause that grows
// with the round's age: the longer data is out of reach, the more requests wait for it.
func (r *round) strand(i int32) {
	t := &r.tasks[i]
	if r.exchange.Withdraw(i) {
		t.done = true
		r.left--
		return
	}
	if len(r.stranded) == 0 {
		now := r.s.d.rt.Now()
		r.retryAt = now + min(max(tuning.HedgeAfter, (now-r.began)/2), tuning.LongestRetry)
	}
	t.stranded, r.stranded = true, append(r.stranded, i)
}

// retry sends the stranded tasks round their nodes again.
func (r *round) retry(now time.Duration) {
	r.stranded = slices.DeleteFunc(r.stranded, r.isDone)
	if len(r.stranded) == 0 {
		return
	}
	if !slices.ContainsFunc(r.open, func(c *call) bool { return !c.over && !c.givenUp }) {
		r.s.observer.Stalled()
	}
	if now < r.retryAt {
		return
	}
	var idle, running []int32
	for _, i := range r.stranded {
		t := &r.tasks[i]
		t.tried, t.stranded = t.running, false
		if t.Running() {
			running = append(running, i)
		} else {
			idle = append(idle, i)
		}
	}
	r.stranded = nil
	// A node that seems down may be back, but it is not worth a second copy of work that is still running.
	r.move(idle, liveness.Down)
	r.move(running, liveness.Shunned)
}

func (r *round) isDone(i int32) bool { return r.tasks[i].done }
