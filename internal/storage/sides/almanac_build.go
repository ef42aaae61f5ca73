package sides

import (
	"context"
	"io"
	"maps"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/admission/pace"
	"github.com/shardline/shardline/internal/format/side"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/sampling/levels"
	"github.com/shardline/shardline/internal/storage/paged"
)

// almanacWriter is an almanac in the making.
type almanacWriter struct {
	*Store
	season  *season
	old     *file // the one that it replaces, or nil
	files   []*slice.File
	sources []side.Source
	step    func() error
	builder levels.Builder
	feeder  feeder
	scanner side.Scanner
	pile    pile
}

// joinedRun is the runs of one series.
type joinedRun struct {
	Join
	parts  []slice.Run
	copied bool // from the old almanac
}

// writeAlmanac reads the points only of the series whose runs have changed since old was written.
func (s *Store) writeAlmanac(ctx context.Context, out io.Writer, of *season, old *file) error {
	a := almanacWriter{Store: s, season: of, old: old, step: s.cfg.Background.Stepper(ctx, pace.Summary)}
	a.builder.Rule, a.builder.Window = s.cfg.Rule, s.cfg.Topology().SliceNanos
	return s.cfg.Slices.Read(ctx, of.refs(), func(files []*slice.File) error {
		a.files = files
		named := map[side.Source]bool{}
		err := a.eachChapter(func(_ uint32, runs []joinedRun) error {
			for i := range runs {
				if a.takes(&runs[i]) {
					named[a.sourceOf(&runs[i])] = true
				}
			}
			return a.step()
		})
		if err != nil {
			return err
		}
		a.sources = slices.SortedFunc(maps.Keys(named), side.CompareSources)
		w := side.NewWriter(out, a.sources, s.salts())
		if err := a.eachChapter(func(chapter uint32, runs []joinedRun) error { return a.writeChapter(ctx, w, chapter, runs) }); err != nil {
			return err
		}
		_, err = w.Close()
		return err
	})
}

// takes leaves dense series out of a season that still grows. They are dear to read again, and have levels meanwhile.
func (a *almanacWriter) takes(run *joinedRun) bool {
	return len(run.parts) > 0 && (a.season.over || !run.dense(a.cfg.Rule))
}

func (a *almanacWriter) sourceOf(run *joinedRun) side.Source {
	return side.Source{Job: joinedJob, Checksum: run.Name(a.cfg.Rule)}
}

// eachChapter goes through all the slices' directories side by side.
func (a *almanacWriter) eachChapter(visit func(chapter uint32, runs []joinedRun) error) error {
	const none = math.MaxUint32
	var runs [chapterSeries]joinedRun
	at := make([]int, len(a.files))
	due := make([]uint32, len(a.files)) // no earlier chapter has a run that is left
	for chapter := uint32(0); chapter != none; chapter = slices.Min(due) {
		for i := range runs {
			runs[i] = joinedRun{parts: runs[i].parts[:0]}
		}
		for i, f := range a.files {
			for due[i] == chapter {
				if at[i] == f.Len() {
					due[i] = none
					break
				}
				run, err := f.RunAt(at[i])
				if err != nil {
					return err
				}
				if due[i] = run.ID() / chapterSeries; due[i] != chapter {
					break
				}
				at[i]++
				if into := &runs[run.ID()%chapterSeries]; !run.IsText() && levels.InReach(run.Span()) {
					into.Add(a.season.slices[i], int64(run.Len()))
					into.parts = append(into.parts, run)
				}
			}
		}
		if err := visit(chapter, runs[:]); err != nil {
			return err
		}
	}
	return nil
}

func (a *almanacWriter) writeChapter(ctx context.Context, w *side.Writer, chapter uint32, runs []joinedRun) error {
	if err := a.copyUnchanged(ctx, chapter, runs); err != nil {
		return err
	}
	for i := range runs { // neighbours share their requests to the store
		if run := &runs[i]; !run.copied && !run.dense(a.cfg.Rule) {
			for k := range run.parts {
				run.parts[k].ReadWholeAhead(1)
			}
		}
	}
	for i := range runs {
		if run := &runs[i]; a.takes(run) && !run.copied {
			if err := a.build(run); err != nil {
				return err
			}
		}
	}
	slices.SortFunc(a.pile.pages, func(a, b page) int { return side.CompareKeys(a.Key, b.Key) })
	a.pile.moveTo(w)
	return a.step()
}

func (a *almanacWriter) add(key side.Key, of *joinedRun, data []byte) {
	source, _ := slices.BinarySearchFunc(a.sources, a.sourceOf(of), side.CompareSources)
	a.pile.add(key, source, data)
}

func (a *almanacWriter) copyUnchanged(ctx context.Context, chapter uint32, runs []joinedRun) error {
	if a.old == nil {
		return nil
	}
	session := a.cfg.Pager.Begin(ctx, paged.Chore{Born: a.cfg.Runtime.Now()})
	defer session.End()
	first, last := side.Key{Series: chapter, Page: math.MinInt64}, side.Key{Series: chapter, Page: math.MaxInt64}
	return a.scan(session, &a.scanner, a.old, first, last, func(key side.Key, source side.Source, data []byte) {
		series, _ := fromAlmanacKey(key)
		if run := &runs[series%chapterSeries]; a.takes(run) && source == a.sourceOf(run) {
			run.copied = true
			a.add(key, run, data)
		}
	})
}

// build adds the pages of a joined run, or none if two of its runs have the same time. That follows a delete.
func (a *almanacWriter) build(run *joinedRun) error {
	first, last := run.parts[0].Span()
	for i := range run.parts {
		from, to := run.parts[i].Span()
		first, last = min(first, from), max(last, to)
	}
	before := len(a.pile.pages)
	a.builder.StartJoined(run.points, first, last, func(l levels.Level, page int64, data []byte) {
		a.add(almanacKey(l, run.parts[0].ID(), page), run, data)
	})
	distinct, err := a.feeder.feed(&a.builder, run.parts, a.step)
	if !distinct {
		a.pile.pages = a.pile.pages[:before]
	}
	return err
}
