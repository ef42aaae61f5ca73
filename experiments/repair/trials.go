//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/tools/bench"
)

// restart times a clean restart, until the node is ready.
func (c cluster) restart(node int) string {
	c.StopNode(node)
	held := c.slices(node)
	evict(held)
	began := time.Now()
	must(c.StartNode(node))
	must(c.WaitReady(context.Background(), node))
	took := time.Since(began)
	counters, err := os.ReadFile(fmt.Sprintf("/proc/%d/io", c.Nodes()[node].PID))
	must(err)
	read, err := strconv.Atoi(strings.Fields(string(counters))[1])
	must(err)
	return fmt.Sprintf("ready in %.2f s with %d slices of %d MiB, having read %d MiB", took.Seconds(), len(held), size(held)>>20, read>>20)
}

// empty times a node that has lost its slices, from its start until it is ready. The last two thirds show the pace on a large disk.
func (c cluster) empty(node int) string {
	return c.besideDashboards(func() string {
		bytes := c.killAndEmpty(node)
		began := time.Now()
		must(c.StartNode(node))
		awaitBytes := func(want int64) time.Time {
			for size(c.slices(node)) < want {
				time.Sleep(20*time.Millisecond + time.Since(began)/100)
			}
			return time.Now()
		}
		underWay := awaitBytes(bytes / 3)
		rest := awaitBytes(bytes).Sub(underWay)
		must(c.WaitReady(context.Background(), node))
		return speed(bytes, time.Since(began)) + "; the last " + speed(bytes-bytes/3, rest)
	})
}

// dead times the others, from when a node counts as dead until every slice has three copies again.
func (c cluster) dead(node int) string {
	return c.besideDashboards(func() string {
		defer func() { must(c.StartNode(node)) }()
		bytes := c.killAndEmpty(node)
		c.await(func(s *admin.Status) bool { return s.Nodes[node].State == "dead" })
		began := time.Now()
		c.await(func(s *admin.Status) bool {
			return !slices.ContainsFunc(s.Replicas[1:], func(g admin.GroupStatus) bool { return !g.Counted || g.ShortFiles > 0 })
		})
		return speed(bytes, time.Since(began))
	})
}

func (c cluster) killAndEmpty(node int) (bytes int64) {
	c.KillNode(node)
	bytes = size(c.slices(node))
	for _, path := range c.slices(node) {
		must(os.Remove(path))
	}
	return bytes
}

// besideDashboards repeats a trial for 20 s, and adds the waits of the dashboards that go through the other nodes meanwhile.
func (c cluster) besideDashboards(trial func() string) string {
	if *rate == 0 {
		for node := range *nodes {
			evict(c.slices(node))
		}
		return trial()
	}
	const warmUp, window = 5 * time.Second, 20 * time.Second
	file, begin := filepath.Join(*dir, "report.json"), time.Now().Add(2*time.Second)
	viewer := c.bench(*nodes-1, "--no-load", "--no-seal", "--rate", fmt.Sprint(*rate), "--report", file, "--checks", "1",
		"--start-at", begin.Format(time.RFC3339Nano), "--warm-up", warmUp.String(), "--duration", window.String())
	viewer.Stderr = os.Stderr
	must(viewer.Start())
	time.Sleep(time.Until(begin.Add(warmUp)))
	result, repeats := trial(), 0
	for ; time.Since(begin) < warmUp+window; repeats++ {
		trial()
	}
	must(viewer.Wait())
	var report bench.Report
	data, err := os.ReadFile(file)
	must(err)
	must(json.Unmarshal(data, &report))
	views := report.Windows[0].Dashboards
	return fmt.Sprintf("%s; with %d repeats, %d dashboards, p50 %.0f ms, p99 %.0f ms, %d errors",
		result, repeats, views.Count, views.P50, views.P99, views.Errors)
}

// roofline copies files on one disk as fast as it goes: from a cold cache, 16 at once, each synced.
func roofline(paths []string, to string) string {
	paths = paths[:min(len(paths), 2000)]
	to, err := os.MkdirTemp(filepath.Dir(to), "copy")
	must(err)
	defer func() { must(os.RemoveAll(to)) }()
	evict(paths)
	began := time.Now()
	must(sched.Each(sched.Real, len(paths), 16, func(i int) error { return copySynced(paths[i], filepath.Join(to, strconv.Itoa(i))) }))
	return speed(size(paths), time.Since(began))
}
