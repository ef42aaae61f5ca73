//go:build linux

package main

import (
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/shardline/shardline/internal/tools/bench"
)

const (
	backlogTarget = 20 * time.Second
	posts         = string(bench.Posts)
)

type reportCommand struct {
	Files   []string `arg:"" type:"existingfile" help:"Every machine's run-N.json.gz, or every node's loaded-N.json.gz."`
	Seconds bool     `help:"First print each second's waits and cores."`
}

// report is the machines' records together.
type report struct {
	Job
	script            *bench.Script
	nodes, generators []record
	tallies           []*bench.Tally
}

func (c *reportCommand) Run() error {
	r, err := readReport(c.Files)
	if err != nil {
		return err
	}
	out := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	if len(r.generators) == 0 {
		r.printLoading(out)
		return out.Flush()
	}
	if c.Seconds {
		r.printSeconds(out)
	}
	fmt.Fprintln(out, &r.Job)
	for _, print := range []func(io.Writer){r.printWaits, r.printCores, r.printCharts, r.printDrains, r.printRebuild, r.printNodes, r.printTargets} {
		fmt.Fprintln(out)
		print(out)
	}
	var checks bench.Checks
	for _, t := range r.tallies {
		checks.Add(t.Checks)
	}
	fmt.Fprintf(out, "Checked series: %d exact, %d wrong, %d too long\n", checks.Exact, checks.Wrong, checks.Skipped)
	if err := out.Flush(); err != nil || checks.Wrong == 0 {
		return err
	}
	return fmt.Errorf("wrong answers: %s", strings.Join(checks.Problems, "; "))
}

func readReport(files []string) (*report, error) {
	var all []record
	for _, file := range files {
		one, err := readRecord(file)
		if err != nil {
			return nil, err
		}
		all = append(all, one)
	}
	slices.SortFunc(all, func(a, b record) int { return a.Index - b.Index })
	first := all[0]
	ofLoading := len(all) == first.Job.Nodes && all[len(all)-1].Tallies == nil
	if !ofLoading && (len(all) != first.Machines || slices.ContainsFunc(all, func(one record) bool { return !one.Start.Equal(first.Start) })) {
		return nil, fmt.Errorf("give the records of all %d machines of one run", first.Machines)
	}
	r := &report{Job: first.Job, script: first.Job.script(first.Start), nodes: all[:first.Job.Nodes], generators: all[first.Job.Nodes:]}
	for _, g := range r.generators {
		r.tallies = append(r.tallies, g.Tallies...)
	}
	return r, nil
}

func (r *report) second(t time.Time) int { return int(t.Sub(r.script.Start) / time.Second) }

// Kinds of requests.
func is(kinds ...string) func(string) bool {
	return func(kind string) bool { return slices.Contains(kinds, kind) }
}
func isWrite(kind string) bool {
	return is(posts, bench.HeldPosts, bench.Replays, string(bench.Collectors))(kind)
}
func isDashboard(kind string) bool { return !isWrite(kind) }

// between returns the requests that were due in some seconds.
func (r *report) between(from, to int, wanted func(kind string) bool) *bench.Histogram {
	sum := new(bench.Histogram)
	for _, t := range r.tallies {
		seconds := t.Seconds
		for _, kinds := range seconds[min(from, len(seconds)):min(to, len(seconds))] {
			for kind, h := range kinds {
				if wanted(kind) {
					sum.Add(h)
				}
			}
		}
	}
	return sum
}

func (r *report) inPeriod(i int, wanted func(string) bool) *bench.Histogram {
	return r.between(r.second(r.script.Begins(i)), r.second(r.script.Begins(i+1)), wanted)
}

func (r *report) printSeconds(out io.Writer) {
	fmt.Fprintln(out, "period\tsecond\tdashboards\tp50\tslowest\tslowest 1h\tfailed\tposts' p99\tcores\tstolen\tread MB\twritten MB")
	for i, p := range r.script.Periods {
		for at := r.script.Begins(i); at.Before(r.script.Begins(i + 1)); at = at.Add(time.Second) {
			s, grew := r.second(at), r.rates(r.nodes, at, at.Add(time.Second))
			all := r.between(s, s+1, isDashboard)
			fmt.Fprintf(out, "%s\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%.1f\t%.1f\t%.0f\t%.0f\n", p.Name, s, all.Count(), all.Percentile(50), all.Percentile(100),
				r.between(s, s+1, is("1h")).Percentile(100), all.Failed, r.between(s, s+1, is(posts)).Percentile(99),
				grew(ownUser)+grew(ownSystem), grew(coresStolen), grew(ownRead)/1e6, grew(ownWritten)/1e6)
		}
	}
	fmt.Fprintln(out)
}

// printWaits gives what the clients saw. Failed requests are among the waits.
func (r *report) printWaits(out io.Writer) {
	kinds := append(r.classes(), posts, bench.HeldPosts, bench.Replays)
	fmt.Fprintf(out, "p50/p99, ms\tall\t%s\tfailed dashboards\tfailed writes\t5xx\tM points/s\n", strings.Join(kinds, "\t"))
	var failures []string
	for i, p := range r.script.Periods {
		dashboards, writes := r.inPeriod(i, isDashboard), r.inPeriod(i, isWrite)
		fmt.Fprintf(out, "%s\t%d/%d", p.Name, dashboards.Percentile(50), dashboards.Percentile(99))
		for _, kind := range kinds {
			h := r.inPeriod(i, is(kind))
			fmt.Fprintf(out, "\t%d/%d", h.Percentile(50), h.Percentile(99))
		}
		var refusals int64
		for _, t := range r.tallies {
			refusals += t.Refusals[i+1] - t.Refusals[i]
		}
		fmt.Fprintf(out, "\t%d of %d\t%d\t%d\t%.1f\n", dashboards.Failed, dashboards.Count(), writes.Failed, refusals, float64(writes.Points)/1e6/p.Length.Seconds())
		for _, h := range []*bench.Histogram{dashboards, writes} {
			if h.Failed > 0 {
				failures = append(failures, fmt.Sprintf("%s: %d like %.250q\n", p.Name, h.Failed, h.FirstError))
			}
		}
	}
	fmt.Fprint(out, strings.Join(failures, ""))
}

// printTargets judges each class in each period by itself, and names the worst.
func (r *report) printTargets(out io.Writer) {
	row := func(name, figure, target string, met bool) {
		fmt.Fprintf(out, "%s\t%s\t%s\t%s\n", name, figure, target, map[bool]string{true: "met", false: "MISS"}[met])
	}
	fmt.Fprint(out, "\tFigure\tTarget\t\n")
	var dashboards, writes bench.Histogram
	for i, p := range r.script.Periods {
		if p.Name == "warm-up" {
			continue
		}
		if kindOf(p) == "all-paused" {
			took, cleared := r.backlog(i)
			row("Backlog after a pause", map[bool]string{true: took.Round(time.Second / 10).String(), false: "not cleared"}[cleared], backlogTarget.String(), cleared && took <= backlogTarget)
			continue
		}
		p99 := func(kind string) int { return r.inPeriod(i, is(kind)).Percentile(99) }
		judge := func(kind string, allowed allowance) {
			most := allowed.healthy
			if isFault(p) {
				most = allowed.inFault
			}
			row(p.Name+": p99 of "+kind, fmt.Sprint(p99(kind), " ms"), fmt.Sprint(most, " ms"), p99(kind) <= most)
		}
		judge(slices.MaxFunc(r.classes(), func(a, b string) int { return p99(a) - p99(b) }), r.target().dashboards)
		judge(posts, r.target().posts)
		dashboards.Add(r.inPeriod(i, isDashboard))
		writes.Add(r.inPeriod(i, isWrite))
	}
	row("Failed dashboards", fmt.Sprint(dashboards.Failed, " of ", dashboards.Count()), "none", dashboards.Failed == 0)
	row("Failed writes", fmt.Sprint(writes.Failed, " of ", writes.Count()), "none", writes.Failed == 0)
}

// backlog returns how long after a period's pause the last post was stored that was due in a second with a p99 of over a second.
func (r *report) backlog(period int) (took time.Duration, cleared bool) {
	from, to := r.script.Downtime(period)
	end := r.script.Begins(period + 1)
	for at := from; at.Before(end); at = at.Add(time.Second) {
		if h := r.between(r.second(at), r.second(at)+1, is(posts, bench.HeldPosts)); h.Percentile(99) > 1000 {
			took = max(took, h.LastDone.Sub(to))
		}
	}
	return took, took < end.Sub(to)-time.Second
}
