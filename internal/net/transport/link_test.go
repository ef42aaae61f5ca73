package transport

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
)

// relay stands between two nodes. It counts their connections, and can stop or cut them.
type relay struct {
	from, to *Network
	accepted atomic.Int64
	paused   sync.RWMutex
	latest   atomic.Pointer[net.Conn]
}

func (r *relay) copy(to, from net.Conn) {
	defer to.Close()
	for buffer := make([]byte, 64<<10); ; {
		n, err := from.Read(buffer)
		r.paused.RLock()
		r.paused.RUnlock() //nolint:staticcheck // only waits
		if _, failed := to.Write(buffer[:n]); err != nil || failed != nil {
			return
		}
	}
}

func eachRelay(t *testing.T, f func(t *testing.T, r *relay)) {
	for name, secret := range map[string]string{"tcp": "", "tls": secret} {
		t.Run(name, func(t *testing.T) {
			l, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			defer l.Close()
			r := &relay{
				from: open(t, listen(t, "127.0.0.1:0", secret), 7, 1, l.Addr().String()),
				to:   open(t, listen(t, "127.0.0.1:0", secret), 7, 2, ""),
			}
			go func() {
				for near, err := l.Accept(); err == nil; near, err = l.Accept() {
					r.accepted.Add(1)
					r.latest.Store(&near)
					if far, err := net.Dial("tcp", r.to.t.Addr()); err == nil {
						go r.copy(near, far)
						go r.copy(far, near)
					}
				}
			}()
			f(t, r)
		})
	}
}

func (r *relay) echo(t *testing.T) {
	t.Helper()
	if reply, err := r.from.Call(t.Context(), 2, "echo", []byte("x")); err != nil || string(reply) != "x" {
		t.Fatalf("got %q and %v", reply, err)
	}
}

func (r *relay) wantConnections(t *testing.T, want int64) {
	t.Helper()
	if got := r.accepted.Load(); got != want {
		t.Errorf("%d connections were made, want %d", got, want)
	}
}

func TestCallsAndCancellationsShareOneConnection(t *testing.T) {
	eachRelay(t, func(t *testing.T, r *relay) {
		const calls = 500
		var begun, told, left sync.WaitGroup
		begun.Add(calls)
		told.Add(calls)
		r.to.Handle("hang", func(ctx context.Context, _ cluster.NodeID, _ []byte) ([]byte, error) {
			begun.Done()
			<-ctx.Done()
			told.Done()
			return nil, ctx.Err()
		})
		ctx, cancel := context.WithCancel(t.Context())
		for range calls {
			left.Go(func() { _, _ = r.from.Call(ctx, 2, "hang", nil) })
		}
		begun.Wait()
		r.echo(t)
		cancel()
		left.Wait()
		told.Wait()
		r.echo(t)
		r.wantConnections(t, 1)
	})
}

func TestPausedPeerHoldsNoCallerAndNoMemory(t *testing.T) {
	eachRelay(t, func(t *testing.T, r *relay) {
		r.echo(t)
		r.paused.Lock()
		var wg sync.WaitGroup
		for _, size := range []int{1, copyBytes, copyBytes, copyBytes, 8 << 20, 8 << 20} {
			wg.Go(func() {
				request := make([]byte, size)
				for range 200 {
					ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
					if _, err := r.from.Call(ctx, 2, "echo", request); !errors.Is(err, context.DeadlineExceeded) {
						t.Errorf("got %v, want a timeout", err)
					}
					cancel()
				}
			})
		}
		wg.Wait()
		peer, _ := r.from.endpoint(2)
		r.from.t.mu.Lock()
		out := r.from.t.links[peer].out
		r.from.t.mu.Unlock()
		out.mu.Lock()
		if !out.writing {
			t.Error("the socket never filled")
		}
		for _, e := range out.waiting {
			if p := parcelAt(e); p.kind != kindCancel {
				t.Errorf("%+v is still queued", p.label)
			}
		}
		out.mu.Unlock()
		r.paused.Unlock()
		r.echo(t)
		r.wantConnections(t, 1)
	})
}

func TestBrokenConnectionEndsCallsAndRepeatsNone(t *testing.T) {
	eachRelay(t, func(t *testing.T, r *relay) {
		var runs atomic.Int64
		told := make(chan struct{}, 2)
		r.to.Handle("cut", func(ctx context.Context, _ cluster.NodeID, _ []byte) ([]byte, error) {
			runs.Add(1)
			_ = (*r.latest.Load()).Close()
			<-ctx.Done()
			told <- struct{}{}
			return nil, nil
		})
		if _, err := r.from.Call(t.Context(), 2, "cut", nil); !cluster.Is(err, cluster.Unavailable) {
			t.Errorf("got %v, want the node to be unavailable", err)
		}
		<-told
		r.echo(t)
		if runs.Load() != 1 {
			t.Errorf("the call ran %d times", runs.Load())
		}
	})
}

func TestOnlyAnIdleConnectionIsClosed(t *testing.T) {
	eachRelay(t, func(t *testing.T, r *relay) {
		r.from.t.idleTimeout = 2 * time.Millisecond
		r.to.Handle("slow", func(context.Context, cluster.NodeID, []byte) ([]byte, error) {
			time.Sleep(20 * time.Millisecond)
			return nil, nil
		})
		if _, err := r.from.Call(t.Context(), 2, "slow", nil); err != nil {
			t.Fatal(err)
		}
		for r.to.t.Connections() > 0 {
			time.Sleep(time.Millisecond)
		}
		r.echo(t)
		r.wantConnections(t, 2)
	})
}

func TestSmallMessagesPassLargeOnes(t *testing.T) {
	o := newOutbox(&conn{sent: new(atomic.Int64)})
	o.add(kindReply, 1, "", make([]byte, 5<<20))
	o.add(kindReply, 2, "", make([]byte, fragmentBytes))
	o.next(true)
	o.add(kindReply, 3, "", []byte("pong"))
	b, finished, _ := o.next(true)
	if want := append(label{kindReply, 3, "", 4}.appendHeader(nil, 4), "pong"...); !bytes.HasPrefix(b.head, want) {
		t.Errorf("the second write begins %q, want %q", b.head, want)
	}
	if finished == nil || finished.id != 2 {
		t.Error("the second write does not have the shorter of the large replies")
	}
	if o.withdraw(1) || !o.rest() {
		t.Error("a reply that was begun must be dropped, and count as seen")
	}
}

func TestFirstReleaseIsToldToUpgrade(t *testing.T) {
	c, err := net.Dial("tcp", listen(t, "127.0.0.1:0", "").Addr())
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if _, err := c.Write([]byte("\x10\x00\x00\x00\x0bshardline/1cluster!from..to")); err != nil {
		t.Fatal(err)
	}
	answer, _ := io.ReadAll(c)
	if len(answer) < 6 || int(answer[0]) != len(answer)-6 || string(answer[1:6]) != "\x00\x00\x00\x01!" {
		t.Fatalf("%q is not a refusal that 0.1.0 can read", answer)
	}
	if err := decodeRefusal(answer[6:]); !strings.Contains(err.Error(), errVersion.Error()) {
		t.Errorf("got %q", err)
	}
}
