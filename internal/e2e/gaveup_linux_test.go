package e2e

import (
	"fmt"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shardline/shardline/client"
)

func (s *site) sendAndClose(node int, lines string) {
	conn := must(net.Dial("tcp", strings.TrimPrefix(s.URLs()[node], "http://")))
	must(fmt.Fprintf(conn, "POST /write HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: %d\r\n\r\n%s", len(lines), lines))
	s.check(conn.Close())
}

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
