package bench

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/tools/fleet"
)

const (
	bulkPoints = 2_000_000 // in one request
	jobSeries  = 600
)

// Loader stores a fleet's history through the bulk path, and skips what is there already.
//
// Within a window it only ever extends a series at its ends, one atomic write at a time. So the first
// and last stored points say what is missing, however an earlier load was interrupted.
type Loader struct {
	Target  *Target
	Fleet   *fleet.Fleet
	Part    Part
	Window  time.Duration // the cluster's slice length
	Workers int
	// Progress, if set, is told the share that is done, from several goroutines.
	Progress func(share float64)
}

// job is some series in one window.
type job struct {
	series         span
	window         int64 // its start
	start, end     int64
	estimatedCount float64
}

// Load stores [start, end), and returns how many points it sent.
func (l *Loader) Load(ctx context.Context, start, end int64) (int64, error) {
	jobs, total := l.plan(start, end)
	var next, sent, done atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for range l.Workers {
		group.Go(func() error {
			w := bulkWriter{Loader: l, sent: &sent}
			for i := next.Add(1) - 1; i < int64(len(jobs)); i = next.Add(1) - 1 {
				if err := w.run(ctx, jobs[i]); err != nil {
					return fmt.Errorf("load history: %w", err)
				}
				count := done.Add(1 + int64(jobs[i].estimatedCount))
				if l.Progress != nil {
					l.Progress(float64(count) / float64(total))
				}
			}
			return nil
		})
	}
	err := group.Wait()
	return sent.Load(), err
}

// plan cuts the load into jobs of about one request. A request holds whole windows of a few series
// where it can, so that compaction has few runs to merge.
func (l *Loader) plan(start, end int64) (jobs []job, total int64) {
	devices, fields := l.Part.devices(l.Fleet), l.Fleet.Fields()
	for window := start - start%int64(l.Window); window < end; window += int64(l.Window) {
		j := job{window: window, start: max(start, window), end: min(end, window+int64(l.Window))}
		j.series.from = devices.from * fields
		seconds := time.Duration(j.end - j.start).Seconds()
		for i := j.series.from; i < devices.to*fields; i++ {
			j.series.to = i + 1
			j.estimatedCount += l.Fleet.Rate(i) * seconds
			if j.series.to == devices.to*fields || j.series.len() == jobSeries || j.estimatedCount+l.Fleet.Rate(i+1)*seconds > bulkPoints {
				jobs, total = append(jobs, j), total+1+int64(j.estimatedCount)
				j.series.from, j.estimatedCount = j.series.to, 0
			}
		}
	}
	return jobs, total
}

// bulkWriter is one worker's buffers.
type bulkWriter struct {
	*Loader
	sent    *atomic.Int64
	t       []int64
	v       []float64
	pending []client.Points
}

func (w *bulkWriter) run(ctx context.Context, j job) error {
	stored, err := w.stored(ctx, j)
	if err != nil {
		return err
	}
	for i := j.series.from; i < j.series.to; i++ {
		have, ok := stored[i]
		if !ok {
			have = [2]int64{j.start, j.start}
		}
		step := int64(min(bulkPoints/w.Fleet.Rate(i), w.Window.Seconds()) * 1e9)
		for at := have[1]; at < j.end && err == nil; at += step {
			err = w.add(ctx, i, at, min(at+step, j.end))
		}
		for at := have[0]; at > j.start && err == nil; at -= step {
			err = w.add(ctx, i, max(at-step, j.start), at)
		}
		if err != nil {
			return err
		}
	}
	return w.flush(ctx)
}

// stored returns the half-open range that each series has in the job's window, if it has any.
func (w *bulkWriter) stored(ctx context.Context, j job) (map[int][2]int64, error) {
	req := &client.ChartRequest{Method: client.M4, Points: 1}
	req.Start, req.End, req.Timeout = client.Nanos(j.window), client.Nanos(j.window+int64(w.Window)), chart.MaxTimeout
	for i := j.series.from; i < j.series.to; i++ {
		req.Series = append(req.Series, publicSeries(w.Fleet, i))
	}
	answer, err := w.Target.Chart(ctx, req)
	if err != nil {
		return nil, err
	}
	defer answer.Release()
	ranges := map[int][2]int64{}
	for _, line := range answer.Lines {
		if i, ok := seriesIndex(w.Fleet, line.Series); ok && len(line.T) > 0 {
			ranges[i] = [2]int64{line.T[0], line.T[len(line.T)-1] + 1}
		}
	}
	return ranges, nil
}

func (w *bulkWriter) add(ctx context.Context, series int, start, end int64) error {
	expected := int(w.Fleet.Rate(series) * time.Duration(end-start).Seconds())
	if len(w.t)+expected > bulkPoints*11/10 {
		if err := w.flush(ctx); err != nil {
			return err
		}
	}
	from := len(w.t)
	w.t, w.v = slices.Grow(w.t, expected), slices.Grow(w.v, expected)
	w.t, w.v = w.Fleet.Append(w.t, w.v, series, start, end)
	if len(w.t) > from {
		w.pending = append(w.pending, client.Points{Series: publicSeries(w.Fleet, series), T: w.t[from:], V: w.v[from:]})
	}
	return nil
}

func (w *bulkWriter) flush(ctx context.Context) error {
	if len(w.pending) == 0 {
		return nil
	}
	_, err := w.Target.WriteBulk(ctx, w.pending)
	w.sent.Add(int64(len(w.t)))
	w.t, w.v, w.pending = w.t[:0], w.v[:0], w.pending[:0]
	return err
}

// CatchUp stores everything from start until a moment ago, and returns that moment.
func (l *Loader) CatchUp(ctx context.Context, start int64) (end, points int64, err error) {
	const closeEnough = 3 * time.Second
	round := *l
	for last := time.Duration(1<<63 - 1); ; {
		began := time.Now()
		sent, err := round.Load(ctx, start, began.UnixNano())
		start, points, round.Progress = began.UnixNano(), points+sent, nil
		took := time.Since(began)
		if err != nil || took < closeEnough || took > last/2 {
			return start, points, err
		}
		last = took
	}
}
