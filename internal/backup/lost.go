package backup

import (
	"context"
	"maps"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/state"
)

// listLost adds the records of lost spans, and notes whether points wait for their statistics.
func (d *describer) listLost(ctx context.Context) error {
	if !d.contents.lost {
		return nil
	}
	w, err := d.Home.Watcher(d.req.Group)
	if err != nil {
		return err
	}
	d.holdsExpiry = w.State.HoldsExpiry(d.req.Index, d.req.Taken)
	sel := allLost(d.req.Generation)
	sel.Local = d.copies.needed
	d.image.Lost, err = d.Home.Lost(ctx, d.req.Group, d.req.Index, sel) // which fails unless the index was readable till now
	return err
}

func allLost(generation uint64) state.LostSelection {
	return state.LostSelection{First: math.MinInt64, Last: math.MaxInt64, Generation: generation, Lenient: true}
}

func (s *Service) bestowLost(ctx context.Context, entry state.Bestow) error {
	const perTry = 16 << 10
	for entry.Lost = range slices.Chunk(entry.Lost, perTry) {
		if err := s.persistBriefly(ctx, func(ctx context.Context) error { return s.Leaders.Bestow(ctx, entry, nil) }); err != nil {
			return err
		}
	}
	return nil
}

// lossBook gathers records of lost spans, so that each series has one.
type lossBook struct {
	named    map[series.Series]retention.Lost
	unnamed  retention.Spans
	policies []retention.Policy
}

func newLossBook(all ...retention.Lost) *lossBook {
	book := &lossBook{named: map[series.Series]retention.Lost{}}
	book.add(all...)
	return book
}

// add enters even a record that is empty, with which a mirror takes a series' own away.
func (b *lossBook) add(all ...retention.Lost) {
	for _, lost := range all {
		if lost.Unnamed() {
			if b.unnamed = b.unnamed.Union(lost.Spans); len(lost.Rules) > 0 {
				b.policies = append(b.policies, retention.NewPolicy(lost.Rules, nil))
			}
			continue
		}
		known := b.named[lost.Series]
		b.named[lost.Series] = retention.Lost{
			Series: lost.Series, Spans: known.Spans.Union(lost.Spans), Undeleted: known.Undeleted.Union(lost.Undeleted),
			Sent: known.Sent.Union(lost.Sent), Erased: known.Erased.Union(lost.Erased),
			Value: known.Value,
		}.WithValue(lost.Value)
	}
}

func (b *lossBook) addSpan(name series.Series, span retention.Span) {
	if span.First <= span.Last {
		b.add(retention.Lost{Series: name, Spans: retention.Spans{span}})
	}
}

// unnamedOf returns what a series may have lost of which the book's cluster knew nothing.
func (b *lossBook) unnamedOf(name series.Series) retention.Spans {
	spans := b.unnamed
	for _, p := range b.policies {
		spans = spans.Union(retention.Before(p.OpenFrom(p.Place(name, 0))))
	}
	return spans
}

func (b *lossBook) listNamed() (all []retention.Lost) {
	for _, name := range slices.SortedFunc(maps.Keys(b.named), series.Compare) {
		all = append(all, b.named[name])
	}
	return all
}

// listUnnamed gives each record all the spans, so that it may be mirrored.
func (b *lossBook) listUnnamed() []retention.Lost {
	all := []retention.Lost{{Spans: b.unnamed}}
	for _, p := range b.policies {
		all = append(all, retention.Lost{Spans: b.unnamed, Rules: p.Rules()})
	}
	return all
}

// lostToMirror returns the record that each series of a share is to have, given the images of both sides.
func (m *matcher) lostToMirror(had, wanted []*archive.Image) (named, unnamed []retention.Lost) {
	book := newLossBook()
	for _, one := range m.spared { // the groups may have recorded their own expiry of these
		book.add(retention.Lost{Series: one.Series})
	}
	for _, image := range had {
		for _, lost := range image.Lost {
			book.add(retention.Lost{Series: lost.Series})
		}
	}
	for _, image := range wanted {
		if book.add(image.Lost...); m.req.Want.Edition.Expires() {
			book.add(dueIn(image, m.req.Share.earliest(m.req.Want.Edition))...)
		}
	}
	return slices.DeleteFunc(book.listNamed(), func(l retention.Lost) bool { return !m.req.Share.has(l.Series) }), book.listUnnamed()
}

// dueIn returns records of the points of an image that lie before each series' earliest time, and so never reach a standby.
func dueIn(image *archive.Image, earliest func(series.Series) int64) (all []retention.Lost) {
	lasts := map[series.Series]int64{}
	for _, one := range image.Due {
		lasts[one.Series] = one.Value.T
	}
	for name, extent := range image.Extents(archive.EveryFile) {
		lost := retention.Lost{Series: name}
		if last, isKnown := lasts[name]; isKnown && extent.First <= last {
			all = append(all, lost.With(retention.Spans{{First: extent.First, Last: last}}))
		} else if lost.Spans = (retention.Spans{extent}).Without(earliest(name), math.MaxInt64); len(image.Due) == 0 && !lost.Empty() {
			all = append(all, lost) // the backup may be from before there were spared values
		}
	}
	return all
}

// mirrorLost follows the spared values. Each share adds to the unnamed records, which only grow.
func (m *matcher) mirrorLost(ctx context.Context) error {
	if !m.Control.Topology().Has(cluster.Version8) {
		return nil
	}
	if err := m.bestowLost(ctx, state.Bestow{By: m.req.By, Lost: m.lost, Mirror: true}); err != nil {
		return err
	}
	return m.bestowLost(ctx, state.Bestow{By: m.req.By, Lost: slices.DeleteFunc(m.unnamed, retention.Lost.Empty)})
}
