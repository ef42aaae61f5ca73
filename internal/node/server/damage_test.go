package server_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/api/admin"
)

func TestAFileWithNoSoundCopyShowsUntilOneReturns(t *testing.T) {
	c := start(t, 3)
	db, err := client.New(client.Config{URLs: c.URLs()})
	check(t, err)
	_, err = db.Write(t.Context(), []byte("m x=1 1\nm x=2 2\n"), client.WriteOptions{})
	check(t, err)
	check(t, db.Seal(t.Context()))
	var paths []string
	eventually(t, func() error {
		all, _ := filepath.Glob(filepath.Join(filepath.Dir(c.Nodes()[0].Dir), "*/slices/*.slice"))
		// A seal that lost its leader has left a dead file, from an earlier job.
		newest := slices.MaxFunc(all, func(a, b string) int { return jobOf(a) - jobOf(b) })
		paths = slices.DeleteFunc(all, func(path string) bool { return jobOf(path) != jobOf(newest) })
		if len(paths) < 3 {
			return errors.New("the third copy is not made")
		}
		return nil
	})
	sound, err := os.ReadFile(paths[0])
	check(t, err)
	for _, path := range paths {
		check(t, os.WriteFile(path, make([]byte, len(sound)), 0o600))
	}
	operator := &admin.Client{URL: c.URLs()[0]}
	eventually(t, func() error {
		s, err := operator.Status(t.Context())
		check(t, err)
		if !slices.ContainsFunc(s.Problems, func(p string) bool { return strings.HasSuffix(p, "1 files short of copies") }) {
			return errors.New("the status does not show the damage")
		}
		if operator.Check(t.Context(), "/ready") == nil {
			return errors.New("a node with a damaged file is ready")
		}
		return nil
	})

	// An operator puts one copy back from a backup.
	c.StopNode(0)
	check(t, os.WriteFile(paths[0], sound, 0o600))
	check(t, c.StartNode(0))
	atRest(t, c.URLs()[1], always)
	for _, url := range c.URLs() {
		eventually(t, func() error { return (&admin.Client{URL: url}).Check(t.Context(), "/ready") })
	}
}

func jobOf(path string) int {
	job, _ := strconv.Atoi(strings.Split(filepath.Base(path), "-")[1])
	return job
}
