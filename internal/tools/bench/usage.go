package bench

import (
	"bufio"
	"context"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

const scrapeTimeout = 2 * time.Second

// nodeUsage is what a node's process has used since it started.
type nodeUsage struct {
	answered         bool
	started          float64 // tells a restart
	cpuSeconds       float64
	residentBytes    float64
	reads, readBytes float64
	sentBytes        float64
}

// usage is the counters at one moment.
type usage struct {
	nodes         []nodeUsage
	refusals      int64
	ownCPUSeconds float64
}

// Usage is what the cluster used between two moments.
type Usage struct {
	CPUSeconds       float64   `json:"cpu_s"`
	NodeCPUSeconds   []float64 `json:"node_cpu_s"`
	BusiestNode      int       `json:"busiest_node"`
	BusiestOverMean  float64   `json:"busiest_over_mean"`
	NodesUnmeasured  int       `json:"nodes_unmeasured"` // gave no metrics at the start or at the end
	ResidentBytes    float64   `json:"resident_bytes"`   // at the end
	MaxResidentBytes float64   `json:"max_node_resident_bytes"`
	Reads            float64   `json:"reads"` // of slice files, that missed the cache
	ReadBytes        float64   `json:"read_bytes"`
	SentBytes        float64   `json:"sent_bytes"` // to other nodes
	Refusals         int64     `json:"refusals"`   // 5xx answers, also those that a retry made good
	GeneratorCPUSecs float64   `json:"generator_cpu_s"`
}

func (t *Target) usage(ctx context.Context) usage {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	u := usage{nodes: make([]nodeUsage, len(t.urls)), refusals: t.wire.refusals.Load()}
	var own syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &own) == nil {
		u.ownCPUSeconds = time.Duration(own.Utime.Nano() + own.Stime.Nano()).Seconds()
	}
	var wg sync.WaitGroup
	for i, url := range t.urls {
		wg.Go(func() { u.nodes[i] = t.scrape(ctx, url) })
	}
	wg.Wait()
	return u
}

func (t *Target) scrape(ctx context.Context, url string) (n nodeUsage) {
	req, err := t.newRequest(ctx, http.MethodGet, url, "/metrics", nil)
	if err != nil {
		return n
	}
	resp, err := t.wire.RoundTrip(req)
	if err != nil {
		return n
	}
	defer resp.Body.Close()
	for lines := bufio.NewScanner(resp.Body); lines.Scan(); {
		name, text, _ := strings.Cut(lines.Text(), " ")
		value, err := strconv.ParseFloat(text, 64)
		switch {
		case err != nil:
		case name == "process_cpu_seconds_total":
			n.cpuSeconds, n.answered = value, true
		case name == "process_resident_memory_bytes":
			n.residentBytes = value
		case name == "shardline_slice_reads_total":
			n.reads = value
		case name == "shardline_slice_read_bytes_total":
			n.readBytes = value
		case name == "shardline_peer_sent_bytes_total":
			n.sentBytes = value
		case name == "process_start_time_seconds":
			n.started = value
		}
	}
	return n
}

func (u usage) since(before usage) Usage {
	d := Usage{
		NodeCPUSeconds:   make([]float64, len(u.nodes)),
		Refusals:         u.refusals - before.refusals,
		GeneratorCPUSecs: u.ownCPUSeconds - before.ownCPUSeconds,
	}
	for i, n := range u.nodes {
		d.ResidentBytes += n.residentBytes
		d.MaxResidentBytes = max(d.MaxResidentBytes, n.residentBytes)
		was := before.nodes[i]
		if !n.answered || !was.answered {
			d.NodesUnmeasured++
			continue
		}
		if n.started != was.started || n.cpuSeconds < was.cpuSeconds {
			was = nodeUsage{}
		}
		d.Reads, d.ReadBytes = d.Reads+n.reads-was.reads, d.ReadBytes+n.readBytes-was.readBytes
		d.SentBytes += n.sentBytes - was.sentBytes
		d.NodeCPUSeconds[i] = n.cpuSeconds - was.cpuSeconds
		d.CPUSeconds += d.NodeCPUSeconds[i]
		if d.NodeCPUSeconds[i] > d.NodeCPUSeconds[d.BusiestNode] {
			d.BusiestNode = i
		}
	}
	if d.CPUSeconds > 0 {
		d.BusiestOverMean = d.NodeCPUSeconds[d.BusiestNode] / d.CPUSeconds * float64(len(u.nodes)-d.NodesUnmeasured)
	}
	return d
}

// CPUSeconds returns what the nodes used while f ran.
func (t *Target) CPUSeconds(ctx context.Context, f func()) float64 {
	before := t.usage(ctx)
	f()
	return t.usage(ctx).since(before).CPUSeconds
}

// WaitIdle waits, for two minutes at most, until the nodes have finished compacting and copying.
// It returns the CPU-seconds that this took.
func (t *Target) WaitIdle(ctx context.Context) (cpuSeconds float64, err error) {
	const idleCoresPerNode = 0.05
	before := t.usage(ctx)
	for range 120 {
		if !sleepUntil(ctx, time.Now().Add(time.Second)) {
			return 0, ctx.Err()
		}
		now := t.usage(ctx)
		used := now.since(before).CPUSeconds
		if used < idleCoresPerNode*float64(len(t.urls)) {
			break
		}
		cpuSeconds, before = cpuSeconds+used, now
	}
	return cpuSeconds, nil
}
