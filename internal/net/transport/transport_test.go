package transport

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
)

var secret = strings.Repeat("s", MinSecretLength)

func listen(tb testing.TB, addr, secret string) *Transport {
	tb.Helper()
	tr, err := Listen(addr, secret, slog.New(slog.DiscardHandler))
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() { _ = tr.Close() })
	return tr
}

// open runs a node that echoes, and that takes every other node to be at peer.
func open(tb testing.TB, tr *Transport, clusterID uint64, self cluster.NodeID, peer string) *Network {
	n := tr.Open(clusterID, self, func(cluster.NodeID) string { return peer }, rpc.Anyone{})
	n.Handle("echo", func(_ context.Context, _ cluster.NodeID, request []byte) ([]byte, error) { return request, nil })
	tb.Cleanup(n.Close)
	return n
}

func pair(tb testing.TB, secret string) (one, two *Network) {
	a, b := listen(tb, "127.0.0.1:0", secret), listen(tb, "127.0.0.1:0", secret)
	return open(tb, a, 7, 1, b.Addr()), open(tb, b, 7, 2, a.Addr())
}

// eachPath runs f for calls over TCP, over TLS, and within a node.
func eachPath(t *testing.T, f func(t *testing.T, from, to *Network)) {
	t.Run("tcp", func(t *testing.T) { one, two := pair(t, ""); f(t, one, two) })
	t.Run("tls", func(t *testing.T) { one, two := pair(t, secret); f(t, one, two) })
	t.Run("self", func(t *testing.T) { one, _ := pair(t, ""); f(t, one, one) })
}

func TestCallCarriesBytes(t *testing.T) {
	eachPath(t, func(t *testing.T, from, to *Network) {
		for _, size := range []int{0, 1, 50, copyBytes, copyBytes + 1, fragmentBytes, fragmentBytes + 1, 5 << 20} {
			request := make([]byte, size)
			_, _ = rand.NewChaCha8([32]byte{}).Read(request)
			if reply, err := from.Call(t.Context(), to.Self(), "echo", request); err != nil || !bytes.Equal(reply, request) {
				t.Errorf("sent %d bytes, got %d and %v", size, len(reply), err)
			}
		}
	})
}

// Some calls are slow, and some are cancelled. No reply may reach the wrong caller.
func TestConcurrentCallsGetTheirOwnReplies(t *testing.T) {
	eachPath(t, func(t *testing.T, from, to *Network) {
		to.Handle("slow", func(_ context.Context, _ cluster.NodeID, request []byte) ([]byte, error) {
			time.Sleep(time.Duration(request[0]%4) * 5 * time.Millisecond)
			return request, nil
		})
		var wg sync.WaitGroup
		for seed := range uint64(16) {
			wg.Go(func() {
				rng := rand.New(rand.NewPCG(seed, 0))
				for range 30 {
					request, limit := bytes.Repeat([]byte{byte(rng.Uint32())}, 1<<rng.IntN(21)), time.Minute
					if rng.IntN(4) == 0 {
						limit = time.Duration(rng.Int64N(int64(10 * time.Millisecond)))
					}
					ctx, cancel := context.WithTimeout(t.Context(), limit)
					reply, err := from.Call(ctx, to.Self(), "slow", bytes.Clone(request))
					cancel()
					if err == nil && !bytes.Equal(reply, request) || err != nil && limit == time.Minute {
						t.Errorf("sent %d bytes, got %d and %v", len(request), len(reply), err)
					}
				}
			})
		}
		wg.Wait()
	})
}

func TestSilentNodeIsNotFloodedWithConnections(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	var accepted atomic.Int64
	go func() {
		for c, err := silent.Accept(); err == nil; c, err = silent.Accept() {
			accepted.Add(1)
			defer c.Close()
		}
	}()
	n, start := open(t, listen(t, "127.0.0.1:0", ""), 7, 1, silent.Addr().String()), time.Now()
	for range 100 {
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		if _, err := n.Call(ctx, 2, "echo", nil); err == nil {
			t.Error("a silent node answered")
		}
		cancel()
	}
	if got, limit := accepted.Load(), int64(1+time.Since(start)/greetingTimeout); got > limit {
		t.Errorf("%d connections were made, want at most %d", got, limit)
	}
}

func TestErrorKeepsItsFields(t *testing.T) {
	eachPath(t, func(t *testing.T, from, to *Network) {
		to.Handle("fail", func(_ context.Context, caller cluster.NodeID, _ []byte) ([]byte, error) {
			return nil, fmt.Errorf("wrapped: %w", &cluster.Error{Code: cluster.NotLeader, Message: "no", Leader: caller})
		})
		_, err := from.Call(t.Context(), to.Self(), "fail", nil)
		if want := (&cluster.Error{Code: cluster.NotLeader, Message: "no", Leader: from.Self()}); !reflect.DeepEqual(err, want) {
			t.Errorf("got %#v, want %#v", err, want)
		}
	})
}

func TestCancelFreesCallerAndReachesHandler(t *testing.T) {
	eachPath(t, func(t *testing.T, from, to *Network) {
		ctx, cancel := context.WithCancel(t.Context())
		told := make(chan struct{})
		to.Handle("hang", func(ctx context.Context, _ cluster.NodeID, _ []byte) ([]byte, error) {
			cancel()
			<-ctx.Done()
			close(told)
			<-t.Context().Done() // the caller must not wait for this
			return nil, nil
		})
		if _, err := from.Call(ctx, to.Self(), "hang", []byte("x")); !errors.Is(err, context.Canceled) {
			t.Errorf("got %v, want a cancellation", err)
		}
		<-told
	})
}

func TestStrangersAreRefused(t *testing.T) {
	for name, c := range map[string]struct {
		secret    string
		clusterID uint64
		to        cluster.NodeID
	}{
		"another cluster": {secret, 8, 2},
		"another node":    {secret, 7, 3},
		"another secret":  {secret + "x", 7, 2},
		"no secret":       {"", 7, 2},
	} {
		t.Run(name, func(t *testing.T) {
			_, server := pair(t, secret)
			stranger := open(t, listen(t, "127.0.0.1:0", c.secret), c.clusterID, 1, server.t.Addr())
			if _, err := stranger.Call(t.Context(), c.to, "echo", []byte("x")); err == nil {
				t.Error("the call was answered")
			}
			if _, err := stranger.connect(t.Context(), func() {}, &lane{laneKey: laneKey{c.to, "a"}}); err == nil {
				t.Error("the lane was accepted")
			}
		})
	}
}

// await sends until a message arrives, since a lane may lose some.
func await(t *testing.T, from, to *Network, lane string) {
	t.Helper()
	arrived := make(chan struct{}, 1)
	to.Receive(lane, func(cluster.NodeID, []byte) {
		select {
		case arrived <- struct{}{}:
		default:
		}
	})
	for range 2000 {
		from.Send(to.Self(), lane, []byte("x"))
		select {
		case <-arrived:
			return
		case <-time.After(5 * time.Millisecond):
		}
	}
	t.Fatal("nothing arrived")
}

func TestLanesAndCallsComeBackAfterRestart(t *testing.T) {
	one, two := pair(t, secret)
	if _, err := one.Call(t.Context(), 2, "echo", nil); err != nil {
		t.Fatal(err)
	}
	await(t, one, two, "a")
	addr := two.t.Addr()
	two.Close()
	if err := two.t.Close(); err != nil {
		t.Fatal(err)
	}
	await(t, one, open(t, listen(t, addr, secret), 7, 2, ""), "a")
	if _, err := one.Call(t.Context(), 2, "echo", nil); err != nil {
		t.Errorf("the first call after a restart: %v", err)
	}
}

func TestStuckLaneIsBoundedAndDelaysNoOther(t *testing.T) {
	eachPath(t, func(t *testing.T, from, to *Network) {
		to.Receive("stuck", func(cluster.NodeID, []byte) { <-t.Context().Done() })
		big := make([]byte, 1<<20)
		for range 1000 {
			from.Send(to.Self(), "stuck", bytes.Clone(big))
		}
		await(t, from, to, "quick")
		from.mu.Lock()
		defer from.mu.Unlock()
		if l := from.lanes[laneKey{to.Self(), "stuck"}]; l != nil && l.bytes > laneBytes {
			t.Errorf("%d bytes are queued, want at most %d", l.bytes, laneBytes)
		}
	})
}

func TestLaneKeepsMessagesWholeAndInOrder(t *testing.T) {
	eachPath(t, func(t *testing.T, from, to *Network) {
		rng, sent := rand.New(rand.NewPCG(1, 0)), make([][]byte, 200)
		arrived := make(chan []byte, len(sent))
		to.Receive("a", func(_ cluster.NodeID, m []byte) { arrived <- m })
		for i := range sent {
			sent[i] = bytes.Repeat([]byte{byte(i)}, rng.IntN(1<<rng.IntN(21)))
			from.Send(to.Self(), "a", bytes.Clone(sent[i]))
		}
		for i, want := range sent {
			if got := <-arrived; !bytes.Equal(got, want) {
				t.Fatalf("message %d has %d bytes, want %d of its own", i, len(got), len(want))
			}
		}
	})
}
