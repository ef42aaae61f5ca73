package consensus

import (
	"context"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/net/liveness"
	"github.com/shardline/shardline/internal/sim"
)

// whileBusy runs f with the lock of a lone node's replica held, and after once that is free.
func whileBusy(t *testing.T, f func(*Host, *replica), after func()) {
	t.Helper()
	p, ended := new(plodder), make(chan sim.Result, 1)
	go func() {
		ended <- sim.Simulate(1, p, func(fleet *sim.Fleet) {
			process := fleet.Add().Process
			fleet.Sleep(2 * time.Second)
			process.Do(time.Second, func() {
				_ = p.host.with(0, func(r *replica) { f(p.host, r) })
			})
			fleet.Sleep(time.Millisecond)
			after()
		})
	}()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	select {
	case result := <-ended:
		if result.Err != nil {
			t.Fatal(result.Err)
		}
	case <-ctx.Done():
		t.Fatal("a message waits for the replica's lock")
	}
}

func TestAPulsePassesTheMessagesOfABusyReplica(t *testing.T) {
	const peer, term, share = 2, 99, 12345
	var host *Host
	whileBusy(t, func(h *Host, _ *replica) {
		host = h
		heartbeat := &pb.Message{Type: pb.MsgHeartbeat.Enum(), From: new(uint64(peer)), To: new(uint64(h.self)), Term: new(uint64(term))}
		raft, _ := proto.MarshalOptions{}.MarshalAppend(envelope(kindRaft, 0, 0), heartbeat)
		asking, _ := new(question).MarshalMsg(envelope(kindQuestion, 0, 0))
		telling, _ := new(report).MarshalMsg(envelope(kindReport, 0, 0))
		pulse, _ := (&liveness.Pulse{Share: share, Watching: true}).MarshalMsg(envelope(kindPulse, 0, 0))
		for _, message := range [][]byte{raft, asking, telling, pulse} {
			h.receive(peer, message)
		}
		if h.peers.Pulses.Of(peer, h.rt.Now()).Share != share {
			t.Error("the pulse was not heard")
		}
	}, func() {
		if got := host.Status(0).Term; got < term {
			t.Errorf("the replica is in term %d, so it never got its message", got)
		}
	})
}

func TestAnInboxKeepsItsOrderAndItsLimit(t *testing.T) {
	var got []int
	whileBusy(t, func(_ *Host, r *replica) {
		for i := range 10 {
			r.receive(letter{bytes: inboxBytes / 4, step: func() { got = append(got, i) }, then: func() {
				if i == 0 { // the replica is free now, but others came first
					r.receive(letter{step: func() { got = append(got, 10) }})
				}
			}})
		}
	}, func() {
		if want := []int{0, 1, 2, 3, 10}; !slices.Equal(got, want) {
			t.Errorf("it handled %v, want %v", got, want)
		}
	})
}
