//go:build linux

package main

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
)

// sample is a machine's counters at one moment: the kernel's under the names below, and a node's metrics under theirs.
type sample struct {
	At     time.Time
	Values map[string]float64
}

// The kernel's counters, in seconds and bytes.
const (
	coresIdle   = "cores_idle" // of the machine's own cores
	coresIOWait = "cores_iowait"
	coresStolen = "cores_stolen"
	coresTotal  = "cores_total"
	ownUser     = "own_user" // of the node or generator
	ownSystem   = "own_system"
	ownRunnable = "own_runnable" // its threads, while they waited for a core
	ownRead     = "own_read"     // from the disk
	ownWritten  = "own_written"
	ownResident = "own_resident"
)

// observe samples this machine each second, until the function that it returns is called.
func (m *Machine) observe(ctx context.Context, pid func() int) (finish func() []sample) {
	ctx, stop := context.WithCancel(ctx)
	var samples []sample
	done := make(chan struct{})
	go func() {
		defer close(done)
		for sleepUntil(ctx, time.Now().Add(time.Second).Truncate(time.Second)) {
			s := sample{At: time.Now(), Values: map[string]float64{}}
			m.readCores(s.Values)
			readProcess(pid(), s.Values)
			if m.Index < m.Nodes {
				m.readMetrics(ctx, s.Values)
			}
			samples = append(samples, s)
		}
	}()
	return func() []sample { stop(); <-done; return samples }
}

// sleepUntil reports whether the time came before ctx ended.
func sleepUntil(ctx context.Context, at time.Time) bool {
	select {
	case <-ctx.Done():
	case <-time.After(time.Until(at)):
	}
	return ctx.Err() == nil
}

func (m *Machine) readCores(values map[string]float64) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return
	}
	stat, _ := proc.Stat() // or nothing is counted
	for core, c := range stat.CPU {
		if slices.Contains(m.cores, int(core)) {
			values[coresIdle] += c.Idle
			values[coresIOWait] += c.Iowait
			values[coresStolen] += c.Steal
			values[coresTotal] += c.User + c.Nice + c.System + c.Idle + c.Iowait + c.IRQ + c.SoftIRQ + c.Steal
		}
	}
}

// readProcess adds nothing for a process that is gone.
func readProcess(pid int, values map[string]float64) {
	const ticksPerSecond = 100
	process, err := procfs.NewProc(pid)
	if err != nil {
		return
	}
	if stat, err := process.Stat(); err == nil {
		values[ownUser], values[ownSystem] = float64(stat.UTime)/ticksPerSecond, float64(stat.STime)/ticksPerSecond
		values[ownResident] = float64(stat.ResidentMemory())
	}
	if disk, err := process.IO(); err == nil {
		values[ownRead], values[ownWritten] = float64(disk.ReadBytes), float64(disk.WriteBytes)
	}
	threads, _ := procfs.AllThreads(pid)
	for _, thread := range threads {
		if stat, err := thread.Schedstat(); err == nil {
			values[ownRunnable] += float64(stat.WaitingNanoseconds) / 1e9
		}
	}
}

// readMetrics adds nothing for a node that is down. It leaves out histograms' buckets.
func (m *Machine) readMetrics(ctx context.Context, values map[string]float64) {
	ctx, cancel := context.WithTimeout(ctx, 800*time.Millisecond)
	defer cancel()
	body, err := m.get(ctx, "/metrics")
	if err != nil {
		return
	}
	defer body.Close()
	for lines := bufio.NewScanner(body); lines.Scan(); {
		line, ours := strings.CutPrefix(lines.Text(), "shardline_")
		if end := strings.LastIndexByte(line, ' '); ours && end > 0 && !strings.Contains(line, "_bucket{") {
			if value, err := strconv.ParseFloat(line[end+1:], 64); err == nil {
				values[line[:end]] = value
			}
		}
	}
}

// get asks this machine's node.
func (m *Machine) get(ctx context.Context, path string) (io.ReadCloser, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, m.operator(m.Index).URL+path, nil)
	if err != nil {
		return nil, err
	}
	req.Header.Set("Authorization", "Bearer "+m.token())
	req.Header.Set("Accept-Encoding", "identity")
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return nil, err
	}
	return resp.Body, nil
}
