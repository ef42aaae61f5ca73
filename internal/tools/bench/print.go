package bench

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
)

// Err says what makes the run a failure: a wrong answer, or a request that failed.
func (r *Report) Err() error {
	var errs []error
	if r.Checks.Wrong > 0 {
		errs = append(errs, fmt.Errorf("%d series differ from the reference; the first: %s", r.Checks.Wrong, r.Checks.Problems[0]))
	}
	for i, w := range r.Windows {
		if r.HighestRate > 0 && i == len(r.Windows)-1 {
			break // the last step is meant to overload the cluster
		}
		if failed := w.Dashboards.Errors + w.Refreshes.Errors + w.Writes.Errors; failed > 0 {
			errs = append(errs, fmt.Errorf("%d requests failed in the window %q", failed, w.Name))
		}
	}
	return errors.Join(errs...)
}

// Print writes the report as text.
func (r *Report) Print(out io.Writer) {
	fmt.Fprintf(out, "Fleet %s, %d series, on %d nodes\n", r.Fleet, r.Series, r.Nodes)
	for _, w := range r.Windows {
		w.print(out)
	}
	if r.HighestRate > 0 {
		fmt.Fprintf(out, "\nHighest rate with p99 under 1 s in every class: %.1f dashboards/s\n", r.HighestRate)
	}
	c := r.Checks
	fmt.Fprintf(out, "\nSeries checked against the reference: %d exact, %d wrong, %d too long to check\n", c.Exact, c.Wrong, c.Skipped)
	if c.Expired > 0 {
		fmt.Fprintf(out, "%d of the exact ones reached back past the retention's cut-off\n", c.Expired)
	}
	for _, problem := range c.Problems {
		fmt.Fprintln(out, "  "+problem)
	}
}

func (w *Phase) print(out io.Writer) {
	fmt.Fprintf(out, "\n== %s: %.1f s\n", w.Name, w.Seconds)
	w.printWaits(out)
	w.printRefreshes(out)
	u := w.Usage
	if w.Dashboards.Count > 0 {
		fmt.Fprintf(out, "%.1f dashboards/s, %.4f CPU-s each on all nodes\n", float64(w.Dashboards.Count)/w.Seconds, w.CPUPerDashboard)
	}
	if d := w.Dashboards; d.Refused > 0 {
		fmt.Fprintf(out, "%.1f answered/s with a p99 of %.0f ms; %d refused with a p99 of %.0f ms; %d failed otherwise\n",
			float64(d.Count-d.Errors)/w.Seconds, d.AnsweredP99, d.Refused, d.RefusedP99, d.Errors-d.Refused)
	}
	if w.CPUPerRefresh > 0 {
		fmt.Fprintf(out, "%.1f refreshes/s, %.3f CPU-ms each on all nodes\n", float64(w.Refreshes.Count)/w.Seconds, 1000*w.CPUPerRefresh)
	}
	if w.ReadBytesPerDashboard > 0 {
		fmt.Fprintf(out, "%.1f MB read from disk for each dashboard\n", w.ReadBytesPerDashboard/1e6)
	}
	if n := float64(w.Dashboards.Count); n > 0 && u.Reads > 0 {
		fmt.Fprintf(out, "%.0f reads of %.1f MB missed the cache for each dashboard\n", u.Reads/n, u.ReadBytes/n/1e6)
	}
	if w.Points > 0 {
		fmt.Fprintf(out, "%d points written, %.0f/s, %d replays", w.Points, float64(w.Points)/w.Seconds, w.Replays)
		if w.PointsPerCPU > 0 {
			fmt.Fprintf(out, ", %.3f M per CPU-s", w.PointsPerCPU/1e6)
		}
		fmt.Fprintln(out)
	}
	fmt.Fprintf(out, "nodes: %.2f cores; busiest is node %d, at %.2fx the mean; %.0f MB resident, largest %.0f MB; generator: %.2f cores\n",
		u.CPUSeconds/w.Seconds, u.BusiestNode, u.BusiestOverMean, u.ResidentBytes/1e6, u.MaxResidentBytes/1e6, u.GeneratorCPUSecs/w.Seconds)
	if u.NodesUnmeasured > 0 {
		fmt.Fprintf(out, "%d nodes gave no metrics, so their CPU is left out\n", u.NodesUnmeasured)
	}
	if u.Refusals > 0 {
		fmt.Fprintf(out, "%d answers were 5xx, counting those that a retry made good\n", u.Refusals)
	}
	for _, first := range []string{w.Dashboards.FirstError, w.Refreshes.FirstError, w.Writes.FirstError} {
		if first != "" {
			fmt.Fprintln(out, "first error:", first)
		}
	}
}

func (w *Phase) printWaits(out io.Writer) {
	if w.Dashboards.Count+w.Writes.Count == 0 {
		return
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "class\tcount\terrors\tp50 ms\tp99 ms\tmax ms\tseries\tnodes\trequests\tmoved MB\tanswer MB\t")
	waits := func(name string, w Waits) {
		fmt.Fprintf(table, "%s\t%d\t%d\t%.1f\t%.1f\t%.1f\t", name, w.Count, w.Errors, w.P50, w.P99, w.Max)
	}
	views := func(v Views) {
		waits(v.Name, v.Waits)
		c := v.MeanCost
		fmt.Fprintf(table, "%.0f\t%.1f\t%.1f\t%.2f\t%.2f\t\n", v.MeanSeries, c.Nodes, c.Requests, c.MovedBytes/1e6, c.BodyBytes/1e6)
	}
	for _, v := range w.Classes {
		views(v)
	}
	if w.Burst.Count > 0 {
		views(w.Burst)
	}
	if len(w.Classes) > 1 {
		views(w.Dashboards)
	}
	if w.Writes.Count > 0 {
		waits("writes", w.Writes)
		fmt.Fprintln(table)
	}
	_ = table.Flush() // like the other lines, a failed write has nowhere to be reported
}

func (w *Phase) printRefreshes(out io.Writer) {
	rows := w.RefreshClasses
	if len(rows) == 0 {
		return
	}
	if len(rows) > 1 {
		rows = append(slices.Clip(rows), w.Refreshes)
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "refresh\tcount\terrors\tp50 ms\tp99 ms\tmax ms\tseries\tpatched\trequests\tasked kB\tanswer kB\t")
	for _, v := range rows {
		c := v.MeanCost
		fmt.Fprintf(table, "%s\t%d\t%d\t%.1f\t%.1f\t%.1f\t%.0f\t%.1f%%\t%.1f\t%.1f\t%.1f\t\n", v.Name, v.Count, v.Errors, v.P50, v.P99, v.Max,
			v.MeanSeries, 100*c.Patched/v.MeanSeries, c.Requests, c.RequestBytes/1e3, c.BodyBytes/1e3)
	}
	_ = table.Flush() // as above
}
