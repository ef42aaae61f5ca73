package home

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/holder"
	"github.com/shardline/shardline/internal/storage/space"
	"github.com/shardline/shardline/internal/storage/state"
	"github.com/shardline/shardline/internal/storage/upkeep"
)

// runJob logs the start of a job, lets work make its files, and logs the entry that work returns.
// A nil entry means that the job turned out stale. The files of a job that ends in any other way
// are dead once the term ends or a Tidy closes the job.
func (r *replica) runJob(ctx context.Context, kind string, begin *state.Begin,
	work func(job uint64, series []uint32) (state.Entry, error),
) (*state.Result, error) {
	job, ids, end, err := r.openJob(ctx, begin)
	if err != nil {
		return nil, err
	}
	defer end()
	began := r.svc.Runtime.Now()
	entry, err := work(job, ids)
	if err != nil {
		return nil, err
	}
	if entry == nil {
		return &state.Result{Stale: true}, nil
	}
	result, err := r.logFiles(ctx, entry)
	if errors.Is(err, holder.ErrNoCopyLeft) {
		return &state.Result{Stale: true}, nil
	}
	if err == nil && !result.Stale {
		r.svc.metrics.jobSeconds.WithLabelValues(kind).Observe((r.svc.Runtime.Now() - began).Seconds())
	}
	return result, err
}

// openJob logs the start of a job, which counts as running until end is called. It returns the IDs of the series that it defines.
func (r *replica) openJob(ctx context.Context, begin *state.Begin) (job uint64, ids []uint32, end func(), _ error) {
	var lone int32
	if r.svc.currentLayout().DurableCopies() == 1 {
		lone = 1
	}
	r.loneJobs.Add(lone)
	begin.Present, begin.NestedTables = r.svc.present(), true
	job, begun, err := r.propose(ctx, begin, nil)
	if err != nil {
		r.loneJobs.Add(-lone)
		return 0, nil, nil, err
	}
	stop := r.run(job, r.svc.Runtime.Now(), nil)
	end = func() {
		stop()
		r.loneJobs.Add(-lone)
	}
	if err := r.readTopology(ctx); err != nil {
		end()
		return 0, nil, nil, err
	}
	return job, begun.Series, end, nil
}

// resumeJob is openJob for a lasting job, whose files another leader has stored.
func (r *replica) resumeJob(job uint64, files []manifest.Built) (end func()) {
	var holders []cluster.NodeID
	for _, f := range files {
		holders = append(holders, f.Ref.Holders...)
	}
	return r.run(job, r.svc.Runtime.Now()-recentCopies, holders)
}

// run has a job count as running until end is called.
func (r *replica) run(job uint64, since time.Duration, holders []cluster.NodeID) (end func()) {
	r.holders.note(job, since, holders)
	r.jobsMu.Lock()
	defer r.jobsMu.Unlock()
	r.running = append(r.running, job)
	return func() {
		r.forgetJobs(job)
		r.jobsMu.Lock()
		defer r.jobsMu.Unlock()
		r.running = slices.DeleteFunc(r.running, func(j uint64) bool { return j == job })
	}
}

// clockSlack is how far ahead of the leader's a sender's clock may be before its points are kept apart.
const clockSlack = time.Minute

// present returns a state.Begin's Present.
func (s *Service) present() int64 { return s.Runtime.Wall().Add(clockSlack).UnixNano() }

// sliceFormat returns the format of new slices. Every job takes it from here.
func (s *Service) sliceFormat() int { return upkeep.Format(s.Control.Topology()) }

// newFiles returns a function that takes a job's columns, in series order, and one that returns its files.
func (r *replica) newFiles(ctx context.Context, job uint64, present int64, use space.Use,
) (add func(state.Column) error, finish func() ([]manifest.Built, error)) {
	l := r.svc.currentLayout()
	w := r.svc.Store.NewWriter(holder.Job{
		Group: r.group, Index: job, Use: use, Copies: l.DurableCopies(), MaxPoints: r.svc.Tuning.FilePoints,
		Format:  r.svc.sliceFormat(),
		Holders: func(span cluster.Span) []cluster.NodeID { return r.holdersFor(job, span) },
	})
	spans := r.state.NewSpanFinder(l.SliceNanos)
	add = func(col state.Column) error {
		for t, v := col.T, col.V; len(t) > 0; {
			window, n := state.FirstWindow(t, l.SliceNanos)
			span := spans.Of(col.Series, window)
			before, _ := slices.BinarySearch(t[:n], present)
			var err error
			switch n = cmp.Or(before, n); {
			case col.Strings != nil:
				err = w.AddText(ctx, span, before == 0, col.Series, t[:n], col.Strings[len(col.T)-len(t):])
			case before > 0:
				err = w.Add(ctx, span, col.Series, t[:n], v[:n])
			default:
				err = w.AddApart(ctx, span, col.Series, t[:n], v[:n])
			}
			if err != nil {
				return err
			}
			t, v = t[n:], v[n:]
		}
		return nil
	}
	return add, func() ([]manifest.Built, error) { return w.Close(ctx) }
}

// tabulate returns the tables of a seal's or a merge's files, unless some node may not know those.
func (r *replica) tabulate(files []manifest.Built) []state.LoggedTable {
	if !r.svc.Control.Topology().Has(cluster.Version8) {
		return nil
	}
	return r.state.Tabulate(files)
}

// trustingJobs returns the jobs that may log files without asking their holders again, and those that could not make
// their files anew. Only these may count on a copy that a node has lost: see logFiles.
func (r *replica) trustingJobs() []uint64 {
	now := r.svc.Runtime.Now()
	jobs := r.openJobsThat(func(of *countedOn) bool { return of.proposed || now-of.since < recentCopies })
	for _, l := range r.state.LastingJobs() {
		jobs = append(jobs, l.Job)
	}
	return jobs
}

// strayJobs returns the lasting jobs that this node is not working on.
func (r *replica) strayJobs() []state.LastingJob {
	jobs := r.state.LastingJobs()
	r.jobsMu.Lock()
	defer r.jobsMu.Unlock()
	return slices.DeleteFunc(jobs, func(l state.LastingJob) bool { return slices.Contains(r.running, l.Job) })
}

// abandonedJobs returns the open jobs that nobody is working on: those up to an index, and those that others may
// be waiting for, as their entries may yet commit.
func (r *replica) abandonedJobs(upTo uint64) []uint64 {
	jobs, proposed, strays := r.state.OpenJobs(), r.proposedJobs(), r.strayJobs()
	jobs = slices.DeleteFunc(jobs, func(job uint64) bool {
		if slices.ContainsFunc(strays, func(l state.LastingJob) bool { return l.Job == job }) {
			return !r.staging.isForsaken(job)
		}
		return job > upTo && !slices.Contains(proposed, job)
	})
	r.jobsMu.Lock()
	defer r.jobsMu.Unlock()
	return slices.DeleteFunc(jobs, func(job uint64) bool { return slices.Contains(r.running, job) })
}
