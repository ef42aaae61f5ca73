package load

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/check/history"
)

// board makes up the points and questions for a few devices.
type board struct {
	naming
	id   int
	base int64 // the time of the first point
	tick int64 // between live points

	mu           sync.Mutex
	ticks        int64
	used         map[int64]bool   // the times that any batch has
	made         []*history.Batch // those that others may conflict with
	acknowledged []*history.Batch // those that others may repeat
}

func newBoard(run string, id int, tick time.Duration) *board {
	b := &board{naming: namingOf(run, id), id: id, tick: int64(tick), ticks: 1, used: map[int64]bool{}}
	b.base = time.Now().Add(-rand.N(48 * time.Hour)).UnixNano()
	if id%4 == 2 {
		b.base = -100 * b.tick // across the epoch
	}
	return b
}

// times returns n times that no batch has: the next live ones, or late ones among the earlier.
func (b *board) times(n int, late bool) []int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	times := make([]int64, 0, n)
	for len(times) < n {
		t := b.base + b.ticks*b.tick
		if late {
			t = b.base + rand.Int64N(b.ticks*b.tick)
		} else {
			b.ticks++
		}
		if !b.used[t] {
			b.used[t], times = true, append(times, t)
		}
	}
	return times
}

// readings returns a point for each field of a device at each time. Each series has a shape of its own,
// chosen to make ties and near ties.
func (b *board) readings(device int, times []int64) []history.Point {
	var points []history.Point
	for _, t := range times {
		for field := range b.fields() {
			s, x := history.SeriesOf(device, field), float64((t-b.base)/b.tick)
			shapes := [...]float64{
				math.Round(rand.NormFloat64()*500) / 100,
				float64(rand.IntN(3)),
				x / 10,
				math.Sin(x / 50),
				[]float64{0, math.Copysign(0, -1), 3e38, 5e-324, 1.5}[rand.IntN(5)],
				math.Ldexp(rand.NormFloat64(), rand.IntN(120)-60),
				7,
			}
			points = append(points, history.Point{S: s, T: t, V: shapes[(int(s)+b.id)%len(shapes)]})
		}
	}
	return points
}

// rival returns the same cells with values that only one batch has.
func rival(points []history.Point, batch int) []history.Point {
	points = slices.Clone(points)
	for i := range points {
		points[i].V = 1000.125 + float64(batch)
	}
	return points
}

// sample returns a few points of one of some batches, most often the last.
func (b *board) sample(batches *[]*history.Batch) []history.Point {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(*batches) == 0 {
		return nil
	}
	points := (*batches)[min(rand.IntN(2*len(*batches)), len(*batches)-1)].Points
	from := rand.IntN(len(points))
	return slices.Clone(points[from:min(from+b.fields()*3/2, len(points))])
}

func (b *board) remember(batches *[]*history.Batch, batch *history.Batch) {
	b.mu.Lock()
	defer b.mu.Unlock()
	*batches = append(*batches, batch)
}

// numberLines puts a device's fields at one time on one line, unless each point counts as a line.
func numberLines(points []history.Point, kind history.Kind) {
	line := 0
	for i, p := range points {
		if i == 0 || kind != history.Write || p.T != points[i-1].T || p.S != points[i-1].S+history.Devices {
			line++
		}
		points[i].Line = line
	}
}

// whole asks for every point.
func (b *board) whole() history.Question {
	q := history.Question{Kind: history.Export, Board: b.id, Start: math.MinInt64, End: math.MaxInt64}
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.used) < 5000 && rand.IntN(3) > 0 {
		q.Kind, q.Method, q.Points, q.Arrow = history.Chart, "lttb", 10_000, rand.IntN(2) == 0
	}
	return q
}

// partialExport asks for the points of some series in a range, which is often too short to have any.
func (b *board) partialExport() history.Question {
	q := b.question()
	if q.Start > math.MinInt64 {
		q.End = q.Start + 1 + rand.Int64N(q.End-q.Start)>>rand.IntN(12)
	}
	return history.Question{Kind: history.Export, Board: b.id, Objects: q.Objects, Start: q.Start, End: q.End}
}

// question asks for a chart with far fewer points than the series have.
func (b *board) question() history.Question {
	b.mu.Lock()
	span, times := b.ticks*b.tick, len(b.used)
	b.mu.Unlock()
	q := history.Question{
		Kind: history.Chart, Board: b.id, Arrow: rand.IntN(4) == 0,
		Start: b.base - span/4 + rand.Int64N(span/2), End: b.base + span/2 + rand.Int64N(span),
		Method: []string{"lttb", "lttb-time", "m4"}[rand.IntN(3)], Points: 4 + rand.IntN(4+min(times/30, 1500)),
	}
	if rand.IntN(10) == 0 {
		q.Start, q.End = math.MinInt64, math.MaxInt64
	}
	if rand.IntN(2) == 0 {
		q.Objects = rand.Uint64N(1 << b.series())
	}
	return q
}
