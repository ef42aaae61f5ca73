package e2e

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

func TestANodeWhoseLogNobodyReadsWorksAndStops(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.StopNode(0)
	unread, log, err := os.Pipe()
	s.check(err)
	defer func() { s.check(errors.Join(unread.Close(), log.Close())) }()
	s.check(log.SetWriteDeadline(time.Now().Add(time.Second)))
	if _, err := log.Write(make([]byte, 16<<20)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("filling the pipe: %v", err)
	}

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	argv := s.Nodes()[0].Argv
	node := exec.CommandContext(ctx, argv[0], argv[1:]...)
	node.Stderr = log
	s.check(node.Start())
	for s.Admin(0).Check(ctx, "/ready") != nil {
		s.check(ctx.Err())
		time.Sleep(100 * time.Millisecond)
	}
	s.shardline("import", s.save("m.lp", "m v=1 1700000000\n"))
	s.check(node.Process.Signal(syscall.SIGTERM))
	s.check(node.Wait())
}
