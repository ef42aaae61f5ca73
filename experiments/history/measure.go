package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

func (b *bench) measure(ctx context.Context) (_ *result, err error) {
	r := new(result)
	if r.heapMiB, err = b.heapMiB(ctx); err != nil {
		return nil, err
	}
	if r.restart, err = b.restart(ctx); err != nil {
		return nil, err
	}
	time.Sleep(15 * time.Second) // its leaders look at every window
	var errs [5]error
	r.restartedHeapMiB, errs[0] = b.heapMiB(ctx)
	r.recentCPU, errs[1] = b.boardCPU(ctx, b.Boards, 200, recentWeeks-1, false)
	r.gridCPU, errs[2] = b.boardCPU(ctx, b.Boards, 200, recentWeeks-1, true)
	r.wholeCPU, errs[3] = b.boardCPU(ctx, max(1, b.Boards/10), 60, b.weeks, false)
	r.chartedHeapMiB, errs[4] = b.heapMiB(ctx)
	return r, errors.Join(errs[:]...)
}

var heapAlloc = regexp.MustCompile(`(?m)^# HeapAlloc = (\d+)$`)

// heapMiB returns what is live after two collections, the second of which empties the pools.
func (b *bench) heapMiB(ctx context.Context) (mib float64, _ error) {
	for range 2 {
		req, err := http.NewRequestWithContext(ctx, http.MethodGet, b.nodes.URLs()[0]+"/debug/pprof/heap?gc=1&debug=1", nil)
		if err != nil {
			return 0, err
		}
		req.Header.Set("Authorization", "Bearer "+adminToken)
		resp, err := http.DefaultClient.Do(req)
		if err != nil {
			return 0, err
		}
		profile, err := io.ReadAll(resp.Body)
		_ = resp.Body.Close()
		found := heapAlloc.FindSubmatch(profile)
		if err != nil || found == nil {
			return 0, errors.Join(err, fmt.Errorf("no heap profile: %s", resp.Status))
		}
		bytes, _ := strconv.ParseFloat(string(found[1]), 64)
		mib = bytes / (1 << 20)
	}
	return mib, nil
}

// restart returns the median time from the start of a killed node until it is ready.
func (b *bench) restart(ctx context.Context) (time.Duration, error) {
	var times []time.Duration
	for range b.Restarts {
		b.nodes.KillNode(0)
		began := time.Now()
		if err := b.nodes.StartNode(0); err != nil {
			return 0, err
		}
		if err := b.nodes.WaitReady(ctx, 0); err != nil {
			return 0, err
		}
		times = append(times, time.Since(began))
		time.Sleep(2 * time.Second)
	}
	slices.Sort(times)
	return times[len(times)/2], nil
}

// boardCPU draws the boards once to warm the caches, and returns the least of three more rounds.
func (b *bench) boardCPU(ctx context.Context, boards, series, weeks int, grid bool) (time.Duration, error) {
	var times []time.Duration
	for range 4 {
		before := b.cpu()
		if err := b.chart(ctx, boards, series, weeks, grid); err != nil {
			return 0, err
		}
		times = append(times, b.cpu()-before)
	}
	return (slices.Min(times[1:]) / time.Duration(boards)).Round(10 * time.Microsecond), nil
}

// cpu returns what all nodes have used.
func (b *bench) cpu() (sum time.Duration) {
	const userField, systemField, tick = 11, 12, 10 * time.Millisecond // after the command's name
	for _, node := range b.nodes.Nodes() {
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", node.PID))
		fields := strings.Fields(string(stat[strings.LastIndexByte(string(stat), ')')+1:]))
		for _, at := range []int{userField, systemField} {
			ticks, _ := strconv.Atoi(fields[at])
			sum += time.Duration(ticks) * tick
		}
	}
	return sum
}
