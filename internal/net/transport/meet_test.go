package transport

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
)

// ranks is a roster for one peer, of whose processes it talks only with the highest.
type ranks struct {
	mu           sync.Mutex
	own, highest byte
	hangUps      []func()
}

func (r *ranks) Introduce(cluster.NodeID) []byte { return []byte{r.own} }

func (r *ranks) Admit(_ cluster.NodeID, said []byte, _ bool, hangUp func()) (func(), error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if said[0] < r.highest {
		return nil, errors.New("outranked")
	}
	if said[0] > r.highest {
		for _, hangUp := range r.hangUps {
			hangUp()
		}
	}
	r.highest, r.hangUps = said[0], append(r.hangUps, hangUp)
	return func() {}, nil
}

// member is a process whose peer's address can change.
type member struct {
	*Network
	peer  atomic.Value
	heard chan string
}

func newMember(t *testing.T, id cluster.NodeID, rank byte, peer string) *member {
	m := &member{heard: make(chan string, 1<<16)}
	m.peer.Store(peer)
	m.Network = listen(t, "127.0.0.1:0", secret).Open(7, id, func(cluster.NodeID) string { return m.peer.Load().(string) }, &ranks{own: rank})
	m.Handle("echo", func(_ context.Context, _ cluster.NodeID, request []byte) ([]byte, error) { return request, nil })
	m.Receive("lane", func(_ cluster.NodeID, message []byte) { m.heard <- string(message) })
	t.Cleanup(m.Close)
	return m
}

// reach sends until a message arrives. Its limit is below greetingTimeout.
func reach(t *testing.T, from, to *member, text string) {
	t.Helper()
	for end := time.After(greetingTimeout * 2 / 3); ; {
		from.Send(to.Self(), "lane", []byte(text))
		select {
		case got := <-to.heard:
			if got == text {
				return
			}
		case <-time.After(10 * time.Millisecond):
		case <-end:
			t.Fatalf("%q does not arrive", text)
		}
	}
}

func TestLanesAndCallsLeaveAReplacedProcess(t *testing.T) {
	peer := newMember(t, 1, 1, "")
	old, heir := newMember(t, 2, 1, peer.t.Addr()), newMember(t, 2, 2, peer.t.Addr())
	peer.peer.Store(old.t.Addr())
	reach(t, peer, old, "to the old")
	if _, err := old.Call(t.Context(), 1, "echo", nil); err != nil {
		t.Fatal(err)
	}
	reach(t, heir, peer, "from the heir")
	if _, err := old.Call(t.Context(), 1, "echo", nil); err == nil {
		t.Error("the old process was answered")
	}
	if _, err := peer.Call(t.Context(), 2, "echo", nil); err == nil {
		t.Error("the old process's answer was taken")
	}
	peer.peer.Store(heir.t.Addr())
	reach(t, peer, heir, "to the heir")
}

func TestALaneDoesNotWaitAtAFormerAddress(t *testing.T) {
	hung, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer hung.Close()
	peer, heir := newMember(t, 1, 1, hung.Addr().String()), newMember(t, 2, 1, "")
	peer.Send(2, "lane", nil)
	socket, err := hung.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	peer.peer.Store(heir.t.Addr())
	reach(t, peer, heir, "to the heir")
}
