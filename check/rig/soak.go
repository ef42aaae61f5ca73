package rig

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/shardline/shardline/check/soak"
)

// Checked reports whether the program checks the order of its locks.
func (o Options) Checked() bool { return canJam(o) }

// Operate runs a command of the program against all nodes, and returns what it printed with any error.
func (c *Cluster) Operate(ctx context.Context, args ...string) error {
	var urls []string
	for _, i := range c.members {
		urls = append(urls, c.nodes[i].url)
	}
	return c.command(ctx, append(args, "--url", strings.Join(urls, ","))...)
}

// Gauges reads what each node holds now.
func (c *Cluster) Gauges(ctx context.Context) (readings []soak.Reading, err error) {
	for _, i := range c.members {
		n := c.nodes[i]
		metric := func(name string) int64 {
			value, failed := c.Client.Metric(ctx, i, name)
			err = errors.Join(err, failed)
			return int64(value)
		}
		readings = append(readings, soak.Reading{
			soak.HeapMiB: metric("go_memstats_heap_alloc_bytes") >> 20, soak.ResidentMiB: anonymousBytes(n.process.Pid) >> 20,
			soak.Goroutines: metric("go_goroutines"), soak.Descriptors: metric("process_open_fds"),
			soak.Mappings: mappings(n.process.Pid), soak.Files: countFiles(n.dir),
		})
	}
	return readings, err
}

func countFiles(dir string) (n int64) {
	_ = filepath.WalkDir(dir, func(string, fs.DirEntry, error) error { // files come and go meanwhile
		n++
		return nil
	})
	return n
}
