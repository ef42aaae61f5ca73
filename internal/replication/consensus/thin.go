package consensus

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
func (h *Host) putOnTrial(node cluster.NodeID) {
	h.peers.update(node, func(p *peer) {
		if !p.trial.open {
			h.spawn(func() { h.try(node) })
		}
		p.trial.fail(h.rt.Now())
	})
}

// try ends a trial once the node's link carries a load, or another node's does no better: the fault is then not its own.
func (h *Host) try(node cluster.NodeID) {
	for sched.Sleep(h.ctx, h.rt, h.peers.get(node).trial.pause) == nil {
		switch p := h.peers.get(node); {
		case p.watched && (p.narrow || p.unheard):
		case p.watched && !h.carriesLoad(node) && h.carriesLoad(h.witness(node)):
			h.peers.update(node, func(p *peer) { p.trial.fail(h.rt.Now()) })
		default:
			h.peers.update(node, func(p *peer) { p.trial.open = false })
			return
		}
	}
}

// carriesLoad doubles its bursts, so that a thin link gets little more than it can carry.
func (h *Host) carriesLoad(node cluster.NodeID) bool {
	for burst := 1; node != 0 && burst <= largestBurst; burst *= 2 {
		err := sched.Each(h.rt, burst, burst, func(int) error {
			if !h.Echoes(h.ctx, node, witnessLimit) {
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
