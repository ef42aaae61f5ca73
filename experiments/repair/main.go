//go:build linux

// Command repair times restarts and repairs of real nodes, for several programs in turn on the same data.
//
//	go run ./repair -dir /var/tmp/repair OLD_PROGRAM NEW_PROGRAM
//
// The first program loads the data, and the cluster's version is held there. It needs Linux.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/node/local"
)

var (
	dir     = flag.String("dir", "", "where the cluster lies; it is loaded if that does not exist")
	nodes   = flag.Int("nodes", 6, "nodes")
	port    = flag.Int("port", 29400, "their first port")
	devices = flag.Int("devices", 2000, "series of random bits, at 1 Hz")
	history = flag.Duration("history", 20*time.Hour, "how much of them")
	window  = flag.Duration("slice", 2*time.Hour, "the length of a window")
	memory  = flag.Int64("memory", 1, "GiB for each node")
	rounds  = flag.Int("rounds", 3, "runs of each program")
	rate    = flag.Float64("rate", 0, "dashboards a second during each trial")
	trials  = flag.String("trials", "restart,empty,dead", "which to run")
)

const (
	deadAfter = 5 * time.Second
	// mostBulkWindows keeps a request from having to make thousands of slices.
	mostBulkWindows = 500
)

func must(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func main() {
	flag.Parse()
	if *dir == "" || flag.NArg() == 0 {
		log.Fatal("usage: repair -dir DIR PROGRAM...")
	}
	if _, err := os.Stat(*dir); err != nil {
		load(flag.Arg(0))
	}
	for range *rounds {
		for _, program := range flag.Args() {
			run(program)
		}
	}
}

type cluster struct {
	*local.Cluster
	program string
}

func start(program string) cluster {
	c, err := local.Start(context.Background(), local.Options{
		Binary: program, Nodes: *nodes, Dir: *dir, Port: *port, Slice: *window, Memory: *memory << 30, Args: []string{"--dead-after", deadAfter.String()},
	})
	must(err)
	return cluster{c, program}
}

// bench returns the load generator, for the first nodes.
func (c cluster) bench(nodes int, args ...string) *exec.Cmd {
	return exec.Command(c.program, append([]string{
		"bench", "--url", strings.Join(c.URLs()[:nodes], ","), "--fleet", "bits", "--devices", strconv.Itoa(*devices),
		"--history", history.String(), "--slice", window.String(), "--end", "2026-01-01T00:00:00Z",
	}, args...)...)
}

func load(program string) {
	c := start(program)
	defer c.Stop()
	_, err := c.Admin(0).Version(context.Background(), &admin.VersionChange{Hold: true})
	must(err)
	loader := c.bench(*nodes, "--load-only", "--workers", "2")
	if *history / *window > mostBulkWindows {
		loader = c.bench(*nodes, "--load-only", "--workers", "2", "--lines", "oldest", "--no-seal")
	}
	loader.Stdout, loader.Stderr = os.Stderr, os.Stderr
	must(loader.Run())
	for { // a seal of very many slices outlasts its request
		reply, err := http.Post(c.URLs()[0]+"/api/v1/admin/seal", "", nil)
		must(err)
		if must(reply.Body.Close()); reply.StatusCode == http.StatusNoContent {
			break
		}
	}
	c.await(func(s *admin.Status) bool { return atRest(s) && s.UnfinishedBytes == 0 })
}

func run(program string) {
	c := start(program)
	defer c.Stop()
	c.settle()
	c.report("roofline", roofline(c.slices(*nodes-1), c.Nodes()[0].Dir))
	for name := range strings.SplitSeq(*trials, ",") {
		trial := map[string]func(int) string{"restart": c.restart, "empty": c.empty, "dead": c.dead}[name]
		c.report(name, trial(*nodes-1))
		c.settle()
	}
}

func (c cluster) report(trial, result string) {
	fmt.Printf("%-18s %-8s %s\n", filepath.Base(c.program), trial, result)
}

func atRest(s *admin.Status) bool {
	return len(s.Problems) == 0 && s.Moving == 0 && s.UnsummedFiles == 0
}

func (c cluster) await(so func(*admin.Status) bool) {
	for ; ; time.Sleep(100 * time.Millisecond) {
		if s, err := c.Admin(0).Status(context.Background()); err == nil && so(s) {
			return
		}
	}
}

// settle waits until the disks have just the slices that the manifests name.
func (c cluster) settle() {
	for i := range *nodes {
		must(c.WaitReady(context.Background(), i))
	}
	c.await(func(s *admin.Status) bool {
		time.Sleep(time.Second)
		var surplus int64 // as in files that merges have replaced
		for _, n := range s.Nodes {
			surplus += n.Bytes
		}
		for _, g := range s.Replicas {
			surplus -= 3 * g.FileBytes
		}
		return atRest(s) && surplus == 0 && !slices.ContainsFunc(s.Nodes, func(n admin.NodeStatus) bool { return size(c.slices(int(n.ID)-1)) > n.Bytes })
	})
}

func (c cluster) slices(node int) []string {
	paths, err := filepath.Glob(filepath.Join(c.Nodes()[node].Dir, "slices", "*.slice"))
	must(err)
	return paths
}

func size(paths []string) (bytes int64) {
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			bytes += info.Size()
		}
	}
	return bytes
}

func speed(bytes int64, took time.Duration) string {
	return fmt.Sprintf("%d MiB in %.2f s, %.0f MiB/s", bytes>>20, took.Seconds(), float64(bytes)/(1<<20)/took.Seconds())
}
