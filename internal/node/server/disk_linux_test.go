package server_test

import (
	"errors"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// A limit on the size of files makes every write fail, as a full disk would.
func TestNodeComesBackWhenItsDiskDoes(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	l := startLoad(t, c.URLs()[1:])
	limit := func(size uint64) {
		check(t, unix.Prlimit(c.Nodes()[0].PID, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: size, Max: unix.RLIM_INFINITY}, nil))
	}
	limit(0)
	eventually(t, func() error {
		if err := c.Admin(0).Check(t.Context(), "/health"); err == nil || !strings.Contains(err.Error(), "disk failed") {
			return errors.Join(errors.New("the node has not noticed"), err)
		}
		return nil
	})
	l.advance(t, 20)
	limit(unix.RLIM_INFINITY)
	check(t, c.WaitReady(t.Context(), 0))
	l.use(c.URLs()...)
	l.advance(t, 6)
	l.stop()
	atRest(t, c.URLs()[0], always)
	c.KillNode(1)
	check(t, verify(c.URLs()[0], int(l.writes.Load())))
}
