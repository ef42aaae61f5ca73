package liveness

import (
	"errors"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
)

// A link that is too thin for a leader's load carries an echo again once that load is gone. So a peer whose link was
// narrow is on trial, and is handed no lead, until bursts of echoes pass promptly.
const (
	// largestBurst takes 12 Mbit/s each way. With the smaller ones, it is more than a policer is likely to let pass at once.
	largestBurst = 64
	// A course that needs no packet sent again is over within promptCourse.
	trialCourses, promptCourse = 5, 50 * time.Millisecond
	// The pause before a trial doubles with each that fails, and with each relapse within trialMemory.
	firstTrialPause, longestTrialPause = 2 * time.Second, 10 * time.Minute
	trialMemory                        = time.Hour
)

var errLateEcho = errors.New("an echo is late")

// trial is what a node holds against a peer's link.
type trial struct {
	open     bool
	pause    time.Duration
	failedAt time.Duration
}

func (t *trial) fail(now time.Duration) {
	if now > t.failedAt+trialMemory {
		t.pause = 0
	}
	t.open, t.failedAt, t.pause = true, now, min(max(2*t.pause, firstTrialPause), longestTrialPause)
}

// putOnTrial is for a node whose link has been found narrow. It does not wait.
func (t *Table) putOnTrial(node cluster.NodeID) {
	t.Pulses.update(node, func(p *partner) {
		if !p.trial.open {
			t.replicas.Go(func() { t.try(node) })
		}
		p.trial.fail(t.rt.Now())
	})
}

// try ends a trial once the node's link carries a load, or another node's does no better: the fault is then not its own.
func (t *Table) try(node cluster.NodeID) {
	for sched.Sleep(t.replicas.Ctx, t.rt, t.Pulses.get(node).trial.pause) == nil {
		switch p := t.Pulses.get(node); {
		case !p.trial.open: // the node has been forgotten, with its pause
			return
		case p.watched && (p.narrow || p.unheard):
		case p.watched && (t.lags(node) || !t.carriesLoad(node) && t.carriesLoad(t.witness(node))):
			t.Pulses.update(node, func(p *partner) { p.trial.fail(t.rt.Now()) })
		default:
			t.Pulses.update(node, func(p *partner) { p.trial.open = false })
			return
		}
	}
}

// lags reports whether a node, even with no lead, takes far longer than another over any of a few courses.
func (t *Table) lags(node cluster.NodeID) bool {
	for range trialCourses {
		took := t.timeCourse(t.replicas.Ctx, node, fullCourse) - t.travel(node, fullCourse)
		if took < promptCourse {
			continue
		}
		if other := t.timeCourse(t.replicas.Ctx, t.witness(node), fullCourse); other == never || other < took/overdueFactor {
			return other != never
		}
	}
	return false
}

// carriesLoad doubles its bursts, so that a thin link gets little more than it can carry.
func (t *Table) carriesLoad(node cluster.NodeID) bool {
	for burst := 1; node != 0 && burst <= largestBurst; burst *= 2 {
		err := sched.Each(t.rt, burst, burst, func(int) error {
			if !t.Echoes(t.replicas.Ctx, node, witnessLimit) {
				return errLateEcho
			}
			return nil
		})
		if err != nil {
			return false
		}
	}
	return node != 0
}
