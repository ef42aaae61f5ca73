package socket

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"

	"golang.org/x/net/nettest"
)

func pair() (a, b net.Conn, stop func(), err error) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, nil, nil, err
	}
	defer l.Close()
	a, err = net.Dial("tcp", l.Addr().String())
	if err != nil {
		return nil, nil, nil, err
	}
	b, err = l.Accept()
	return Wrap(a), Wrap(b), func() { _, _ = a.Close(), b.Close() }, err
}

func connected(t *testing.T) (a, b *Conn) {
	t.Helper()
	x, y, stop, err := pair()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(stop)
	return x.(*Conn), y.(*Conn)
}

func TestBehavesAsAnyConn(t *testing.T) { nettest.TestConn(t, pair) }

func TestOfferStopsAtAFullSocketAndWriteBothGoesOn(t *testing.T) {
	for _, split := range []int{0, 1, stepBytes, 20 << 20, 32 << 20} {
		a, b := connected(t)
		all := make([]byte, 32<<20)
		_, _ = rand.NewChaCha8([32]byte{}).Read(all)
		n, err := a.Offer(all)
		if err != nil || n == 0 || n == len(all) {
			t.Fatalf("offered %d of %d bytes that nobody reads: %v", n, len(all), err)
		}
		go func() {
			_, _ = a.WriteBoth(all[n:max(n, split)], all[max(n, split):])
			_ = a.CloseWrite()
		}()
		got, err := io.ReadAll(b)
		if err != nil || !bytes.Equal(got, all) {
			t.Fatalf("split at %d: read %d bytes that differ from the %d written: %v", split, len(got), len(all), err)
		}
	}
}

// Package http tells a client that has left from other failures by these.
func TestErrorsAreThoseOfPackageNet(t *testing.T) {
	a, b := connected(t)
	_ = a.SetReadDeadline(time.Unix(1, 0))
	_, err := a.Read(make([]byte, 1))
	if op, ok := errors.AsType[*net.OpError](err); !ok || op.Op != "read" || !op.Timeout() || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("past the deadline: %v", err)
	}
	_, _ = a.SetLinger(0), a.Close()
	if _, err := a.Write([]byte{1}); !errors.Is(err, net.ErrClosed) {
		t.Errorf("after Close: %v", err)
	}
	_, err = b.Read(make([]byte, 1))
	if op, ok := errors.AsType[*net.OpError](err); !ok || op.Op != "read" {
		t.Errorf("after a reset: %v", err)
	}
}
