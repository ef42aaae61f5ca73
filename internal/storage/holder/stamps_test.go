package holder

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
)

// restart saves node 1's stamps, does something to its directory, and opens that again.
func (c *testCluster) restart(t *testing.T, meanwhile func() error) *Store {
	t.Helper()
	if err := c.stores[1].saveStamps(); err != nil {
		t.Fatal(err)
	}
	time.Sleep(20 * time.Millisecond) // file times are coarse
	if err := meanwhile(); err != nil {
		t.Fatal(err)
	}
	return c.reopen(t, 1, vfs.Default)
}

func untouched() error { return nil }

func TestAStartChecksOnlyTheCopiesThatCanHaveChanged(t *testing.T) {
	overwrite := func(path string, info os.FileInfo) error { return os.WriteFile(path, make([]byte, info.Size()), 0o600) }
	stamps := func(path string) string { return filepath.Join(filepath.Dir(path), stampFile) }
	for name, test := range map[string]struct {
		change    func(path string, info os.FileInfo) error
		unchecked int
		linuxOnly bool
	}{
		"nothing":     {change: func(string, os.FileInfo) error { return nil }},
		"overwritten": {change: overwrite, unchecked: 1},
		"cut short":   {change: func(path string, _ os.FileInfo) error { return os.Truncate(path, 9) }, unchecked: 1},
		"overwritten, with its old time": {unchecked: 1, linuxOnly: true, change: func(path string, info os.FileInfo) error {
			return errors.Join(overwrite(path, info), os.Chtimes(path, info.ModTime(), info.ModTime()))
		}},
		"stamps lost":    {change: func(path string, _ os.FileInfo) error { return os.Remove(stamps(path)) }, unchecked: 2},
		"stamps damaged": {change: func(path string, _ os.FileInfo) error { return os.WriteFile(stamps(path), make([]byte, 21), 0o600) }, unchecked: 2},
	} {
		t.Run(name, func(t *testing.T) {
			if test.linuxOnly && runtime.GOOS != "linux" {
				t.Skip("stamps have no ctime here")
			}
			c := newTestCluster(t)
			ref, _ := c.mustBuild(t, 1, 0, 1), c.mustBuild(t, 2, 0, 2)
			path := c.stores[1].path(&localCopy{id: ref.ID, checksum: ref.Checksum})
			info, err := os.Stat(path)
			if err != nil {
				t.Fatal(err)
			}
			if got := c.restart(t, func() error { return test.change(path, info) }).Unchecked(); got != test.unchecked {
				t.Errorf("%d copies are to be checked, want %d", got, test.unchecked)
			}
		})
	}
}

func TestAChangeWhileTheNodeRanIsFoundAtItsNextStart(t *testing.T) {
	c := newTestCluster(t)
	ref := c.mustBuild(t, 1, 0, 1)
	time.Sleep(20 * time.Millisecond)
	c.rot(t, 1, ref)
	if err := c.stores[1].Bequeath(t.Context(), ref.ID, 1); err != nil {
		t.Fatal(err)
	}
	if got := c.restart(t, untouched).Unchecked(); got != 2 {
		t.Errorf("%d of the file's two names are to be checked", got)
	}
}

func TestASplitLeavesNoCopyToCheck(t *testing.T) {
	c := newTestCluster(t)
	ref := c.mustBuild(t, 1, 0, 1)
	for _, step := range []func(*Store) error{
		func(*Store) error { return nil },
		func(s *Store) error { return s.Bequeath(t.Context(), ref.ID, 1) },
		func(s *Store) error { return s.Delete(t.Context(), ref.ID) },
	} {
		if err := step(c.stores[1]); err != nil {
			t.Fatal(err)
		}
		if s := c.restart(t, untouched); s.Unchecked() > 0 || len(s.Groups()) == 0 {
			t.Fatalf("%d copies of the groups %v are to be checked", s.Unchecked(), s.Groups())
		}
	}
}

func TestAStampIsNoGroundToDropAnotherCopy(t *testing.T) {
	c := newTestCluster(t)
	ref := c.mustBuild(t, 1, 0, 1)
	s := c.restart(t, untouched)
	for since, sound := range map[time.Duration]int{Ever: 1, sched.Real.Now() - 1000*time.Hour: 0} {
		if has, err := s.PresentOn(t.Context(), 1, Ask([]cluster.FileRef{ref}, since)); err != nil || len(has.Sound) != sound {
			t.Errorf("since %v: %+v, %v", since, has, err)
		}
	}
}

func TestTheScrubReadsAnyDiskEachWeek(t *testing.T) {
	for _, bytes := range []int64{1 << 30, 200 << 30, 2 << 40, 30 << 40} {
		rate := rateFor([]*localCopy{{size: bytes}})
		for _, slowness := range []float64{1, 1.9} { // as other work shares the budget
			pass := time.Duration(slowness * float64(bytes/rate) * float64(time.Second))
			if period := pass + restAfter(pass); period > scrubPeriod {
				t.Errorf("%d GiB are read every %v", bytes>>30, period)
			}
		}
	}
}
