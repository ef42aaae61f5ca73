package server_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/api/admin"
)

func TestFirstNodeWithAnUnreadableLogWaitsForItsPeers(t *testing.T) {
	c := start(t, 3)
	url, dir := c.URLs()[0], c.Nodes()[0].Dir
	check(t, write(url, 0))
	for i := range 3 {
		c.StopNode(i)
	}
	segments, _ := filepath.Glob(filepath.Join(dir, "log", "*.log"))
	check(t, os.WriteFile(slices.Max(segments), make([]byte, 4<<10), 0o600))
	check(t, c.StartNode(0))
	eventually(t, func() error {
		if err := (&admin.Client{URL: url}).Check(t.Context(), "/ready"); err == nil || !strings.Contains(err.Error(), "the files are kept") {
			return fmt.Errorf("with no peer, its readiness is %v", err)
		}
		return nil
	})
	if _, err := os.Stat(filepath.Join(dir, "log.damaged")); err == nil {
		t.Fatal("the log was set aside on no peer's word")
	}
	check(t, c.StartNode(1))
	check(t, c.StartNode(2))
	atRest(t, c.URLs()[1], always)
	eventually(t, func() error { return verify(url, 1) })
}

func TestFirstNodeWithAnUnreadableLogAsksItsCallers(t *testing.T) {
	t.Parallel()
	s, nodes := newSite(t, true)
	nodes[0].kill()
	s.seeds = []string{s.addr(1), s.addr(3)}
	joiners := []*process{s.start("d", 3, "--name", "d"), s.start("e", 4, "--name", "e"), s.start("f", 5, "--name", "f")}
	ready(joiners...)
	for i, name := range []string{"a", "b", "c"} {
		action := "remove"
		if i == 0 {
			action = "drain"
		}
		_, err := run(t, nil, "admin", action, name, "--url", joiners[0].url)
		check(t, err)
		nodes[i].kill()
	}
	segments, _ := filepath.Glob(s.path("a", "log", "*.log"))
	check(t, os.WriteFile(slices.Max(segments), make([]byte, 4<<10), 0o600))
	_, err := run(t, nil, "admin", "undrain", "a", "--url", joiners[0].url)
	check(t, err)
	s.seeds = []string{s.addr(0)}
	ready(s.start("a", 0, "--name", "a"))
}
