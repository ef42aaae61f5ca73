package backup

import (
	"context"
	"io"
	"slices"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/backup/differ"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/series"
)

// tooOld finds the points of a backup that retention would refuse. A group records those as it refuses them, but by then a rule
// may have erased their restored results.
type tooOld struct {
	*lossTeller
	first, last int64
	counts      func(series.Series) bool
	policy      retention.Policy
	clock       int64 // that the cut-offs count back from, or zero if there is nothing to find
}

func (t *lossTeller) newTooOld(ctx context.Context, req *stepRequest, counts func(series.Series) bool) (*tooOld, error) {
	topology := t.Control.Topology()
	old := &tooOld{lossTeller: t, first: req.First, last: req.Last, counts: counts, policy: retention.NewPolicy(retention.Spell(topology), nil)}
	if len(topology.Retention) == 0 || !topology.HasRules {
		return old, nil
	}
	return old, t.persistBriefly(ctx, func(ctx context.Context) (err error) {
		old.clock, err = t.Leaders.ExpiryTime(ctx)
		return err
	})
}

// oldPart is the start of a run that reaches past its series' cut-off.
type oldPart struct {
	of *archive.Series
	retention.Span
}

// find leaves out the series whose expiry is held back, as those still take their old points.
func (o *tooOld) find(ctx context.Context, image *archive.Image) (*lossBook, error) {
	book := newLossBook()
	if o.clock == 0 {
		return book, nil
	}
	olds, parts := map[series.Series]oldPart{}, map[*archive.File][]oldPart{}
	for i, s := range image.Series {
		if cutoff := retention.CountBack(o.clock, o.policy.Keep(s.Name)); cutoff > o.first && o.counts(s.Name) {
			olds[s.Name] = oldPart{&image.Series[i], retention.Span{First: o.first, Last: min(o.last, cutoff-1)}}
		}
	}
	image.EachRun(func(f *archive.File, name series.Series, run retention.Span) {
		switch old, counts := olds[name]; {
		case !counts || run.First > old.Last:
		case run.Last <= old.Last:
			book.addSpan(name, retention.Span{First: max(run.First, old.First), Last: run.Last})
		default:
			old.First = max(run.First, old.First)
			parts[f] = append(parts[f], old)
		}
	})
	for i := range image.Files {
		if err := o.readParts(ctx, &image.Files[i], parts[&image.Files[i]], book); err != nil {
			return nil, err
		}
	}
	return book, o.persistBriefly(ctx, func(ctx context.Context) error {
		waiting, err := o.Leaders.FindWaiting(ctx, book.listNamed(), o.clock)
		for _, name := range waiting {
			delete(book.named, name)
		}
		return err
	})
}

// readParts enters the points of some parts of a file, or their bounds if that is damaged.
func (o *tooOld) readParts(ctx context.Context, f *archive.File, parts []oldPart, book *lossBook) error {
	if len(parts) == 0 {
		return nil
	}
	blob, isRead := archive.SliceBlob(o.ticket.ClusterID, &f.Ref, f.Upload), false
	err := o.persist(ctx, func() error {
		if err := o.rewriting.Acquire(ctx, o.Runtime); err != nil {
			return err
		}
		defer o.rewriting.Release()
		err := o.Spool.hold(o.Runtime.Rand(), f.Ref.Size, func(to io.Writer) error { return o.download(ctx, &o.ticket, blob, to) }, func(data []byte) error {
			file, err := slice.Open(data)
			isRead = err == nil && !slices.ContainsFunc(parts, func(part oldPart) bool { return part.read(file, book) != nil })
			return nil
		})
		if archive.IsDamage(err) {
			return nil
		}
		return err
	})
	for i := 0; i < len(parts) && !isRead; i++ {
		book.addSpan(parts[i].of.Name, parts[i].Span)
	}
	return err
}

func (part oldPart) read(file *slice.File, book *lossBook) error {
	run, err := file.Run(part.of.ID)
	if err != nil {
		return err
	}
	return new(decoder).each([]slice.Run{run}, []manifest.Holes{nil}, part.First, part.Last, func(p differ.Points) error {
		book.add(retention.Lost{Series: part.of.Name, Spans: retention.SpansOf(p.T)})
		return nil
	})
}
