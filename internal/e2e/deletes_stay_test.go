package e2e

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/shardline/shardline/client"
)

// Each write's first attempt lies in the socket of a paused node, long after another node has answered it.
func TestAWriteThatFailedOverDoesNotUndoALaterDelete(t *testing.T) {
	const paused = 1
	s := newSite(t, 3)
	s.check(s.Signal(paused, syscall.SIGSTOP))
	for i := range 20 {
		sender := must(client.New(client.Config{URLs: s.URLs()}))
		must(sender.Write(t.Context(), fmt.Appendf(nil, "m,turbine=T%d power=1 1", i), client.WriteOptions{}))
		sender.Close()
	}
	all := client.Deletion{Selectors: []string{"power"}}
	must(s.client.Delete(t.Context(), all))
	time.Sleep(3 * time.Second) // so that the node asks for a new cut when it wakes
	s.check(s.Signal(paused, syscall.SIGCONT))
	s.check(s.WaitReady(t.Context(), paused))
	woken := must(client.New(client.Config{URLs: s.URLs()[paused:][:1]}))
	must(woken.Write(t.Context(), []byte("m other=1"), client.WriteOptions{}))
	all.DryRun = true
	if back := must(s.client.Delete(t.Context(), all)); back.Points > 0 {
		t.Errorf("%d deleted points are back", back.Points)
	}
}
