package main

import (
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

var linger = flag.Duration("linger", 0, "after a backfill, watch the disk until the nodes have written next to nothing for so long")

// diskUse is the bytes of the nodes' files, by the ends of their names.
type diskUse map[string]int64

func (c *cluster) diskUse() diskUse {
	use := diskUse{}
	_ = filepath.WalkDir(c.dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil { // files come and go
			return nil
		}
		if info, err := entry.Info(); err == nil && !info.IsDir() {
			use[filepath.Ext(path)] += info.Size()
		}
		return nil
	})
	return use
}

func (u diskUse) total() (bytes int64) {
	for _, size := range u {
		bytes += size
	}
	return bytes
}

func (u diskUse) String() string {
	var kinds []string
	for _, kind := range slices.Sorted(maps.Keys(u)) {
		if u[kind] >= 1e6 {
			kinds = append(kinds, fmt.Sprint(kind, " ", u[kind]/1e6))
		}
	}
	return fmt.Sprintf("%d MB (%s)", u.total()/1e6, strings.Join(kinds, ", "))
}

// diskWatch finds the most that the nodes' files take.
type diskWatch struct {
	peak chan diskUse // has it once stop is closed
	stop chan struct{}
}

func (c *cluster) watchDisk() diskWatch {
	w := diskWatch{make(chan diskUse, 1), make(chan struct{})}
	go func() {
		var peak diskUse
		for {
			select {
			case <-w.stop:
				w.peak <- peak
				return
			case <-time.After(500 * time.Millisecond):
			}
			if use := c.diskUse(); use.total() > peak.total() {
				peak = use
			}
		}
	}()
	return w
}

// report first waits for -linger, as replaced files stay for over a minute.
func (w diskWatch) report(c *cluster, points int64) {
	const step, little = 5 * time.Second, 5e6
	began, lastWrite := time.Now(), time.Now()
	for time.Since(lastWrite) < *linger {
		before := c.written()
		time.Sleep(step)
		if c.written()-before > little {
			lastWrite = time.Now()
		}
	}
	close(w.stop)
	if peak, last := <-w.peak, c.diskUse(); *linger > 0 {
		fmt.Printf("at rest %.0f s later, after %.1f bytes to disk for a point\n", lastWrite.Sub(began).Seconds(), float64(c.written())/float64(points))
		fmt.Printf("the disks had up to %v, which is %.1f times the %v at the end\n", peak, float64(peak.total())/float64(last.total()), last)
	}
}
