// Package differ finds where two states of a cluster's points differ: first the spans in which their files do, and then
// the points within such a span. It does no I/O.
package differ

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

// Outline says which files have the points of each series.
type Outline map[series.Series]*Series

// Series is one that may have points.
type Series struct {
	*archive.Series
	Pieces []Piece
}

// Piece is the points that a file has of one series in [First, Last]. Count is no less than their number.
type Piece struct {
	File               *archive.File
	First, Last, Count int64
}

// Add enters the series of an image. from gives the earliest time that counts for each, and math.MaxInt64 leaves it out.
func (o Outline) Add(image *archive.Image, from func(series.Series) int64) {
	firsts := make(map[uint32]int64, len(image.Series))
	for i := range image.Series {
		s := &image.Series[i]
		firsts[s.ID] = max(s.KeepFrom, from(s.Name))
	}
	for i := range image.Files {
		f := &image.Files[i]
		for _, run := range f.Runs {
			sharing := image.SeriesOf(&run)
			for k := range sharing {
				s := &sharing[k]
				if begin := max(run.First, firsts[s.ID]); begin <= run.Last {
					for first, last := range s.Hidden.In(f.Ref.ID).Around(begin, run.Last) {
						o.add(s, Piece{f, first, last, int64(run.Count)})
					}
				}
			}
		}
	}
}

func (o Outline) add(s *archive.Series, p Piece) {
	known := o[s.Name]
	if known == nil {
		known = &Series{Series: s}
		o[s.Name] = known
	}
	known.Pieces = append(known.Pieces, p)
}

// Span is times of one series at which two outlines may have different points.
type Span struct {
	Name        series.Series
	First, Last int64
	Count       int64 // about the points that both have there together
	Anew        bool  // all of the series must be erased first, and its spans have all its points

	window int64
	nth    int // in its window, from the last
	id     uint32
}

// Spans returns spans outside which both outlines have the same points. Those that need the same files are neighbours.
func Spans(have, want Outline, sliceNanos int64) (spans []Span) {
	names := slices.AppendSeq(slices.Collect(maps.Keys(have)), maps.Keys(want))
	slices.SortFunc(names, series.Compare)
	for _, name := range slices.Compact(names) {
		spans = appendSpans(spans, have[name], want[name], sliceNanos)
	}
	slices.SortStableFunc(spans, func(a, b Span) int {
		return cmp.Or(cmp.Compare(a.window, b.window), cmp.Compare(b.nth, a.nth), cmp.Compare(a.id, b.id))
	})
	return spans
}

// contents is the same for two runs only if they have the same points.
type contents struct {
	checksum uint64
	size     int64
	id       uint32
	kind     uint8
}

// edge is the first time of a piece, or the first after it.
type edge struct {
	at    int64
	of    contents
	step  int
	count int64
}

func (s *Series) appendEdges(edges []edge) []edge {
	if s == nil {
		return edges
	}
	for _, p := range s.Pieces {
		of := contents{p.File.Ref.Checksum, p.File.Ref.Size, s.ID, s.Type}
		edges = append(edges, edge{p.First, of, 1, p.Count}, edge{p.Last + 1, of, -1, 0})
	}
	return edges
}

// needsErasing reports whether a series is to go, or to change its type. That takes a group which knows for sure that it has no points.
func needsErasing(have, want *Series) bool {
	if have == nil {
		return series.Type(want.Type) != series.Float
	}
	return want == nil || have.Type != want.Type
}

// appendSpans finds the times at which a run counts on one side only. It joins those of a window that have no other points between them.
func appendSpans(spans []Span, have, want *Series, sliceNanos int64) []Span {
	edges := want.appendEdges(have.appendEdges(nil))
	slices.SortFunc(edges, func(a, b edge) int { return cmp.Compare(a.at, b.at) })
	var (
		either   = cmp.Or(want, have)
		anew     = needsErasing(have, want)
		from     = len(spans)
		oneSided = map[contents]bool{}
		pieces   int
		count    int64
		joins    bool
	)
	for i, e := range edges[:max(0, len(edges)-1)] {
		if pieces, count = pieces+e.step, count+e.count; oneSided[e.of] {
			delete(oneSided, e.of)
		} else {
			oneSided[e.of] = true
		}
		until, window := edges[i+1].at, cluster.WindowOf(e.at, sliceNanos)
		switch {
		case until == e.at:
			continue
		case len(oneSided) == 0:
			joins = joins && pieces == 0
		case joins && spans[len(spans)-1].window == window:
			last := &spans[len(spans)-1]
			last.Last, last.Count = until-1, last.Count+count
		default:
			spans, joins = append(spans, Span{Name: either.Name, First: e.at, Last: until - 1, Count: count, Anew: anew, window: window, id: either.ID}), true
		}
		count = 0
	}
	for i := len(spans) - 2; i >= from; i-- {
		if spans[i].window == spans[i+1].window {
			spans[i].nth = spans[i+1].nth + 1
		}
	}
	return spans
}

// Batches divides spans into neighbours that can be read together: each series once, with about so many points, and
// with times so alike that little else lies between the first and the last.
func Batches(spans []Span, points int64) (batches [][]Span) {
	const mostSeries, slackNanos = 4096, 600e9
	for len(spans) > 0 {
		head := spans[0]
		first, last, count, shortest := head.First, head.Last, head.Count, length(head.First, head.Last)
		names, n := map[series.Series]bool{head.Name: true}, 1
		for ; n < min(len(spans), mostSeries); n++ {
			s := spans[n]
			first, last, count, shortest = min(first, s.First), max(last, s.Last), count+s.Count, min(shortest, length(s.First, s.Last))
			if names[s.Name] || count > points || length(first, last) > 2*shortest+slackNanos {
				break
			}
			names[s.Name] = true
		}
		batches, spans = append(batches, spans[:n]), spans[n:]
	}
	return batches
}

func length(first, last int64) float64 { return float64(uint64(last - first)) }

// Halve divides a batch that has too many points: by its series, or else by time.
func Halve(batch []Span) (a, b []Span) {
	if len(batch) > 1 {
		return batch[:len(batch)/2], batch[len(batch)/2:]
	}
	early, late := batch[0], batch[0]
	early.Last = early.First + int64(uint64(early.Last-early.First)/2)
	late.First = early.Last + 1
	return []Span{early}, []Span{late}
}
