//go:build linux

package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	tracePeriod = 10 * time.Second
	// tracedNodes of a role stand for the others, as asking a thousand would be a load of its own.
	tracedNodes = 16
	topKinds    = 6

	receivedPrefix = `shardline_peer_received_total{kind="`
	sentBytes      = "shardline_peer_sent_bytes_total"
	elections      = "shardline_raft_elections_total"
	version        = "shardline_topology_version"
	descriptors    = "process_open_fds"
	cpuSeconds     = "cpu"
)

// role is some nodes that have the same work.
type role struct {
	name  string
	nodes []int
}

// reading has the metrics of each traced node that answered.
type reading map[int]map[string]float64

func (c *cluster) findRoles(ctx context.Context) ([]role, error) {
	status, err := c.Local.Admin(0).Status(ctx)
	if err != nil {
		return nil, err
	}
	leader, gateways, others := role{name: "leader"}, role{name: "gateway"}, role{name: "other"}
	for i := range c.nodes {
		switch name, control := fmt.Sprint("node-", i), status.Replicas[0]; {
		case name == control.Leader:
			leader.nodes = []int{i}
		case slices.Contains(control.Replicas, name):
		case i >= c.nodes-min(c.gateways, tracedNodes):
			gateways.nodes = append(gateways.nodes, i)
		case i < c.nodes-c.gateways && i%max(1, c.nodes/tracedNodes) == 0:
			others.nodes = append(others.nodes, i)
		}
	}
	return []role{leader, gateways, others}, nil
}

// trace reads the metrics at the start of each period. A node that is paused has until a little after its end.
func (c *cluster) trace(ctx context.Context, start time.Time, total time.Duration) []reading {
	var (
		all      = make([]reading, total/tracePeriod+1)
		mu       sync.Mutex
		requests sync.WaitGroup
	)
	for i := 0; i < len(all) && c.roles != nil && ctx.Err() == nil; i++ {
		time.Sleep(time.Until(start.Add(time.Duration(i) * tracePeriod)))
		all[i] = reading{}
		for _, r := range c.roles {
			for _, node := range r.nodes {
				requests.Go(func() {
					metrics := c.metrics(ctx, node)
					mu.Lock()
					defer mu.Unlock()
					all[i][node] = metrics
				})
			}
		}
	}
	requests.Wait()
	return all
}

func (c *cluster) metrics(ctx context.Context, node int) map[string]float64 {
	ctx, cancel := context.WithTimeout(ctx, 3*tracePeriod)
	defer cancel()
	metrics := map[string]float64{cpuSeconds: c.used(c.pids[node]).cpu.Seconds()}
	req, _ := http.NewRequestWithContext(ctx, http.MethodGet, c.Local.URLs()[node]+"/metrics", nil) // the URL is valid
	reply, err := http.DefaultClient.Do(req)
	if err != nil {
		return nil
	}
	defer reply.Body.Close()
	text, _ := io.ReadAll(reply.Body) // what is missing counts as zero
	for line := range strings.Lines(string(text)) {
		if name, value, ok := strings.Cut(strings.TrimSpace(line), " "); ok {
			metrics[name], _ = strconv.ParseFloat(value, 64)
		}
	}
	return metrics
}

// rates returns by how much each metric rose in a second, at the mean node of a role.
func (r role) rates(before, after reading) map[string]float64 {
	nodes := slices.DeleteFunc(slices.Clone(r.nodes), func(n int) bool { return before[n] == nil || after[n] == nil })
	rates := map[string]float64{}
	for _, n := range nodes {
		for name, value := range after[n] {
			rates[name] += (value - before[n][name]) / float64(len(nodes)) / tracePeriod.Seconds()
		}
	}
	return rates
}

// printTrace gives a line to each period: the requests that were due in it, and what one node of each role did in a second.
func (c *cluster) printTrace(o *outcome) {
	for i := 1; i < len(o.readings) && c.roles != nil; i++ {
		from, to := time.Duration(i-1)*tracePeriod, time.Duration(i)*tracePeriod
		cores := (o.nodes[to/time.Second].cpu - o.nodes[from/time.Second].cpu).Seconds() / tracePeriod.Seconds()
		if cores < float64(c.cores)/10 { // in a pause
			continue
		}
		fmt.Printf("%v: %.1f cores, large %s, writes %s", from, cores, o.large.during(from, to).summary(), o.writes.during(from, to).summary())
		for _, r := range c.roles {
			rates := r.rates(o.readings[i-1], o.readings[i])
			fmt.Printf("; %s %.1f%% %.0f kB %+.0f fds", r.name, 100*rates[cpuSeconds], rates[sentBytes]/1000, rates[descriptors])
			kinds := slices.DeleteFunc(slices.Collect(maps.Keys(rates)), func(name string) bool { return !strings.HasPrefix(name, receivedPrefix) })
			slices.SortFunc(kinds, func(a, b string) int { return cmp.Compare(rates[b], rates[a]) })
			for _, name := range kinds[:min(len(kinds), topKinds)] {
				kind := strings.TrimSuffix(strings.TrimPrefix(name, receivedPrefix), `"}`)
				fmt.Printf(" %s %.0f", kind[strings.Index(kind, ".")+1:], rates[name])
			}
			if rates[elections] > 0 {
				fmt.Printf(" elections %.2f", rates[elections])
			}
			if rates[version] > 0 && len(r.nodes) == 1 {
				fmt.Printf(" topologies %.1f", rates[version])
			}
		}
		fmt.Println()
	}
}

// summary has the numbers that were answered, refused and lost otherwise, and the median wait for an answer.
func (rs requests) summary() string {
	refused := len(rs.where(func(r request) bool { return strings.Contains(r.failure, "overloaded") }))
	return fmt.Sprintf("%d/%d/%d %v", len(rs.answered()), refused, len(rs.failed())-refused, rs.answered().percentile(50))
}
