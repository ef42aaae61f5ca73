package backup

import (
	"context"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/registry"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/state"
)

// Rules erase a result whose points are gone, unless its source has a lost span there. So a restore tells what is lost before it
// writes anything. A whole restore may be given up at any moment, so it counts all its points as lost until they have come.

// lossTeller brings a backup's lost spans.
type lossTeller struct {
	*action
	backup *archive.Backup
	by     state.Writer

	mu locks.Mutex[lossTeller] // guards what the visits of images gather
}

// teller returns nil if the cluster keeps no such record, or is a standby, whose first round brings it.
func (a *action) teller(b *archive.Backup, by state.Writer) *lossTeller {
	if a.seeding || !a.Control.Topology().Has(cluster.Version8) {
		return nil
	}
	return &lossTeller{action: a, backup: b, by: by}
}

// eachImage visits several at a time, with their Lost complete. It gives nil for one that is damaged, which its step names.
func (t *lossTeller) eachImage(ctx context.Context, visit func(cluster.GroupID, *archive.Image) error) error {
	return sched.Each(t.Runtime, len(t.backup.Groups), stepWidth, func(i int) error {
		g := cluster.GroupID(i)
		image, err := archive.ReadImage(ctx, t.store, t.backup.Image(g), t.backup.Shape(g))
		if err == nil {
			image.Lost = t.backup.LostIn(g, image)
		} else if !archive.IsDamage(err) {
			return err
		}
		return visit(g, image)
	})
}

// beforeAll counts as lost all that a whole restore is to bring. A damaged image may have had any series.
func (t *lossTeller) beforeAll(ctx context.Context) error {
	return t.eachImage(ctx, func(_ cluster.GroupID, image *archive.Image) error {
		if image == nil {
			return t.bestowLost(ctx, state.Bestow{By: t.by, Lost: []retention.Lost{t.anyLoss()}})
		}
		book := newLossBook(image.Lost...)
		for name, extent := range image.Extents(archive.EveryFile) {
			book.addSpan(name, extent)
		}
		return t.bestowLost(ctx, state.Bestow{By: t.by, Lost: append(book.listNamed(), book.listUnnamed()...)})
	})
}

func (t *lossTeller) anyLoss() retention.Lost {
	return retention.Lost{Spans: retention.Before(t.backup.Taken.UnixNano())}
}

// afterAll leaves as lost what the backup says, and the points of the files that have not come whole.
func (t *lossTeller) afterAll(ctx context.Context) error {
	unnamed := newLossBook()
	err := t.eachImage(ctx, func(g cluster.GroupID, image *archive.Image) error {
		if image == nil || t.unlisted[g] {
			defer t.lock()()
			unnamed.add(t.anyLoss())
			return nil
		}
		book := newLossBook(image.Lost...)
		for _, s := range image.Series {
			book.add(retention.Lost{Series: s.Name})
		}
		image.EachRun(func(f *archive.File, name series.Series, span retention.Span) {
			if t.lacking[f.Ref.ID] {
				book.addSpan(name, span)
			}
		})
		unlock := t.lock()
		unnamed.add(retention.Lost{Spans: book.unnamed})
		unlock()
		return t.bestowLost(ctx, state.Bestow{By: t.by, Lost: book.listNamed(), Mirror: true})
	})
	if err == nil {
		err = t.bestowLost(ctx, state.Bestow{By: t.by, Lost: unnamed.listUnnamed(), Mirror: true})
	}
	if err != nil {
		return err
	}
	return t.tellUnrecorded(ctx)
}

func (t *lossTeller) lock() (unlock func()) {
	t.mu.Lock()
	return t.mu.Unlock
}

// readLineage returns that of the backup's rules, and of the cluster's.
func (t *lossTeller) readLineage(ctx context.Context) (*rule.Lineage, error) {
	var lineage *rule.Lineage
	err := t.persistBriefly(ctx, func(ctx context.Context) (err error) {
		lineage, err = t.Leaders.ReadLineage(ctx)
		return err
	})
	if err != nil || t.backup.Version < cluster.Version7 {
		return lineage, err
	}
	image, err := archive.ReadImage(ctx, t.store, t.backup.Image(registry.Group), t.backup.Shape(registry.Group))
	if archive.IsDamage(err) {
		return lineage, nil
	} else if err == nil && image.HasRules() {
		lineage.Add(image.Registry[registry.Rules])
	}
	return lineage, err
}

// sources has one span for each source of some results, in which those lie. Its keys are those of rule.Lineage.Sources.
type sources map[series.Series]retention.Span

// keysOf returns the keys that stand for a series.
func (s sources) keysOf(name series.Series) (keys []series.Series) {
	for _, key := range []series.Series{name.Numbers(), {Device: name.Device}} {
		if _, has := s[key]; has {
			keys = append(keys, key)
		}
	}
	return keys
}

// findSources returns those of the backup's results that pass a test.
func (t *lossTeller) findSources(ctx context.Context, wants func(series.Series) bool) (sources, error) {
	lineage, err := t.readLineage(ctx)
	if err != nil || lineage.Empty() {
		return nil, err
	}
	found := sources{}
	return found, t.eachImage(ctx, func(_ cluster.GroupID, image *archive.Image) error {
		if image == nil {
			return nil
		}
		extents := image.Extents(archive.EveryFile)
		defer t.lock()()
		for name, extent := range extents {
			for _, source := range lineage.Sources(name) {
				if known, has := found[source]; has && wants(name) {
					found[source] = retention.Span{First: min(known.First, extent.First), Last: max(known.Last, extent.Last)}
				} else if wants(name) {
					found[source] = extent
				}
			}
		}
		return nil
	})
}

// tellSources brings what some sources have lost. A backup without the record may have lost a source's points wherever it has
// results before the first that is left.
func (t *lossTeller) tellSources(ctx context.Context, of sources) error {
	if len(of) == 0 {
		return nil
	}
	book, present := newLossBook(), map[series.Series]bool{}
	err := t.eachImage(ctx, func(g cluster.GroupID, image *archive.Image) error {
		if image == nil {
			return nil
		}
		extents := image.Extents(archive.EveryFile)
		defer t.lock()()
		for _, lost := range image.Lost {
			keys := of.keysOf(lost.Series)
			if lost.Unnamed() || len(keys) > 0 {
				book.add(retention.Lost{Series: lost.Series, Spans: lost.Spans, Rules: lost.Rules})
			}
			for _, key := range keys {
				if present[key] = true; !t.backup.Groups[g].RecordsLost && extents[lost.Series] == (retention.Span{}) {
					book.addSpan(lost.Series, of[key])
				}
			}
		}
		for name, extent := range extents {
			for _, key := range of.keysOf(name) {
				if present[key] = true; !t.backup.Groups[g].RecordsLost && extent.First > math.MinInt64 {
					book.addSpan(name, retention.Span{First: of[key].First, Last: min(of[key].Last, extent.First-1)})
				}
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	var unnamed retention.Lost
	for source, results := range of {
		spans := book.unnamedOf(source)
		if !t.backup.RecordsLost() {
			spans = spans.Union(retention.Spans{results})
		}
		switch {
		case present[source]:
		case source.Name == "": // the fields of that device are unknown
			unnamed.Spans = unnamed.Spans.Union(spans.Within(results.First, results.Last))
		default:
			book.add(retention.Lost{Series: source, Spans: spans})
		}
	}
	return t.bestowLost(ctx, state.Bestow{By: t.by, Lost: slices.DeleteFunc(append(book.listNamed(), unnamed), retention.Lost.Empty)})
}

// tellUnrecorded is for the results of a whole backup that has no record.
func (t *lossTeller) tellUnrecorded(ctx context.Context) error {
	if t.backup.RecordsLost() || t.backup.Version < cluster.Version7 {
		return nil
	}
	all, err := t.findSources(ctx, func(series.Series) bool { return true })
	if err != nil {
		return err
	}
	return t.tellSources(ctx, all)
}

// beforeSome tells what the selected series have lost, and what the sources of the selected results have.
func (t *lossTeller) beforeSome(ctx context.Context, req *stepRequest) error {
	selectors, err := parseSelectors(req.Selectors)
	if err != nil {
		return err
	}
	p := &plan{selectors: selectors}
	of, err := t.findSources(ctx, p.wants)
	if err == nil {
		err = t.tellSources(ctx, of)
	}
	if err != nil {
		return err
	}
	old, err := t.newTooOld(ctx, req, func(name series.Series) bool { return p.wants(name) || len(of.keysOf(name)) > 0 })
	if err != nil {
		return err
	}
	return t.eachImage(ctx, func(_ cluster.GroupID, image *archive.Image) error {
		if image == nil {
			return nil
		}
		book, err := old.find(ctx, image)
		if err != nil {
			return err
		}
		for _, lost := range image.Lost {
			if lost = lost.Within(req.First, req.Last); !lost.Unnamed() && !lost.Empty() && p.wants(lost.Series) {
				book.add(lost)
			}
		}
		return t.bestowLost(ctx, state.Bestow{By: t.by, Lost: book.listNamed()})
	})
}
