package liveness

import (
	"context"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/model/cluster"
)

// A node is probed in two ways.
const (
	// PingMethod is the cheapest call there is. The request is empty, and the reply is a Load.
	PingMethod = "liveness.Ping"
	// echoMethod has as many bytes each way. echoBytes fill the largest packet. Older releases know it by this name.
	echoMethod, echoBytes = "consensus.Echo", 9000
)

func serveEcho(_ context.Context, _ cluster.NodeID, request []byte) ([]byte, error) {
	return make([]byte, len(request)), nil
}

// Echoes reports whether the largest packets pass to a node and back in time.
func (t *Table) Echoes(ctx context.Context, node cluster.NodeID, within time.Duration) bool {
	return t.echoesTo(ctx, node, echoBytes, within)
}

// echoesTo is Echoes for a request of so many bytes.
func (t *Table) echoesTo(ctx context.Context, node cluster.NodeID, bytes int, within time.Duration) bool {
	ctx, cancel := t.rt.WithTimeout(ctx, within)
	defer cancel()
	sent := t.rt.Now()
	if _, err := t.cfg.Net.Call(ctx, node, echoMethod, make([]byte, bytes)); err != nil {
		return false
	}
	t.boundDistance(node, t.rt.Now()-sent)
	return true
}

// boundDistance corrects a known distance by an echo's time. If all pings to a node have waited for its pauses, those would
// pass for distance, and excuse any course.
func (t *Table) boundDistance(node cluster.NodeID, most time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if p := t.peer(node); p.distance < witnessLimit {
		p.distance = min(p.distance, most)
	}
}

func (t *Table) servePing(context.Context, cluster.NodeID, []byte) ([]byte, error) {
	load := t.cfg.Load()
	reply := msgp.AppendDuration(msgp.AppendDuration(nil, load.Work), load.Disk)
	reply = msgp.AppendUint16(msgp.AppendBool(reply, load.Cold), load.Classes)
	return msgp.AppendUint8(msgp.AppendUint16(reply, load.Cores), load.Stolen), nil
}

// decodeLoad leaves the fields that a reply lacks at zero, and passes over those that it does not know.
func decodeLoad(reply []byte) (load Load) {
	load.Work, reply, _ = msgp.ReadDurationBytes(reply)
	load.Disk, reply, _ = msgp.ReadDurationBytes(reply)
	load.Cold, reply, _ = msgp.ReadBoolBytes(reply)
	load.Classes, reply, _ = msgp.ReadUint16Bytes(reply)
	load.Cores, reply, _ = msgp.ReadUint16Bytes(reply)
	load.Stolen, _, _ = msgp.ReadUint8Bytes(reply)
	return load
}

// Ping returns nil if a node answers before ctx ends.
func (t *Table) Ping(ctx context.Context, id cluster.NodeID) error {
	sent := t.rt.Now()
	reply, err := t.cfg.Net.Call(ctx, id, PingMethod, nil)
	if err == nil {
		t.Answered(id, sent, 0, decodeLoad(reply))
	}
	return err
}

// Await is for a node that has owed an answer since the given time. It has the node pinged if it has said nothing
// for a while, and returns the verdict so far: Healthy, Quiet or Down.
func (t *Table) Await(id cluster.NodeID, since time.Duration) Health {
	t.mu.Lock()
	defer t.mu.Unlock()
	p, now := t.peer(id), t.rt.Now()
	if now-max(since, p.heard) >= max(tuning.PingAfter, t.transit.mean) {
		t.ping(id, p, now)
	}
	return p.verdict
}

// While returns a context that ends once a node is gone, for a call that may take any time. That is longer than it takes
// to be Down, since bulk transfers fill the links that the pings cross, and a wrong verdict would discard their work.
func (t *Table) While(ctx context.Context, id cluster.NodeID) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	if id == t.Self() {
		return ctx, cancel
	}
	since := t.rt.Now()
	t.rt.Go(func() {
		defer cancel()
		for up := since; t.rt.Now()-up < tuning.GoneAfter && sched.Sleep(ctx, t.rt, tuning.DownAfter) == nil; {
			if t.Await(id, since) != Down {
				up = t.rt.Now()
			}
		}
	})
	return ctx, cancel
}

// Doubt has nodes pinged, unless they have just been heard.
func (t *Table) Doubt(nodes ...cluster.NodeID) {
	for _, id := range nodes {
		t.Await(id, longAgo)
	}
}

func (t *Table) patience() time.Duration { return tuning.PingPatience + t.lag() }

// ping starts one, unless one is under way or a node that is down has just had one. It needs t.mu.
func (t *Table) ping(id cluster.NodeID, p *peer, now time.Duration) {
	if p.pinging || id == t.Self() || p.verdict == Down && now-p.pinged < tuning.DownAfter/2 {
		return
	}
	if !t.Pulses.mayPing(now, t.patience()) {
		return
	}
	p.pinging, p.pinged = true, now
	patience, ended := t.patience(), make(chan struct{})
	if p.stranger(now) {
		patience += tuning.DialPatience
	}
	t.rt.Go(func() {
		ctx, cancel := t.rt.WithTimeout(context.Background(), patience+tuning.DownAfter+tuning.LongestRetry)
		defer cancel()
		if err := t.Ping(ctx, id); err != nil {
			t.judge(id, now, Down, err.Error())
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		p.pinging = false
		close(ended)
	})
	t.rt.Go(func() {
		if t.outlasts(ended, patience) {
			t.judge(id, now, Quiet, "")
			if t.outlasts(ended, tuning.DownAfter) {
				t.judge(id, now, Down, "no answer to a ping")
			}
		}
	})
}

// outlasts reports whether a ping is still out after d. If this node oversleeps, it was the slow one, and the
// answer may be waiting to be read. So the ping gets that time again.
func (t *Table) outlasts(ended <-chan struct{}, d time.Duration) bool {
	for range 3 {
		began := t.rt.Now()
		if t.rt.Wait(context.Background(), ended, d) != sched.ErrTimeout { //nolint:errorlint // Wait does not wrap it
			return false
		}
		d = min(t.rt.Now()-began-d, tuning.DownAfter)
		if d < tuning.PingPatience/8 {
			break
		}
	}
	return true
}

// judge worsens the verdict on a node, unless it has been heard since the ping was sent.
func (t *Table) judge(id cluster.NodeID, sent time.Duration, verdict Health, why string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.pingSelf(t.rt.Now())
	p := t.peer(id)
	if p.heard > sent || p.verdict >= verdict {
		return
	}
	p.verdict = verdict
	if verdict == Down {
		t.cfg.Log.Info("avoiding a node", "node", id, "cause", why)
	}
}
