//go:build linux

package main

import (
	"encoding/json"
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

// result is a generator's file.
type result struct {
	Job               Job
	Start             time.Time
	Generators, Cores int
	Tally             *bench.Tally
}

type reportCommand struct {
	Files   []string `arg:"" type:"existingfile" help:"Each generator's generator-N.json."`
	Seconds bool     `help:"First print the slowest dashboards and the posts' p99 for each second."`
}

// report is the generators' results together.
type report struct {
	Job
	script  *bench.Script
	results []result
}

func (c *reportCommand) Run() error {
	r := report{results: make([]result, len(c.Files))}
	var checks bench.Checks
	for i, file := range c.Files {
		text, err := os.ReadFile(file)
		if err == nil {
			err = json.Unmarshal(text, &r.results[i])
		}
		if err != nil {
			return fmt.Errorf("%s: %w", file, err)
		}
		if one := r.results[i]; one.Generators != len(c.Files) || !one.Start.Equal(r.results[0].Start) {
			return fmt.Errorf("give the files of all %d generators of one run", one.Generators)
		}
		checks.Add(r.results[i].Tally.Checks)
	}
	r.Job = r.results[0].Job
	r.script = r.Job.script(r.results[0].Start)
	out := tabwriter.NewWriter(os.Stdout, 0, 0, 1, ' ', 0)
	if c.Seconds {
		r.printSeconds(out)
	}
	r.printPeriods(out)
	r.printTargets(out)
	fmt.Fprintf(out, "Checked series: %d exact, %d wrong, %d too long\n", checks.Exact, checks.Wrong, checks.Skipped)
	if err := out.Flush(); err != nil || checks.Wrong == 0 {
		return err
	}
	return fmt.Errorf("wrong answers: %s", strings.Join(checks.Problems, "; "))
}

func (r *report) second(t time.Time) int { return int(t.Sub(r.script.Start) / time.Second) }

// Kinds of requests.
func is(kinds ...string) func(string) bool {
	return func(kind string) bool { return slices.Contains(kinds, kind) }
}
func isWrite(kind string) bool     { return is(posts, bench.HeldPosts, string(bench.Collectors))(kind) }
func isDashboard(kind string) bool { return !isWrite(kind) }

// between returns the requests that were due in some seconds.
func (r *report) between(from, to int, wanted func(kind string) bool) *bench.Histogram {
	sum := new(bench.Histogram)
	for _, one := range r.results {
		seconds := one.Tally.Seconds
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

func (r *report) during(period, wanted func(string) bool) *bench.Histogram {
	sum := new(bench.Histogram)
	for i, p := range r.script.Periods {
		if period(p.Name) {
			sum.Add(r.inPeriod(i, wanted))
		}
	}
	return sum
}

func (r *report) printSeconds(out io.Writer) {
	fmt.Fprintf(out, "period\tsecond\t1h\t1d\t%s\tposts\theld\tfailed\n", r.widest())
	for i, p := range r.script.Periods {
		for s := r.second(r.script.Begins(i)); s < r.second(r.script.Begins(i+1)); s++ {
			wait := func(kind string, percent int) int { return r.between(s, s+1, is(kind)).Percentile(percent) }
			fmt.Fprintf(out, "%s\t%d\t%d\t%d\t%d\t%d\t%d\t%d\n", p.Name, s, wait("1h", 100), wait("1d", 100), wait(r.widest().String(), 100),
				wait(posts, 99), wait(bench.HeldPosts, 99), r.between(s, s+1, isDashboard).Failed)
		}
	}
	fmt.Fprintln(out)
}

func (r *report) printPeriods(out io.Writer) {
	for i, p := range r.script.Periods {
		for _, kind := range []func(string) bool{isDashboard, isWrite} {
			if h := r.inPeriod(i, kind); h.Failed > 0 {
				fmt.Fprintf(out, "%s: %d like %.150q\n", p.Name, h.Failed, h.FirstError)
			}
		}
	}
	fmt.Fprintf(out, "%s\np50/p99, ms\t1h\t1d\t%s\tposts\tfail\t5xx\tcores\tGB\tread MB/s\tgenerator\n", &r.Job, r.widest())
	for i, p := range r.script.Periods {
		fmt.Fprint(out, p.Name)
		for _, kind := range []string{"1h", "1d", r.widest().String(), posts} {
			h := r.inPeriod(i, is(kind))
			fmt.Fprintf(out, "\t%d/%d", h.Percentile(50), h.Percentile(99))
		}
		used, seconds, busiest, refusals := r.results[0].Tally.Usage[i], p.Length.Seconds(), 0.0, int64(0)
		for _, one := range r.results {
			busiest = max(busiest, one.Tally.Usage[i].GeneratorCPUSecs/seconds/float64(one.Cores))
			refusals += one.Tally.Usage[i].Refusals
		}
		fmt.Fprintf(out, "\t%d\t%d\t%.1f\t%.1f\t%.0f\t%.0f%%\n", r.inPeriod(i, isDashboard).Failed, refusals,
			used.CPUSeconds/seconds, used.ResidentBytes/1e9, used.ReadBytes/1e6/seconds, 100*busiest)
	}
}

// printTargets gives the worse figure where a target holds for several kinds of period.
func (r *report) printTargets(out io.Writer) {
	row := func(name, figure, target string, met bool) {
		fmt.Fprintf(out, "%s\t%s\t%s\t%s\n", name, figure, target, map[bool]string{true: "met", false: "MISS"}[met])
	}
	p99 := func(name string, targetMillis int, kinds []string, periods ...string) {
		worst := 0
		for _, period := range periods {
			for _, kind := range kinds {
				worst = max(worst, r.during(is(period), is(kind)).Percentile(99))
			}
		}
		if worst > 0 {
			row("p99 of "+name, fmt.Sprint(worst, " ms"), fmt.Sprint(targetMillis, " ms"), worst <= targetMillis)
		}
	}
	var classes []string
	viewing, _ := r.viewing(bench.Part{Of: 1}) // the generators have made these options
	for _, c := range viewing.Classes {
		classes = append(classes, c.String())
	}
	fmt.Fprint(out, "\n\tFigure\tTarget\t\n")
	if r.Size == "next" {
		for _, period := range r.Periods {
			p99("any class, "+period, 1000, classes, period)
		}
	} else {
		p99(r.widest().String()+", classic", 1000, []string{r.widest().String()}, "healthy", "one-paused")
		p99("1h or 1d, classic", 200, []string{"1h", "1d"}, "healthy", "one-paused")
		p99("any class, grid", 200, classes, "grid", "grid-one-paused")
	}
	served := r.during(func(name string) bool { return name != "warm-up" && name != "all-paused" }, isDashboard)
	row("Failed dashboards", fmt.Sprint(served.Failed, " of ", served.Count()), "none", served.Failed == 0)
	p99("posts, every 4 s", 250, []string{posts}, "healthy", "one-paused", "grid", "grid-one-paused")
	p99("posts, every 1 s", 250, []string{posts}, "every-second")
	for i, p := range r.script.Periods {
		if p.Name == "all-paused" {
			took, cleared := r.backlog(i)
			row("Backlog after a pause", map[bool]string{true: took.Round(time.Second / 10).String(), false: "not cleared"}[cleared], backlogTarget.String(), cleared && took <= backlogTarget)
		}
	}
	fmt.Fprintf(out, "Bytes between nodes for each point: %.1f in all", r.crossing(func(name string) bool { return name != "warm-up" }))
	if slices.Contains(r.Periods, "posts-alone") {
		fmt.Fprintf(out, ", %.1f with posts alone", r.crossing(is("posts-alone")))
	}
	fmt.Fprintln(out)
}

// backlog returns how long after a period's pause the last post was stored that was due in a second with a p99 of over a second.
func (r *report) backlog(period int) (took time.Duration, cleared bool) {
	from, to := r.script.Pause(period)
	end := r.script.Begins(period + 1)
	for at := from; at.Before(end); at = at.Add(time.Second) {
		if h := r.between(r.second(at), r.second(at)+1, is(posts, bench.HeldPosts)); h.Percentile(99) > 1000 {
			took = max(took, h.LastDone.Sub(to))
		}
	}
	return took, took < end.Sub(to)-time.Second
}

// crossing returns the bytes that nodes sent each other for each point stored.
func (r *report) crossing(period func(string) bool) float64 {
	var sent float64
	for i, p := range r.script.Periods {
		if period(p.Name) {
			sent += r.results[0].Tally.Usage[i].SentBytes
		}
	}
	return sent / float64(r.during(period, isWrite).Points)
}
