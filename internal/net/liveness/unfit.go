package liveness

import (
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
)

// Where packets are lost at random, each peer's course is late only now and then, and a group needs the verdicts of a
// majority at once. So a peer whose course is slow complains to that node. One that hears this from two, of which one may
// have the fault itself, is unfit, and asks all its peers to shut it out.
const (
	complainAfter = 250 * time.Millisecond
	complaintLife = 10 * time.Second
	// unfitLife is how long it is shut out, which is enough for the elections. A trial follows.
	unfitLife = 1500 * time.Millisecond
)

// complaints is what a node has heard of itself.
type complaints struct {
	from cluster.NodeID // who made the latest
	at   time.Duration
	// This node had used cpu when it last asked to be sounded.
	askedAt, cpu time.Duration
}

// busy reports whether the node has since used over half its cores. It is then slow for its load, which would go with its leads.
func (c *complaints) busy(now, cpu time.Duration, cores int) bool {
	return 2*(cpu-c.cpu) > (now-c.askedAt)*time.Duration(cores)
}

// add reports whether the node is unfit.
func (c *complaints) add(from cluster.NodeID, now, cpu time.Duration, cores int) (unfit bool) {
	if c.busy(now, cpu, cores) {
		return false
	}
	unfit = c.from != 0 && c.from != from && now-c.at < complaintLife
	if c.from, c.at = from, now; unfit {
		c.from = 0
	}
	return unfit
}

// Sounders returns the peers that this node should ask to sound it, and whether its own load may be what makes it late.
func (t *Table) Sounders() (peers []cluster.NodeID, busy bool) {
	c, now, cpu := &t.doubts.complaints, t.rt.Now(), sched.CPUTime(t.rt)
	t.doubts.mu.Lock()
	busy = c.busy(now, cpu, t.cfg.Cores)
	c.askedAt, c.cpu = now, cpu
	t.doubts.mu.Unlock()
	return t.Pulses.Close(), busy
}

// HearComplaint takes a peer's word that this node was slow.
func (t *Table) HearComplaint(from cluster.NodeID) {
	if t.Pulses.AllWaitForCores() { // any node is then slow now and then, and another would lead no better
		return
	}
	t.doubts.mu.Lock()
	unfit := t.doubts.complaints.add(from, t.rt.Now(), sched.CPUTime(t.rt), t.cfg.Cores)
	t.doubts.mu.Unlock()
	if unfit {
		t.giveWay("it answers far more slowly than others; check its share of the CPU, and its link's bandwidth and packet loss")
	}
}

func (t *Table) mayGiveWay() bool { return t.topology() != nil }

func (t *Table) giveWay(cause string) {
	t.cfg.Log.Warn("this node is unfit to lead", "cause", cause)
	t.replicas.GiveWay(t.Pulses.matching(func(p *partner) bool { return p.watched }))
}

// ShutOut is for a node that says that it is unfit. It does not wait.
func (t *Table) ShutOut(node cluster.NodeID) {
	t.replicas.Go(func() {
		t.whileNarrow(node, func() { _ = sched.Sleep(t.replicas.Ctx, t.rt, unfitLife) })
	})
}

// complainIfSlow is for a course that has just begun. missingAfter waits, and reports whether it is still under way.
func (t *Table) complainIfSlow(node cluster.NodeID, course []int, missingAfter func(time.Duration) bool) {
	if !t.mayGiveWay() {
		return
	}
	patience := t.Pulses.echoPatience() - echoPatience + complainAfter
	if !missingAfter(patience + t.travel(node, course)) {
		return
	}
	took := t.timeCourse(t.replicas.Ctx, t.witness(node), course)
	if took != never && (overdueFactor*took <= patience || missingAfter((overdueFactor-1)*took-patience)) && !t.Woken() {
		t.replicas.Complain(node)
	}
}

// travel returns the part of a course's time that a node's distance explains. TCP needs some round trips to speed up.
func (t *Table) travel(node cluster.NodeID, course []int) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if d := t.peer(node).distance; d < witnessLimit {
		return 2 * d * time.Duration(len(course))
	}
	return 0
}
