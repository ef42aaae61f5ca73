package backup

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/backup/differ"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/holder"
)

const (
	// writePoints is large enough that the parts of a write go straight into files.
	writePoints = 1 << 20
	apartLimit  = 3 * time.Second
	apartWidth  = 8
)

// rewrite writes a file's points as a client would, so that it overwrites nothing and suits any cluster.
func (st *step) rewrite(ctx context.Context, _ int, f *archive.File) error {
	if err := st.rewriting.Acquire(ctx, st.Runtime); err != nil {
		return err
	}
	defer st.rewriting.Release()
	w := &rewriter{step: st, source: f}
	return st.Spool.hold(st.Runtime.Rand(), f.Ref.Size,
		func(to io.Writer) error { return st.download(ctx, &st.req.Ticket, st.blobOf(f), to) },
		func(data []byte) error { return w.addFile(ctx, data) })
}

func (w *rewriter) addFile(ctx context.Context, data []byte) (err error) {
	w.file, err = slice.Open(data)
	if err != nil {
		return w.unreadable(err)
	}
	if err := w.addAll(ctx); err != nil {
		return err
	}
	w.markers = true
	return w.addAll(ctx)
}

// addAll writes the file's points, or its stale markers.
func (w *rewriter) addAll(ctx context.Context) error {
	for i := range w.source.Runs {
		for _, one := range w.plan.image.SeriesOf(&w.source.Runs[i]) {
			if series.IsStale(one.Name.Name) != w.markers {
				continue
			}
			if err := w.add(ctx, &one); err != nil {
				return err
			}
		}
	}
	return w.flush(ctx)
}

type rewriter struct {
	*step
	source  *archive.File
	file    *slice.File
	decoder decoder
	builder batch.Builder
	pending []archive.Series // that have points in builder
	apart   bool             // it writes one series, and tries that once
	markers bool             // it writes stale markers, which count only if they find no room
}

func (w *rewriter) unreadable(err error) error {
	return &archive.Damage{Key: w.blobOf(w.source).Key, What: "cannot be read: " + err.Error()}
}

func (w *rewriter) add(ctx context.Context, one *archive.Series) error {
	first := max(w.req.First, one.KeepFrom)
	if first > w.req.Last || !w.plan.wants(one.Name) {
		return nil
	}
	run, err := w.file.Run(one.ID)
	if err != nil {
		return w.unreadable(err)
	}
	err = w.decoder.each([]slice.Run{run}, []manifest.Holes{one.Hidden.In(w.source.Ref.ID)}, first, w.req.Last, func(p differ.Points) error {
		w.notePending(one)
		addPoints(&w.builder, one, p)
		if w.builder.Points() < writePoints && (p.Text == nil || w.builder.Bytes() < writePoints*batch.BytesPerPoint) {
			return nil
		}
		return w.flush(ctx)
	})
	if w.decoder.damage != nil {
		return w.unreadable(err)
	}
	return err
}

func (w *rewriter) notePending(one *archive.Series) {
	if n := len(w.pending); n == 0 || w.pending[n-1].ID != one.ID {
		w.pending = append(w.pending, *one)
	}
}

func (w *rewriter) flush(ctx context.Context) error {
	if w.builder.Points() == 0 {
		return nil
	}
	began, points := w.Runtime.Now(), backups.Points{Restored: int64(w.builder.Points())}
	parts := w.builder.SplitBy(w.Control.WriteHomes())
	pending := w.pending
	w.builder.Reset()
	w.pending = nil
	var outcomes []batch.Outcome
	write := func() (err error) {
		began = w.Runtime.Now()
		outcomes, err = w.Write(ctx, w.req.By, parts)
		return err
	}
	var err error
	if w.apart {
		err = write()
	} else if err = w.persist(ctx, write); err != nil && ctx.Err() == nil && strings.Contains(err.Error(), holder.NoReadableCopy) {
		w.addApart(ctx, pending)
		w.noteUnchecked(err)
		return ctx.Err()
	}
	if err != nil {
		return err
	}
	for _, o := range outcomes {
		points.Add(backups.Points{
			Present: int64(o.Replays), Different: int64(len(o.Conflicts)), TooOld: int64(len(o.TooOld)), NoRoom: int64(len(o.NoRoom)),
		})
	}
	points.Restored -= points.Present + points.Different + points.TooOld + points.NoRoom
	if w.markers {
		points = backups.Points{NoRoom: points.NoRoom}
	}
	w.mu.Lock()
	if w.reply.Points.Add(points); points.NoRoom+points.TooOld > 0 && !slices.Contains(w.reply.Lacking, w.source.Ref.ID) {
		w.reply.Lacking = append(w.reply.Lacking, w.source.Ref.ID)
	}
	w.mu.Unlock()
	return w.yield(ctx, &w.req.Ticket, 0, w.Runtime.Now()-began)
}

// addApart writes each series by itself, for a limited time, so that those which meet a lost slice hold up no other.
func (w *rewriter) addApart(ctx context.Context, all []archive.Series) {
	ctx, cancel := w.Runtime.WithTimeout(ctx, briefly)
	defer cancel()
	_ = sched.Each(w.Runtime, len(all), apartWidth, func(i int) error {
		ctx, cancel := w.Runtime.WithTimeout(ctx, apartLimit)
		defer cancel()
		one := &rewriter{step: w.step, source: w.source, file: w.file, apart: true, markers: w.markers}
		if ctx.Err() == nil && one.add(ctx, &all[i]) == nil {
			_ = one.flush(ctx) // the file is reported in any case
		}
		return nil
	})
}

// noteUnchecked lets the restore go on past points whose times lie in a slice that the cluster has lost.
func (w *rewriter) noteUnchecked(err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.reply.Lacking = append(w.reply.Lacking, w.source.Ref.ID)
	w.reply.Problems = append(w.reply.Problems,
		fmt.Sprintf("some points were not restored, as the cluster cannot read what it has at their times (%v). "+
			"A narrower --match or range may bring back more of %s", err, w.plan.image.Describe(w.source)))
}
