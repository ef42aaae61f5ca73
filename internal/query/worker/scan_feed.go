package worker

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"sort"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/derive"
	"github.com/shardline/shardline/internal/sampling/sample"
	"github.com/shardline/shardline/internal/sampling/stitch"
	"github.com/shardline/shardline/internal/storage/home"
)

// pointStream is a derive.Stream that reads a task's sources. It is a stitch.Stream.
type pointStream struct {
	derive.Stream
	feeds   []*feed
	sources []derive.Source
	carried []derive.Carry
}

// open starts one of the task's two streams.
func (t *scanTask) open(which int) *pointStream { return t.openFeeds(which, len(t.Feeds)) }

func (t *scanTask) inputs() int { return len(t.call.programs[t.Program].Inputs) }

// openFeeds is open for the first so many feeds, among which are those of all inputs.
func (t *scanTask) openFeeds(which, count int) *pointStream {
	s := &t.streams[which]
	s.sources, s.carried = s.sources[:0], s.carried[:0]
	for i := range t.inputs() {
		s.sources, s.carried = append(s.sources, s.feed(t, i).withSpared()), append(s.carried, t.Feeds[i].Carry.Derive())
		if test := t.call.tests[t.Program][i]; test != nil {
			s.sources[i] = derive.Tested{Source: s.sources[i], Test: test, Pause: t.pause}
		}
	}
	for i := t.inputs(); i < count; i++ {
		ender := &t.Feeds[i]
		s.sources[ender.Ends] = &derive.Ended{Source: s.sources[ender.Ends], By: s.feed(t, i).withSpared(), AtSameTime: ender.AtSameTime}
	}
	s.Reset(t.call.programs[t.Program], t.First, t.Last, s.carried, s.sources)
	for i := range t.inputs() {
		s.Hide(i, s.feeds[i].spared)
	}
	return s
}

// pause is giveWay for a stream, whose failure is left in the task.
func (t *scanTask) pause() error {
	if t.err == nil {
		t.err = t.giveWay()
	}
	return t.err
}

func (s *pointStream) Next() ([]int64, []float64) {
	for s.Stream.Next() {
		if len(s.T) > 0 {
			break
		}
	}
	return s.T, s.V
}

// feed starts that of an input or an ender.
func (s *pointStream) feed(t *scanTask, input int) *feed {
	if input == len(s.feeds) {
		s.feeds = append(s.feeds, new(feed))
	}
	f := s.feeds[input]
	f.task, f.sources, f.at, f.end = t, t.Feeds[input].Sources, 0, 0
	f.spared = nil
	if spared := t.Feeds[input].Spared.Derive(); spared.Has {
		f.spared = &derive.Spared{Source: f, Points: []chart.Point{spared.Point}}
		for _, later := range t.Feeds[input].LaterSpared {
			f.spared.Points = append(f.spared.Points, later.Derive().Point)
		}
	}
	return f
}

func (f *feed) withSpared() derive.Source {
	if f.spared != nil {
		return f.spared
	}
	return f
}

// release lets go of the task, and of the memory of all but a few inputs.
func (s *pointStream) release() {
	const keptFeeds, keptLoose = 4, 8 << 10
	s.feeds = slices.Delete(s.feeds, min(len(s.feeds), keptFeeds), len(s.feeds))
	if clear(s.sources); len(s.sources) > keptFeeds {
		s.Stream = derive.Stream{}
	}
	for _, f := range s.feeds {
		f.part.Reset(nil, nil, nil, 0, 0)
		if f.task = nil; cap(f.looseT) > keptLoose {
			f.looseT, f.looseV = nil, nil
		}
	}
}

// feed is the derive.Source of one input. A failure ends it, and is left in its task.
type feed struct {
	task      *scanTask
	spared    *derive.Spared // nil unless the span has a spared value of its series
	sources   []uint32       // that it has not begun
	part      sample.Part    // of the source at hand
	at, end   int
	t, looseT []int64
	v, looseV []float64
}

func (f *feed) Next() ([]int64, []float64) {
	const pauseEvery = 16 * derive.BlockPoints
	if f.task.err != nil || f.at == f.end && !f.load() {
		return nil, nil
	}
	if f.at%pauseEvery == 0 {
		f.task.err = f.task.giveWay()
	}
	to := min(f.at+derive.BlockPoints, f.end)
	f.t, f.v = f.part.AppendPoints(f.t[:0], f.v[:0], f.at, to)
	if f.at, f.task.err = to, cmp.Or(f.task.err, f.part.Err()); f.task.err != nil {
		return nil, nil
	}
	return f.t, f.v
}

// load goes on to the next source that has points in the task's span, and reports whether there is one.
func (f *feed) load() bool {
	t := f.task
	for f.at, f.end = 0, 0; f.end == 0 && len(f.sources) > 0 && t.err == nil; f.sources = f.sources[1:] {
		source := &t.call.Sources[f.sources[0]]
		var runs []slice.Run
		var holes []manifest.Holes
		for _, file := range source.Runs {
			if runs = append(runs, t.runs[runAt{file, source.ID}]); len(source.Holes) > 0 {
				holes = append(holes, source.Holes.In(t.call.Files[file].ID))
			}
		}
		first, last := max(source.First, t.First), min(source.Last, t.Last)
		times, values := f.unsealed(source, first, last)
		f.part.ResetCut(runs, holes, times, values, first, last)
		f.end, t.err = f.part.Len(), cmp.Or(t.err, f.part.Err())
	}
	return f.end > 0 && t.err == nil
}

// unsealed returns at least those of a source in [first, last].
func (f *feed) unsealed(source *wire.ScanSource, first, last int64) ([]int64, []float64) {
	if source.AtHome {
		at := slices.IndexFunc(f.task.heads, func(v home.View) bool { return v.ID == source.ID })
		if at < 0 {
			f.task.err = fmt.Errorf("group %d has no series %d", f.task.call.Groups[source.Group].Group, source.ID)
			return nil, nil
		}
		return f.task.heads[at].T, f.task.heads[at].V
	}
	all := stitch.Points(source.Loose)
	from := sort.Search(all.Len(), func(i int) bool { return all.Time(i) >= first })
	to := sort.Search(all.Len(), func(i int) bool { return all.Time(i) > last })
	f.looseT, f.looseV = all[from*stitch.PointBytes:max(from, to)*stitch.PointBytes].AppendTo(f.looseT[:0], f.looseV[:0])
	return f.looseT, f.looseV
}

// readHeads fetches the unsealed points that have not travelled. They are all of one group.
func (t *scanTask) readHeads() error {
	at, ids := t.atHome()
	if t.heads = nil; len(ids) == 0 {
		return nil
	}
	sel := home.Selection{IDs: ids, First: t.First, Last: t.Last, Layout: at.Layout, KeepSealed: at.KeepSealed, Arena: &t.arena}
	t.core.turn.prepare(&sel)
	reading, err := t.worker.cfg.Home.ReadOnCore(t.onTab, at.Group, at.Index, &sel, t.core.without)
	if err == nil {
		t.heads = reading.Views
	}
	return err
}

// atHome returns the sorted IDs of the series whose heads the task needs, and their group.
func (t *scanTask) atHome() (at wire.GroupAt, ids []uint32) {
	for source := range t.call.sourcesOf(t.ScanTask) {
		if source.AtHome {
			at, ids = t.call.Groups[source.Group], append(ids, source.ID)
		}
	}
	slices.Sort(ids)
	return at, slices.Compact(ids)
}

func (call *scanCall) sourcesOf(t *wire.ScanTask) iter.Seq[*wire.ScanSource] {
	return func(yield func(*wire.ScanSource) bool) {
		for _, f := range t.Feeds {
			for _, source := range f.Sources {
				if !yield(&call.Sources[source]) {
					return
				}
			}
		}
	}
}
