package backup

import (
	"context"
	"errors"
	"io"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/backup/differ"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
)

var errTooMuch = errors.New("the spans have too many points to hold at once")

// gathered is the points that one side has in a batch of spans.
type gathered struct {
	spans  []differ.Span
	places map[series.Series]int
	points []differ.Points
	room   int64 // in bytes
}

func newGathered(spans []differ.Span, room int64) *gathered {
	g := &gathered{spans: spans, places: make(map[series.Series]int, len(spans)), points: make([]differ.Points, len(spans)), room: room}
	for i := range spans {
		g.places[spans[i].Name] = i
	}
	return g
}

// add copies those of a series' next points that lie in its span.
func (g *gathered) add(name series.Series, p differ.Points) error {
	at, wanted := g.places[name]
	if !wanted {
		return nil
	}
	i, _ := slices.BinarySearch(p.T, g.spans[at].First)
	j, _ := slices.BinarySearch(p.T, g.spans[at].Last+1)
	if g.room -= g.points[at].Append(p, i, j); g.room < 0 {
		return errTooMuch
	}
	return nil
}

// Expect implements chart.TextSink.
func (*gathered) Expect(_, _ bool) {}

// Emit implements chart.TextSink.
func (g *gathered) Emit(name series.Series, t []int64, all []string) error {
	return g.add(name, differ.Points{T: t, Text: all})
}

// readOwn reads a snapshot of this cluster, as an export does.
func (m *matcher) readOwn(ctx context.Context, of side, g *gathered) error {
	scope := chart.Scope{Start: math.MaxInt64, End: math.MinInt64, Timeout: chart.MaxTimeout, Client: "standby", Text: g}
	for i := range g.spans {
		span := &g.spans[i]
		scope.Exact, scope.Start, scope.End = append(scope.Exact, span.Name), min(scope.Start, span.First), max(scope.End, span.Last+1)
	}
	return m.Export(ctx, of.Cut, of.Generation, &scope, func(name series.Series, t []int64, v []float64) error {
		return g.add(name, differ.Points{T: t, V: v})
	})
}

// readStored reads the wanted backup.
func (m *matcher) readStored(ctx context.Context, g *gathered) error {
	for i := range g.spans {
		span := &g.spans[i]
		var (
			runs  []slice.Run
			holes []manifest.Holes
		)
		for _, f := range m.filesOf(span) {
			file, err := m.open(ctx, f)
			if err != nil {
				return err
			}
			run, err := file.Run(m.want[span.Name].ID)
			if err != nil {
				return err
			}
			runs, holes = append(runs, run), append(holes, m.want[span.Name].Hidden.In(f.Ref.ID))
		}
		if len(runs) == 0 {
			continue
		}
		err := m.decoder.each(runs, holes, max(span.First, m.want[span.Name].KeepFrom), span.Last, func(p differ.Points) error { return g.add(span.Name, p) })
		if err != nil {
			return err
		}
	}
	return nil
}

// filesOf returns the wanted side's files that have points of a span.
func (m *matcher) filesOf(span *differ.Span) (files []*archive.File) {
	if s := m.want[span.Name]; s != nil {
		for _, p := range s.Pieces {
			if p.First <= span.Last && p.Last >= span.First {
				files = append(files, p.File)
			}
		}
	}
	return slices.Compact(files)
}

// openFile is a file of the backup that this node has taken from the store.
type openFile struct {
	*slice.File
	release func()
}

func (m *matcher) open(ctx context.Context, f *archive.File) (*slice.File, error) {
	if held, has := m.files[f]; has {
		return held.File, nil
	}
	blob := archive.SliceBlob(m.clusterID, &f.Ref, f.Upload)
	data, release, err := m.Spool.take(m.Runtime.Rand(), blob.Size, func(to io.Writer) error { return m.download(ctx, &m.req.Ticket, blob, to) })
	if err != nil {
		return nil, err
	}
	m.files[f] = openFile{release: release}
	file, err := slice.Open(data)
	m.files[f] = openFile{file, release}
	return file, err
}

func (m *matcher) closeFiles(done func(*archive.File) bool) {
	for f, held := range m.files {
		if done(f) {
			held.release()
			delete(m.files, f)
		}
	}
}
