//go:build linux

package main

import (
	"context"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/shardline/shardline/internal/tools/bench"
)

// slowNodes has the number of nodes that run at half speed in a kind of period.
var slowNodes = map[string]int{"slow": 1, "two-slow": 2, "starved": 1}

// starveFor is about as long as a busy host keeps a virtual machine waiting.
const starveFor = 5 * time.Millisecond

// lag runs the node at half speed for the whole of each period that says so.
func (n *node) lag(ctx context.Context, script *bench.Script) {
	for i, p := range script.Periods {
		if !slices.Contains(n.slowIn(p, i), n.Index) || !sleepUntil(ctx, script.Begins(i)) {
			continue
		}
		end := script.Begins(i + 1)
		if kindOf(p) == "starved" {
			n.starve(ctx, end)
			continue
		}
		n.confine(n.cores[:len(n.cores)/2])
		sleepUntil(ctx, end)
		n.confine(n.cores)
	}
}

// slowIn returns the slow nodes of a period, which are others each time.
func (j *Job) slowIn(p bench.Period, period int) (nodes []int) {
	for i := range slowNodes[kindOf(p)] {
		nodes = append(nodes, (period+i)%j.Nodes)
	}
	return nodes
}

func (n *node) starve(ctx context.Context, until time.Time) {
	for ctx.Err() == nil && time.Now().Before(until) {
		n.signal(syscall.SIGSTOP)
		time.Sleep(starveFor)
		n.signal(syscall.SIGCONT)
		time.Sleep(starveFor)
	}
}

// confine moves every thread of the node to some cores.
func (n *node) confine(cores []int) {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	for range 2 { // the second time for threads that started meanwhile
		threads, _ := procfs.AllThreads(n.processID()) // a node that is down has none
		for _, thread := range threads {
			_ = unix.SchedSetaffinity(thread.PID, &set) // it may have ended
		}
	}
}
