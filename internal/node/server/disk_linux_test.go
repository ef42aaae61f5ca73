package server_test

import (
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardline/shardline/internal/node/local"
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
	_, err := post(c.URLs()[0]+"/write", `alarms code="E1" 1`, http.StatusServiceUnavailable)
	check(t, err)
	for _, path := range []string{"fields", "series", "labels", "devices", "schema", "gateways", "boards", "alerts", "rules"} {
		resp, err := http.Get(c.URLs()[0] + "/api/v1/" + path)
		check(t, err)
		if check(t, resp.Body.Close()); resp.StatusCode != http.StatusServiceUnavailable {
			t.Errorf("%s gives %s", path, resp.Status)
		}
	}
	left, err := net.Dial("tcp", strings.TrimPrefix(c.URLs()[0], "http://"))
	check(t, err)
	_, err = io.WriteString(left, "POST /write HTTP/1.1\r\nHost: localhost\r\nContent-Length: 18\r\n\r\n"+`alarms code="E2" 2`)
	check(t, errors.Join(err, left.Close()))
	l.advance(t, 20)
	limit(unix.RLIM_INFINITY)
	check(t, c.WaitReady(t.Context(), 0))
	eventually(t, func() error {
		body, err := post(c.URLs()[0]+"/api/v1/aggregate", `{"series":["code"],"functions":["last"]}`, http.StatusOK)
		if !strings.Contains(string(body), `"E2"`) {
			return errors.Join(errors.New("the text that a sender left is not stored"), err)
		}
		return nil
	})
	l.use(c.URLs()...)
	l.advance(t, 6)
	l.stop()
	atRest(t, c.URLs()[0], always)
	c.KillNode(1)
	check(t, verify(c.URLs()[0], int(l.writes.Load())))
}

func TestBallastOpensANodeOnADiskThatStaysFull(t *testing.T) {
	t.Parallel()
	disk, dir := t.TempDir(), t.TempDir()
	t.Cleanup(func() { showLogs(t, dir) })
	if err := unix.Mount("tmpfs", disk, "tmpfs", 0, "size=256m"); err != nil {
		t.Skip("a small disk cannot be mounted: ", err)
	}
	t.Cleanup(func() { check(t, unix.Unmount(disk, unix.MNT_DETACH)) })
	check(t, os.Symlink(disk, filepath.Join(dir, "node-0"))) // its log stays outside
	c, err := local.Start(t.Context(), local.Options{Binary: binary, Nodes: 1, Dir: dir, Slice: time.Minute, Groups: 6})
	check(t, err)
	t.Cleanup(c.Stop)
	url, ballast := c.URLs()[0], filepath.Join(disk, "ballast")
	hasBallast := func() error {
		var info unix.Stat_t
		if err := unix.Stat(ballast, &info); err != nil || info.Blocks == 0 {
			return errors.Join(errors.New("there is no ballast"), err)
		}
		return nil
	}
	const writes = 50
	for i := range writes {
		check(t, write(url, i))
	}
	eventually(t, hasBallast)

	c.KillNode(0)
	filler := filepath.Join(disk, "filler")
	if err := os.WriteFile(filler, make([]byte, 256<<20), 0o600); !errors.Is(err, unix.ENOSPC) {
		t.Fatalf("filling the disk: %v", err)
	}
	check(t, c.StartNode(0))
	eventually(t, func() error {
		if hasBallast() == nil {
			_ = seal(url) // a node gives it up when a write fails
			return errors.New("the node keeps its ballast")
		}
		return verify(url, writes)
	})
	if err := write(url, writes); err == nil || !strings.Contains(err.Error(), "disk") {
		t.Errorf("a write to the full disk gave: %v", err)
	}

	check(t, os.Remove(filler))
	eventually(t, func() error { return errors.Join(hasBallast(), write(url, writes)) })
	check(t, verify(url, writes+1))
}
