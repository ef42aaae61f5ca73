//go:build linux

package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/percentile"
	"github.com/shardline/shardline/internal/model/chart"
)

// rates returns a function that tells how fast a counter rose on some machines together.
func (r *report) rates(machines []record, from, to time.Time) func(counter string) float64 {
	return func(counter string) (sum float64) {
		for i := range machines {
			sum += machines[i].grew(counter, from, to)
		}
		return sum / to.Sub(from).Seconds()
	}
}

const coreColumns = "user\tkernel\tothers\tstolen\tidle, disk\tidle\trunnable\tread MB/s\twritten\tto peers"

// coreCells divides the machines' cores by what they did. "Runnable" is the threads that waited for one.
func coreCells(rate func(string) float64) string {
	others := rate(coresTotal) - rate(coresIdle) - rate(coresIOWait) - rate(coresStolen) - rate(ownUser) - rate(ownSystem)
	return fmt.Sprintf("%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t%.0f\t%.0f\t%.0f", rate(ownUser), rate(ownSystem), max(0, others), rate(coresStolen),
		rate(coresIOWait), rate(coresIdle), rate(ownRunnable), rate(ownRead)/1e6, rate(ownWritten)/1e6, rate("peer_sent_bytes_total")/1e6)
}

// busyShare includes stolenShare, which is what a machine's host withheld.
func busyShare(rate func(string) float64) float64 {
	return 1 - (rate(coresIdle)+rate(coresIOWait))/rate(coresTotal)
}

func stolenShare(rate func(string) float64) float64 { return rate(coresStolen) / rate(coresTotal) }

func (r *report) printCores(out io.Writer) {
	fmt.Fprintf(out, "Nodes' cores\t%s\tbusiest/mean\tmost stolen\tbusiest generator\n", coreColumns)
	for i, p := range r.script.Periods {
		row := func(part string, from, to time.Time) {
			var busiest, sum, stolen, generator float64
			for n := range r.nodes {
				rate := r.rates(r.nodes[n:n+1], from, to)
				busiest, sum = max(busiest, rate(ownUser)+rate(ownSystem)), sum+rate(ownUser)+rate(ownSystem)
				stolen = max(stolen, stolenShare(rate))
			}
			for g := range r.generators {
				generator = max(generator, busyShare(r.rates(r.generators[g:g+1], from, to)))
			}
			fmt.Fprintf(out, "%s, %s\t%s\t%.2f\t%.0f%%\t%.0f%%\n", p.Name, part, coreCells(r.rates(r.nodes, from, to)), busiest/sum*float64(r.Nodes), 100*stolen, 100*generator)
		}
		begins := r.script.Begins(i)
		row("burst", begins, begins.Add(burstLasts))
		row("after", begins.Add(burstLasts), begins.Add(p.Length))
	}
}

func (r *report) printNodes(out io.Writer) {
	fmt.Fprintf(out, "Node\t%s\tmost GB\n", coreColumns)
	for n, node := range r.nodes {
		resident := 0.0
		for _, s := range node.Samples {
			resident = max(resident, s.Values[ownResident])
		}
		fmt.Fprintf(out, "%d\t%s\t%.1f\n", n, coreCells(r.rates(r.nodes[n:n+1], r.script.Begins(1), r.script.Begins(len(r.script.Periods)))), resident/1e9)
	}
}

// chartsOf returns those that reached some nodes between two times, the quickest first.
func chartsOf(nodes []record, from, to time.Time) (charts []loggedChart) {
	for _, node := range nodes {
		for _, c := range node.Charts {
			if began := c.began(); c.Outcome == "ok" && !began.Before(from) && began.Before(to) {
				charts = append(charts, c)
			}
		}
	}
	slices.SortFunc(charts, func(a, b loggedChart) int { return cmp.Compare(a.Took, b.Took) })
	return charts
}

// printCharts gives the mean of each wait, by the gateways' logs.
func (r *report) printCharts(out io.Writer) {
	fmt.Fprintln(out, "Mean ms\ttook\tadmission\tcut\tgateway\tretries\ttransit\tqueue\tcores\tstolen\tdisk\treplica\tencoding, sending\tseries\trounds\tlongest calls")
	for i, p := range r.script.Periods {
		charts := chartsOf(r.nodes, r.script.Begins(i), r.script.Begins(i+1))
		if n := len(charts); n > 0 {
			fmt.Fprintf(out, "%s, up to 90%%\t%s\n", p.Name, waitCells(charts[:n-n/10]))
			fmt.Fprintf(out, "%s, slowest 1%%\t%s\n", p.Name, waitCells(charts[n-1-n/100:]))
		}
	}
}

func waitCells(charts []loggedChart) (cells string) {
	var w chart.Waits
	var took, computed time.Duration
	var series, rounds int
	longest := map[string]int{}
	for _, c := range charts {
		w.Add(c.Waits)
		took, computed, series, rounds = took+c.Took, computed+c.Computed, series+c.Series, rounds+c.Rounds
		longest[c.Longest.Node]++
	}
	n := float64(len(charts))
	for _, sum := range []time.Duration{took, w.Admission, w.Snapshot, w.Gateway, w.Retries, w.Transit, w.Queue, w.Cores, w.Stolen, w.Disk, w.Replica, took - computed} {
		cells += fmt.Sprintf("%.1f\t", sum.Seconds()*1000/n)
	}
	most := slices.MaxFunc(slices.Sorted(maps.Keys(longest)), func(a, b string) int { return longest[a] - longest[b] })
	return cells + fmt.Sprintf("%.0f\t%.1f\t%.0f%% on %s", float64(series)/n, float64(rounds)/n, 100*float64(longest[most])/n, most)
}

// printDrains tells when each node had answered the last chart that reached it in a burst.
func (r *report) printDrains(out io.Writer) {
	fmt.Fprintf(out, "Seconds to drain a burst of %s\t%s\n", burstLasts, finishColumns)
	for i, p := range r.script.Periods {
		begins, finished := r.script.Begins(i), make([]time.Duration, r.Nodes)
		for n := range r.nodes {
			for _, c := range chartsOf(r.nodes[n:n+1], begins, begins.Add(burstLasts)) {
				finished[n] = max(finished[n], c.Ended.Sub(begins))
			}
		}
		fmt.Fprintf(out, "%s\t%s\n", p.Name, finishCells(finished))
	}
}

// printRebuild tells when each node that took part had sent and received its last replica, while another counted as dead.
func (r *report) printRebuild(out io.Writer) {
	var finished []time.Duration
	for _, node := range r.nodes {
		var dead time.Time
		var took time.Duration
		var before map[string]float64
		for _, s := range node.Samples {
			rose := func(name string) bool { return s.Values[name] > before[name] }
			if s.Values[`nodes{state="dead"}`] > 0 && before != nil {
				dead = cmp.Or(dead, s.At.Add(-time.Second))
				if rose("raft_replicas") || rose("raft_checkpoints_sent_total") || s.Values["raft_catching_up_replicas"] > 0 {
					took = s.At.Sub(dead)
				}
			}
			if s.Values["node_ready"] > 0 {
				before = s.Values
			}
		}
		finished = append(finished, took)
	}
	if slices.Max(finished) > 0 {
		fmt.Fprintf(out, "\t%s\nSeconds to rebuild replicas\t%s\n", finishColumns, finishCells(finished))
	}
}

const finishColumns = "half the nodes\t90%\tthe last\twhich is"

// finishCells leaves out the nodes that had nothing to do.
func finishCells(finished []time.Duration) string {
	sorted := slices.DeleteFunc(slices.Sorted(slices.Values(finished)), func(d time.Duration) bool { return d == 0 })
	if len(sorted) == 0 {
		return "\t\t\t"
	}
	return fmt.Sprintf("%.2f\t%.2f\t%.2f\tnode %d", percentile.Of(sorted, 50).Seconds(), percentile.Of(sorted, 90).Seconds(),
		slices.Max(finished).Seconds(), slices.Index(finished, slices.Max(finished)))
}

// printLoading counts a node as finished once it has done 99% of its computing.
func (r *report) printLoading(out io.Writer) {
	begins, finished := r.script.Start, make([]time.Duration, r.Nodes)
	fmt.Fprintf(out, "Node\t%s\tGB\n", coreColumns)
	for n, node := range r.nodes {
		if len(node.Samples) == 0 {
			continue
		}
		last := node.Samples[len(node.Samples)-1]
		at := slices.IndexFunc(node.Samples, func(s sample) bool { return s.Values[ownUser] >= 0.99*last.Values[ownUser] })
		finished[n] = node.Samples[at].At.Sub(begins)
		fmt.Fprintf(out, "%d\t%s\t%.1f\n", n, coreCells(r.rates(r.nodes[n:n+1], begins, node.Samples[at].At)), last.Values["slice_bytes"]/1e9)
	}
	fmt.Fprintf(out, "\n\t%s\nSeconds to load and finish the history\t%s\n", finishColumns, finishCells(finished))
}
