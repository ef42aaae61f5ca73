package e2e

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shardline/shardline/client"
)

func (s *site) sendUnawaited(node int, lines string) net.Conn {
	conn := must(net.Dial("tcp", strings.TrimPrefix(s.URLs()[node], "http://")))
	sendPost(conn, lines)
	return conn
}

func sendPost(conn net.Conn, lines string) {
	must(fmt.Fprintf(conn, "POST /write HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: %d\r\n\r\n%s", len(lines), lines))
}

func (s *site) sendAndClose(node int, lines string) { s.check(s.sendUnawaited(node, lines).Close()) }

func TestAWriteInAPausedNodesSocketUndoesNoDelete(t *testing.T) {
	const paused, devices = 1, 20
	s := newSite(t, 3)
	s.check(s.Signal(paused, syscall.SIGSTOP))
	for i := range devices {
		s.sendAndClose(paused, fmt.Sprintf("m,turbine=T%d power=1 1", i))
	}
	all := client.Deletion{Selectors: []string{"power"}}
	must(s.client.Delete(t.Context(), all))
	time.Sleep(3 * time.Second) // so that the node asks for a new cut when it wakes
	s.check(s.Signal(paused, syscall.SIGCONT))
	s.check(s.WaitReady(t.Context(), paused))
	woken := must(client.New(client.Config{URLs: s.URLs()[paused:][:1]}))
	must(woken.Write(t.Context(), []byte("m other=1"), client.WriteOptions{}))
	time.Sleep(time.Second)
	all.DryRun = true
	if back := must(s.client.Delete(t.Context(), all)); back.Points > 0 {
		t.Errorf("%d deleted points are back", back.Points)
	}
}

func TestAnOverdueWriteInAPausedNodesSocketUndoesNoDelete(t *testing.T) {
	wantOverdueWritesKeptOut(t, (*site).sendUnawaited)
}

// The express path leaves a chunked body to net/http, whose handler learns a request's age in another way.
func TestAnOverdueChunkedWriteUndoesNoDelete(t *testing.T) {
	wantOverdueWritesKeptOut(t, (*site).sendChunked)
}

func (s *site) sendChunked(node int, lines string) net.Conn {
	conn := must(net.Dial("tcp", strings.TrimPrefix(s.URLs()[node], "http://")))
	must(fmt.Fprintf(conn, "POST /write HTTP/1.1\r\nHost: 127.0.0.1\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", len(lines), lines))
	return conn
}

// All posts lie in one pause, and those after the delete are corrections. Another post follows each on its connection.
func TestADeleteKeepsOutJustTheEarlierPostsOfAPause(t *testing.T) {
	const paused, devices = 1, 20
	s := newSite(t, 3)
	s.check(s.Signal(paused, syscall.SIGSTOP))
	postAndClose := func(from, to int) {
		for i := from; i < to; i++ {
			send := []func(int, string) net.Conn{s.sendUnawaited, s.sendChunked}[i%2]
			conn := send(paused, fmt.Sprintf("m,turbine=T%d power=1 1", i))
			sendPost(conn, fmt.Sprintf("m,turbine=T%d pitch=2 2", i))
			s.check(conn.Close())
		}
	}
	postAndClose(0, devices/2)
	time.Sleep(5 * time.Second) // Telegraf's timeout
	must(s.client.Delete(t.Context(), client.Deletion{Selectors: []string{"power"}}))
	postAndClose(devices/2, devices)
	s.check(s.Signal(paused, syscall.SIGCONT))
	s.await("second posts", time.Minute, func() bool { return s.pointsOf(s.client, "pitch") == devices })
	s.wantOnlyPowerOf(s.client, `power{turbine=~"T1."}`, devices/2)
}

func (s *site) pointsOf(c *client.Client, selector string) int64 {
	return must(c.Delete(s.t.Context(), client.Deletion{Selectors: []string{selector}, DryRun: true})).Points
}

func (s *site) wantOnlyPowerOf(c *client.Client, corrected string, points int64) {
	s.await("corrections", time.Minute, func() bool { return s.pointsOf(c, corrected) == points })
	if back := s.pointsOf(c, "power") - points; back > 0 {
		s.t.Errorf("%d deleted points are back", back)
	}
}

// The connections stay open, as a proxy's may when its client has given up.
func wantOverdueWritesKeptOut(t *testing.T, send func(s *site, node int, lines string) net.Conn) {
	const paused, devices = 1, 20
	s := newSite(t, 3)
	s.check(s.Signal(paused, syscall.SIGSTOP))
	var conns []net.Conn
	for i := range devices {
		conns = append(conns, send(s, paused, fmt.Sprintf("m,turbine=T%d power=1 1", i)))
	}
	time.Sleep(5 * time.Second) // Telegraf's timeout
	all := client.Deletion{Selectors: []string{"power"}}
	must(s.client.Delete(t.Context(), all))
	s.check(s.Signal(paused, syscall.SIGCONT))
	for _, conn := range conns {
		answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
		s.check(err)
		s.check(answer.Body.Close())
		s.check(conn.Close())
	}
	all.DryRun = true
	if back := must(s.client.Delete(t.Context(), all)); back.Points > 0 {
		t.Errorf("%d deleted points are back", back.Points)
	}
}
