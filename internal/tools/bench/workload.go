package bench

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/tools/fleet"
)

const (
	maxWidth   = 200
	boardCount = 1000
	zipfSkew   = 1.1
	// liveShare is the share of dashboards that end at the present. The others lie anywhere in the history.
	liveShare = 0.8
)

// widths gives the boards their numbers of series, in order of popularity, over and over.
var widths = []int{60, 12, maxWidth, 30, 120, 4, 100, 1}

// board is some fields of some devices, or else a list of unrelated series.
type board struct{ devices, fields, unrelated []int }

func (b board) width() int { return len(b.devices)*len(b.fields) + len(b.unrelated) }

// fieldCounts returns the numbers of fields with which a board can have width series.
func fieldCounts(f *fleet.Fleet, width int) []int {
	var counts []int
	for n := 1; n <= f.Fields(); n++ {
		if width%n == 0 && width/n <= f.Devices() {
			counts = append(counts, n)
		}
	}
	return counts
}

// widest returns the most series, up to limit, that a board can have.
func widest(f *fleet.Fleet, limit int) int {
	width := min(limit, f.Len())
	for len(fieldCounts(f, width)) == 0 {
		width--
	}
	return width
}

// newBoard returns the board of a rank, which is the same in every generator.
func newBoard(f *fleet.Fleet, rank uint64, width int) board {
	width = widest(f, width)
	random, counts := rand.New(rand.NewPCG(rank, uint64(width))), fieldCounts(f, width)
	b := board{fields: random.Perm(f.Fields())[:counts[random.IntN(len(counts))]]}
	first := random.IntN(f.Devices())
	for i := range width / len(b.fields) {
		b.devices = append(b.devices, (first+i)%f.Devices())
	}
	return b
}

func (b board) series(f *fleet.Fleet) []int {
	all := slices.Clone(b.unrelated)
	for _, device := range b.devices {
		for _, field := range b.fields {
			all = append(all, device*f.Fields()+field)
		}
	}
	return all
}

// DrawSeries returns the indexes of the series of a board of some width, as Uniform draws them.
func DrawSeries(f *fleet.Fleet, width int) []int {
	return newBoard(f, rand.Uint64N(boardCount), width).series(f)
}

// panels cuts the board along its longer side, into at most n pieces.
func (b board) panels(n int) []board {
	if b.unrelated != nil {
		return []board{b}
	}
	side := max(len(b.devices), len(b.fields))
	panels := slices.Repeat([]board{b}, min(n, side))
	for i := range panels {
		piece := span{0, side}.piece(i, len(panels))
		if side == len(b.devices) {
			panels[i].devices = b.devices[piece.from:piece.to]
		} else {
			panels[i].fields = b.fields[piece.from:piece.to]
		}
	}
	return panels
}

// panelsOf cuts the board into pieces of at most so many series, each of as few devices as it can.
func (b board) panelsOf(width int) (panels []board) {
	if b.unrelated != nil {
		return []board{b}
	}
	for fields := range slices.Chunk(b.fields, width) {
		for devices := range slices.Chunk(b.devices, width/len(fields)) {
			panels = append(panels, board{devices: devices, fields: fields})
		}
	}
	return panels
}

// name puts the board's series in a request. Half the boards of unrelated series have a selector for each, and the
// others name them exactly.
func (b board) name(f *fleet.Fleet, req *client.ChartRequest) {
	if b.unrelated == nil {
		req.Selectors = []string{b.selector(f)}
	}
	for _, i := range b.unrelated {
		if b.unrelated[0]%2 == 0 {
			req.Series = append(req.Series, publicSeries(f, i))
		} else {
			req.Selectors = append(req.Selectors, fmt.Sprintf(`%s{_measurement=%q,turbine=%q}`, f.Series(i).Name, f.Name(), fleet.Turbine(i/f.Fields())))
		}
	}
}

func (b board) selector(f *fleet.Fleet) string {
	var names, turbines []string
	for _, field := range b.fields {
		names = append(names, f.Series(field).Name)
	}
	for _, device := range b.devices {
		turbines = append(turbines, fleet.Turbine(device))
	}
	return fmt.Sprintf(`{%s=~%s,_measurement=%q,turbine=~%s}`, series.NameLabel,
		strconv.Quote(strings.Join(names, "|")), f.Name(), strconv.Quote(strings.Join(turbines, "|")))
}

// dashboard is one opening of a board.
type dashboard struct {
	class      int
	board      board
	start, end int64
	due        time.Time
	burst      bool
}

// workload draws dashboards. It is for one goroutine.
type workload struct {
	*rand.Rand
	fleet   *fleet.Fleet
	classes []Class
	rank    func() uint64 // of a board
}

// newWorkload draws its own seed, so that a cluster never sees a range twice, even across runs.
func newWorkload(f *fleet.Fleet, classes []Class, uniform bool) *workload {
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	w := &workload{Rand: random, fleet: f, classes: classes, rank: rand.NewZipf(random, zipfSkew, 1, boardCount-1).Uint64}
	if uniform {
		w.rank = func() uint64 { return random.Uint64N(boardCount) }
	}
	return w
}

func (w *workload) drawClass() int {
	total, class := 0, 0
	for i, c := range w.classes {
		total += c.Weight
		if w.IntN(total) < c.Weight {
			class = i
		}
	}
	return class
}

// board returns the board of a rank, at its class's width.
func (w *workload) board(class int, rank uint64) board {
	if c := w.classes[class]; c.Unrelated {
		var b board
		for len(b.unrelated) < min(c.Series, w.fleet.Len()) {
			if i := w.IntN(w.fleet.Len()); !slices.Contains(b.unrelated, i) {
				b.unrelated = append(b.unrelated, i)
			}
		}
		return b
	}
	return newBoard(w.fleet, rank, cmp.Or(w.classes[class].Series, widths[rank%uint64(len(widths))]))
}

// draw returns a dashboard of a class within [first, last).
func (w *workload) draw(class int, first, last int64, live bool) dashboard {
	c, d := w.classes[class], dashboard{class: class, board: w.board(class, w.rank())}
	d.start, d.end = c.DrawRange(first, last)
	if live && w.Float64() < liveShare {
		d.start, d.end = last-(d.end-d.start), last
	}
	return d
}
