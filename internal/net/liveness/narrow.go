package liveness

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
)

// A node may send its pulses in time and yet be unable to lead: its link has a wrong MTU, is thin or loses packets, or it hardly
// gets a core. So a leader whose calls are late has its peers send it a course of echoes, which is shaped like a write. A peer
// whose course is late, while another node's is prompt, takes the link for narrow, and the leader for silent.
const (
	// A course has echoPatience. Another node's echoes must then come within witnessLimit each, and the first has as long again.
	echoPatience = 1250 * time.Millisecond
	witnessLimit = 400 * time.Millisecond
	// echoLimit is when an echo is sent anew.
	echoLimit = 10 * time.Second
	echoPause = 200 * time.Millisecond
	// doubtPause separates doubts of one node, which under load are nearly all in vain.
	doubtPause = time.Second
	// Full courses rest for slowRest if other nodes are as slow, and for longRest in a large cluster or if their node is busy.
	slowRest, longRest = 5 * time.Second, 30 * time.Second
)

// fullCourse has the round trips of a write, and more bytes than pass a policer or a lossy link by luck.
var fullCourse = append(slices.Repeat([]int{echoBytes}, 7), 256<<10)

// doubts is what a node is doing about links that may be narrow.
type doubts struct {
	mu       locks.Mutex[doubts]
	next     map[cluster.NodeID]time.Duration // when each node may be doubted again
	sounding map[cluster.NodeID]bool
	nextFull map[cluster.NodeID]time.Duration

	complaints complaints

	blocked  cluster.NodeID // see Table.Blocked
	nextLook time.Duration
}

// MayDoubt is for a call to a leader that is late. It reports whether that node's links are to be sounded now.
func (t *Table) MayDoubt(leader cluster.NodeID) bool {
	d, now := &t.doubts, t.rt.Now()
	d.mu.Lock()
	defer d.mu.Unlock()
	due := now >= d.next[leader]
	if due {
		d.next[leader] = now + doubtPause
	}
	return due
}

// Close returns the nodes that share a group with this one which one of the two leads, or none does.
func (ps *Pulses) Close() []cluster.NodeID {
	return ps.matching(func(p *partner) bool { return p.close })
}

// Sound tries the link to a node, unless that is under way.
func (t *Table) Sound(node cluster.NodeID, busy bool) {
	mark := func(sounding bool) (was bool) {
		t.doubts.mu.Lock()
		defer t.doubts.mu.Unlock()
		was, t.doubts.sounding[node] = t.doubts.sounding[node], sounding
		return was
	}
	if !mark(true) {
		t.replicas.Go(func() {
			t.sound(node, t.courseFor(node, busy || t.Pulses.Large()))
			mark(false)
		})
	}
}

// courseFor returns only the first echo while full courses rest.
func (t *Table) courseFor(node cluster.NodeID, sparing bool) []int {
	d, now := &t.doubts, t.rt.Now()
	d.mu.Lock()
	defer d.mu.Unlock()
	if now < d.nextFull[node] {
		return fullCourse[:1]
	}
	if sparing {
		d.nextFull[node] = now + longRest
	}
	return fullCourse
}

func (t *Table) restCourses(node cluster.NodeID) {
	t.doubts.mu.Lock()
	defer t.doubts.mu.Unlock()
	t.doubts.nextFull[node] = max(t.doubts.nextFull[node], t.rt.Now()+slowRest)
}

// sound returns once a node has come through a course, or its pulses have stopped too. Only the first echo is sent again.
func (t *Table) sound(node cluster.NodeID, course []int) {
	ctx, stop := context.WithCancel(t.replicas.Ctx)
	defer stop()
	var reached atomic.Int64
	t.replicas.Go(func() {
		defer stop()
		for i, bytes := range course {
			for reached.Store(int64(i)); !t.echoesTo(ctx, node, bytes, echoLimit); {
				if i > 0 || sched.Sleep(ctx, t.rt, echoPause) != nil {
					return
				}
			}
		}
	})
	missingAfter := func(d time.Duration) bool {
		if sched.Sleep(ctx, t.rt, d) != nil {
			return false
		}
		p := t.Pulses.get(node)
		return p.watched && !p.unheard
	}
	since := t.rt.Now()
	t.complainIfSlow(node, course, missingAfter)
	for most := int64(len(course)); missingAfter(since + t.Pulses.echoPatience() - t.rt.Now()); since = t.rt.Now() {
		switch took := t.timeCourse(ctx, t.witness(node), course[:min(most, reached.Load()+1)]); {
		case ctx.Err() != nil:
		case took == never: // the fault may be this node's, or every link's
			t.restCourses(node)
			most = 1
		case missingAfter(max(witnessLimit, (overdueFactor-1)*took)) && !t.Woken():
			t.cfg.Log.Warn("a node takes far longer than others over large messages; check its CPU, and the MTU, bandwidth and packet loss at both ends", "node", node)
			t.whileNarrow(node, func() {
				for missingAfter(echoPause) {
				}
			})
		}
	}
}

// timeCourse returns how long a node takes over a course. That is never if an echo is not prompt, or the node is zero.
func (t *Table) timeCourse(ctx context.Context, node cluster.NodeID, course []int) time.Duration {
	began := t.rt.Now()
	for _, bytes := range course {
		if node == 0 || !t.echoesTo(ctx, node, bytes, witnessLimit) {
			return never
		}
	}
	return t.rt.Now() - began
}

// witness returns any other peer that is heard, or zero.
func (t *Table) witness(suspect cluster.NodeID) cluster.NodeID {
	others := t.Pulses.matching(func(p *partner) bool { return p.watched && !p.unheard && p.id != suspect })
	if len(others) == 0 {
		return 0
	}
	return others[t.rt.Rand()%uint64(len(others))]
}

// whileNarrow takes a node's link for narrow until wait returns, and puts it on trial.
func (t *Table) whileNarrow(node cluster.NodeID, wait func()) {
	t.setNarrow(node, true)
	t.putOnTrial(node)
	wait()
	t.setNarrow(node, false)
}

func (t *Table) setNarrow(node cluster.NodeID, narrow bool) {
	t.Pulses.setNarrow(node, narrow)
	t.replicas.Wake()
}

// setNarrow begins or ends one verdict, of which two may overlap.
func (ps *Pulses) setNarrow(id cluster.NodeID, narrow bool) {
	ps.update(id, func(p *partner) {
		if narrow {
			p.verdicts++
		} else {
			p.verdicts = max(0, p.verdicts-1) // it may have been forgotten meanwhile
		}
		p.narrow = p.verdicts > 0
	})
}

func (ps *Pulses) update(id cluster.NodeID, change func(*partner)) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if i, found := ps.search(id); found {
		change(ps.list[i])
	}
}

// shutOutNarrow has a peer with a narrow link count as silent, if no other fails: a majority may need even that one. It needs ps.mu.
func (ps *Pulses) shutOutNarrow() {
	for _, p := range ps.list {
		p.shutOut = p.narrow && !slices.ContainsFunc(ps.list, func(o *partner) bool {
			return o != p && o.watched && (o.unheard || o.deaf || o.narrow)
		})
	}
}

func (ps *Pulses) matching(is func(*partner) bool) (ids []cluster.NodeID) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for _, p := range ps.list {
		if is(p) {
			ids = append(ids, p.id)
		}
	}
	return ids
}
