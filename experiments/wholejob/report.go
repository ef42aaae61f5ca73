//go:build linux

package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"reflect"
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
	Files   []string `arg:"" type:"existingfile" help:"Every machine's run-N.json.gz, or every node's loaded-N.json.gz. Several runs of one job are also judged together."`
	Seconds bool     `help:"First print each second's waits and cores."`
}

// report is the machines' records of one run.
type report struct {
	Job
	script            *bench.Script
	nodes, generators []record
	tallies           []*bench.Tally
}

// runs are of one job. A class of long dashboards has about 90 in a period, whose p99 is their slowest, so the periods
// of one name are judged together.
type runs []*report

func (c *reportCommand) Run() error {
	all, err := readRuns(c.Files)
	if err != nil {
		return err
	}
	out := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	if len(all[0].generators) == 0 {
		all[0].printLoading(out)
		return out.Flush()
	}
	var checks bench.Checks
	for _, r := range all {
		if c.Seconds {
			r.printSeconds(out)
		}
		fmt.Fprintln(out, &r.Job)
		for _, print := range []func(io.Writer){r.printWaits, r.printCores, r.printCharts, r.printDrains, r.printRebuild, r.printNodes, r.printGenerators, runs{r}.printTargets} {
			print(out)
			fmt.Fprintln(out)
		}
		for _, t := range r.tallies {
			checks.Add(t.Checks)
		}
	}
	if len(all) > 1 {
		fmt.Fprintf(out, "All %d runs together\n", len(all))
		all.printTargets(out)
	}
	fmt.Fprintf(out, "Checked series: %d exact, %d wrong, %d too long\n", checks.Exact, checks.Wrong, checks.Skipped)
	if err := out.Flush(); err != nil || checks.Wrong == 0 {
		return err
	}
	return fmt.Errorf("wrong answers: %s", strings.Join(checks.Problems, "; "))
}

// readRuns tells runs apart by their starts. A loading has a start of its own on each node.
func readRuns(files []string) (all runs, err error) {
	records := make([]record, len(files))
	for i, file := range files {
		if records[i], err = readRecord(file); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(records, func(a, b record) int { return a.Index - b.Index })
	first := records[0]
	if len(records) == first.Job.Nodes && records[len(records)-1].Tallies == nil {
		return runs{newReport(records)}, nil
	}
	byStart := map[int64][]record{}
	for _, one := range records {
		if !reflect.DeepEqual(one.Job, first.Job) {
			return nil, errors.New("the records are of different jobs")
		}
		byStart[one.Start.Unix()] = append(byStart[one.Start.Unix()], one)
	}
	for _, start := range slices.Sorted(maps.Keys(byStart)) {
		if len(byStart[start]) != first.Machines {
			return nil, fmt.Errorf("give the records of all %d machines of each run", first.Machines)
		}
		all = append(all, newReport(byStart[start]))
	}
	return all, nil
}

// newReport takes records in the machines' order.
func newReport(records []record) *report {
	job := records[0].Job
	r := &report{Job: job, script: job.script(records[0].Start), nodes: records[:job.Nodes], generators: records[job.Nodes:]}
	for _, g := range r.generators {
		r.tallies = append(r.tallies, g.Tallies...)
	}
	return r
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

// inPeriods returns the requests of all periods of a name.
func (all runs) inPeriods(name string, wanted func(string) bool) *bench.Histogram {
	sum := new(bench.Histogram)
	for _, r := range all {
		for i, p := range r.script.Periods {
			if p.Name == name {
				sum.Add(r.inPeriod(i, wanted))
			}
		}
	}
	return sum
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

// printGenerators shows one whose host starved it: its requests then wait longer than the others'.
func (r *report) printGenerators(out io.Writer) {
	fmt.Fprintln(out, "Generator\tbusy\tstolen\tdashboards' p50/p99\tposts'")
	from, to := r.script.Begins(1), r.script.Begins(len(r.script.Periods))
	for i, g := range r.generators {
		rate, own := r.rates(r.generators[i:i+1], from, to), report{tallies: g.Tallies}
		fmt.Fprintf(out, "%d\t%.0f%%\t%.0f%%", g.Index, 100*busyShare(rate), 100*stolenShare(rate))
		for _, wanted := range []func(string) bool{isDashboard, is(posts)} {
			h := own.between(r.second(from), r.second(to), wanted)
			fmt.Fprintf(out, "\t%d/%d", h.Percentile(50), h.Percentile(99))
		}
		fmt.Fprintln(out)
	}
}

// printTargets judges each class in each kind of period by itself, and names the worst.
func (all runs) printTargets(out io.Writer) {
	row := func(name, figure, target string, met bool) {
		fmt.Fprintf(out, "%s\t%s\t%s\t%s\n", name, figure, target, map[bool]string{true: "met", false: "MISS"}[met])
	}
	fmt.Fprint(out, "\tFigure\tTarget\t\n")
	var dashboards, writes bench.Histogram
	first, judged := all[0], map[string]bool{"warm-up": true}
	for i, p := range first.script.Periods {
		if kindOf(p) == "all-paused" {
			for _, r := range all {
				took, cleared := r.backlog(i)
				row("Backlog after a pause", map[bool]string{true: took.Round(time.Second / 10).String(), false: "not cleared"}[cleared], backlogTarget.String(), cleared && took <= backlogTarget)
			}
			continue
		}
		if judged[p.Name] {
			continue
		}
		judged[p.Name] = true
		p99 := func(kind string) int { return all.inPeriods(p.Name, is(kind)).Percentile(99) }
		judge := func(kind string, most int) {
			row(fmt.Sprintf("%s: p99 of %d %s", p.Name, all.inPeriods(p.Name, is(kind)).Count(), kind), fmt.Sprint(p99(kind), " ms"), fmt.Sprint(most, " ms"), p99(kind) <= most)
		}
		judge(all.worstClass(p.Name), all.allowed(p))
		judge(posts, first.target().posts.in(p))
		dashboards.Add(all.inPeriods(p.Name, isDashboard))
		writes.Add(all.inPeriods(p.Name, isWrite))
	}
	row("Failed dashboards", fmt.Sprint(dashboards.Failed, " of ", dashboards.Count()), "none", dashboards.Failed == 0)
	row("Failed writes", fmt.Sprint(writes.Failed, " of ", writes.Count()), "none", writes.Failed == 0)
}

// worstClass returns the class of dashboards with the highest p99 in the periods of a name.
func (all runs) worstClass(name string) string {
	p99 := func(class string) int { return all.inPeriods(name, is(class)).Percentile(99) }
	return slices.MaxFunc(all[0].classes(), func(a, b string) int { return p99(a) - p99(b) })
}

// allowed returns the most that the p99 of a period's dashboards may be. Slow nodes may add a quarter to the healthy one.
func (all runs) allowed(p bench.Period) int {
	target := all[0].target().dashboards
	healthy := all.inPeriods("healthy", is(all.worstClass("healthy"))).Percentile(99)
	switch {
	case slowNodes[kindOf(p)] > 0:
		return cmp.Or(healthy, target.healthy) * 5 / 4
	case p.Load > 1:
		return max(target.in(p), lean.dashboards.healthy)
	}
	return target.in(p)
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
