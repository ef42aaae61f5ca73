package socket

import (
	"crypto/tls"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func (s *echoServer) eachDirect(f func(*direct)) {
	front := s.listener.(*limited).front
	front.mu.Lock()
	var all []*direct
	for d := range front.conns {
		all = append(all, d)
	}
	front.mu.Unlock()
	for _, d := range all {
		d.mu.Lock()
		f(d)
		d.mu.Unlock()
	}
}

func TestIdleTLSConnectionsKeepNoRecords(t *testing.T) {
	if intakeOf(tls.Server(nil, nil)).raw == nil {
		t.Fatal("this version of Go has other fields in a tls.Conn")
	}
	s := startEcho(t, true, true, 0)
	for i, p := range s.fleet(8) {
		var first string
		for range 3 {
			_, _ = io.WriteString(p, postOf("/w", "", strings.Repeat("abcdefgh"[i:], 20_000)))
			got := p.answer()
			if first == "" {
				first = got
			}
			if got != first || !strings.HasPrefix(got, "200") {
				t.Fatalf("got %q, and before %q", got, first)
			}
		}
	}
	s.eachDirect(func(d *direct) {
		if d.parked != nil && d.base.intake.raw.Cap() > keptBytes {
			t.Errorf("an idle connection has %d bytes for records", d.base.intake.raw.Cap())
		}
	})
}

// halved sends each record in two pieces.
type halved struct{ net.Conn }

func (h halved) Write(p []byte) (int, error) {
	n, _ := h.Conn.Write(p[:len(p)/2])
	time.Sleep(15 * time.Millisecond)
	m, err := h.Conn.Write(p[n:])
	return n + m, err
}

func TestRecordsThatComeInPiecesStayWhole(t *testing.T) {
	s := startEcho(t, true, true, 0)
	var all sync.WaitGroup
	for i, whole := range s.fleet(8) {
		secure := tls.Client(halved{s.dial().Conn.(*tls.Conn).NetConn()}, s.client)
		all.Go(func() {
			post := postOf("/w", "", strings.Repeat("abcdefgh"[i:], 3000))
			p := peerOn(secure)
			defer p.Close()
			_ = p.SetDeadline(time.Now().Add(time.Minute))
			_ = whole.SetDeadline(time.Now().Add(time.Minute))
			for range 3 {
				_, _ = io.WriteString(io.MultiWriter(p, whole), post)
				if got, want := p.answer(), whole.answer(); got != want || got == "" {
					t.Errorf("got %q, want %q", got, want)
					return
				}
			}
		})
	}
	all.Wait()
}

func TestHandshakesTakeTurnsWhichNoPeerCanKeep(t *testing.T) {
	const cores = 2 // of startEcho
	var atWork, excess atomic.Int64
	s := startEcho(t, true, true, 0, func(l *Limits) {
		l.TLS = l.TLS.Clone()
		l.TLS.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
			if atWork.Add(1) > cores {
				excess.Add(1)
			}
			time.Sleep(5 * time.Millisecond)
			atWork.Add(-1)
			return l.TLS, nil
		}
	})
	for range 2 * cores { // these stop inside their hello
		silent := s.dial().Conn.(*tls.Conn).NetConn()
		t.Cleanup(func() { _ = silent.Close() })
		_, _ = io.WriteString(silent, "\x16\x03\x01\x01\x00\x01")
	}
	var all sync.WaitGroup
	for range 40 {
		p := s.dial()
		all.Go(func() {
			if len(p.converse(0, plainPost)) != 1 {
				t.Error("a post got no answer")
			}
		})
	}
	if all.Wait(); excess.Load() > 0 {
		t.Errorf("%d handshakes began while %d were at work", excess.Load(), cores)
	}
}
