package levels

import (
	"encoding/binary"
	"slices"

	"github.com/shardline/shardline/internal/format/compact"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/sample"
)

// A pick depends on the next cell's mean, which is known when a run is written, and on the pick before it, which is not.
// But walks from different anchors soon make the same picks. So a page has only those few candidates, and links each to
// the pick that follows it. Cells near a run's ends may share their step, or their next cell, with other runs. These
// borders keep their outlines and sums, and are picked from when they are read. An end that is closed, as at the edge of
// a window, most probably shares its cell with no other run. It has one border, where an open end has two.
const (
	borderCells = 2 // at an open end of a run
	// Every seedSteps, a walk starts from each point of an outline. What it picks is kept from its keptDepth-th pick on.
	// So a chart that left the links, as at a late point, finds them again within the sum of the two.
	seedSteps, keptDepth = 16, 4
	mostSeeds            = 32
	// mostBorder is the largest outline that a border keeps whole. Those of smooth curves come near it.
	mostBorder = 2048
)

// walker is a walk that has picked a point of the latest cell.
type walker struct {
	sample.Point
	depth int8
}

// window is a cell, and what was kept of it.
type window struct {
	cell
	candidates []sample.Point
}

// pickWriter writes a level of picks. It finishes a cell once it has seen the two after it.
type pickWriter struct {
	out      pageOut
	picker   *sample.Picker
	closed   closedEnds
	bordered bool // the latest finished cell is a border
	ring     [2*borderCells + 1]window
	added    int
	finished int
	stopped  bool // by a vague cell, after which no page is written
	walkers  []walker
	depths   []int8 // of the deepest walker that picks each point of a cell, or -1
	picked   []int  // by each candidate of the cell before
	page     pickPage
}

// closedEnds says which ends of a run are closed.
type closedEnds struct{ start, end bool }

// pickPage is a page in the making.
type pickPage struct {
	number         int64
	points         int64
	candidates     columns
	links          []int
	gaps, ends     columns
	borders, tiles []byte
	numBorders     int
	tile           tile
	data           []byte
}

// tile is what a chart needs that starts or ends at an edge of the tile.
type tile struct {
	place  int   // in its page
	points int64 // raw ones
	// entry is zero if the tile begins with a border. Otherwise its first point is the next of the page's ends, and a
	// chart that starts there goes on from the entry-th of the page's candidates, counting from one.
	entry int
	// exits is how many candidates the third last cell has. For each the ends have the picks from the last two cells, of
	// a chart that ends there. Then comes the last point.
	exits int
}

type columns struct {
	t []int64
	v []float64
}

func (c *columns) add(p sample.Point)    { c.t, c.v = append(c.t, p.T), append(c.v, p.V) }
func (c *columns) at(i int) sample.Point { return sample.Point{T: c.t[i], V: c.v[i]} }
func (c *columns) truncate(n int)        { c.t, c.v = c.t[:n], c.v[:n] }

func (w *pickWriter) start(out pageOut) {
	w.out, w.added, w.finished, w.stopped, w.walkers = out, 0, 0, false, w.walkers[:0]
	w.page.reset(out.next)
}

func (w *pickWriter) cell(i int) *window { return &w.ring[i%len(w.ring)] }

func (w *pickWriter) add(c *cell) {
	w.stopped = w.stopped || c.vague
	if w.stopped {
		return
	}
	into := w.cell(w.added)
	into.cell = cell{key: c.key, t: append(into.t[:0], c.t...), v: append(into.v[:0], c.v...), sum: c.sum}
	w.added++
	if w.added > borderCells {
		w.finishCell()
	}
}

func (w *pickWriter) finish() {
	if w.stopped {
		return
	}
	for w.finished < w.added {
		w.finishCell()
	}
	w.flush()
}

func (w *pickWriter) finishCell() {
	i, c, p := w.finished, w.cell(w.finished), &w.page
	w.finished++
	opensTile := i == 0 || tileOf(w.cell(i-1).key) != tileOf(c.key)
	linked := w.isLinked(i, opensTile)
	w.depths = slices.Grow(w.depths[:0], len(c.t))[:len(c.t)]
	entry := -1
	if linked {
		entry = w.walk(i, opensTile)
	} else {
		w.seed(keptDepth, mostBorder)
	}
	w.keep(c)
	if linked {
		from := len(p.links) - len(w.picked)
		for k, pick := range w.picked {
			p.links[from+k] = len(w.picked) - k + w.candidateAt(pick)
		}
	}

	if page := pageOf(c.key); page != p.number {
		w.flush()
		p.reset(page)
	}
	if opensTile {
		p.tile = tile{place: int(tileOf(c.key) - p.number*(PageSteps/chart.TileSteps))}
	}
	if entry >= 0 {
		p.tile.entry = 1 + len(p.links) + w.candidateAt(entry)
		p.ends.add(c.at(0))
	}
	closes := i == w.added-1 && i > 0 && !w.bordered
	if !linked {
		w.addBorder(i, closes)
	}
	w.bordered = !linked
	for _, point := range c.candidates {
		p.candidates.add(point)
		p.links = append(p.links, 0)
	}
	if i > 0 {
		if before := w.cell(i - 1); c.t[0]-before.t[len(before.t)-1] > w.out.level.Step() {
			p.gaps.add(before.at(len(before.t) - 1))
			p.gaps.add(c.at(0))
		}
	}
	p.points, p.tile.points = p.points+c.sum.Count(), p.tile.points+c.sum.Count()
	if last := i == w.added-1; last || tileOf(w.cell(i+1).key) != tileOf(c.key) {
		if (!last || closes) && i >= borderCells {
			w.addExits(i)
		}
		p.tiles = appendInts(p.tiles, p.tile.place, int(p.tile.points), p.tile.entry, p.tile.exits)
	}
}

// isLinked reports whether links are to lead into cell i. Beside a closed end they do, unless a chart may end or start there.
func (w *pickWriter) isLinked(i int, opensTile bool) bool {
	switch {
	case i == 0 || i == w.added-1:
		return false
	case i == 1 && (!w.closed.start || tileOf(w.cell(1).key) != tileOf(w.cell(2).key)):
		return false
	}
	return i < w.added-borderCells || w.closed.end && !opensTile
}

// walk moves the walkers into cell i, and starts new ones. If the cell opens a tile, it returns the point from which a
// chart that starts there goes on, and otherwise -1.
func (w *pickWriter) walk(i int, opensTile bool) (entry int) {
	c, next := w.cell(i), &w.cell(i+1).sum
	if floorDiv(w.cell(i-1).key, seedSteps) != floorDiv(c.key, seedSteps) {
		w.seed(0, mostSeeds)
	} else {
		w.seed(-1, 0)
	}
	w.picked = w.picked[:0]
	for _, from := range w.walkers {
		k := w.picker.Pick(c.t, c.v, from.Point, next)
		w.depths[k] = max(w.depths[k], min(from.depth+1, keptDepth))
		if from.depth == keptDepth {
			w.picked = append(w.picked, k)
		}
	}
	if !opensTile {
		return -1
	}
	if len(c.t) > 1 {
		entry = 1 + w.picker.Pick(c.t[1:], c.v[1:], c.at(0), next)
	}
	w.depths[entry] = keptDepth
	return entry
}

// seed gives a depth to all points of a cell, or to its ends and a few between if it has over most.
func (w *pickWriter) seed(depth int8, most int) {
	n, stride := len(w.depths), 1
	if n > most {
		stride = n/(mostSeeds/2) + 1
	}
	for k := range w.depths {
		w.depths[k] = -1
	}
	for k := 0; k < n; k += stride {
		w.depths[k] = depth
	}
	w.depths[n-1] = depth
}

// keep sets the walkers and the candidates of a cell from its depths.
func (w *pickWriter) keep(c *window) {
	w.walkers, c.candidates = w.walkers[:0], c.candidates[:0]
	for k, depth := range w.depths {
		if depth >= 0 {
			w.walkers = append(w.walkers, walker{c.at(k), depth})
		}
		if depth == keptDepth {
			c.candidates = append(c.candidates, c.at(k))
		}
	}
}

// candidateAt returns how many of a cell's candidates lie before its point k.
func (w *pickWriter) candidateAt(k int) (n int) {
	for _, depth := range w.depths[:k] {
		if depth == keptDepth {
			n++
		}
	}
	return n
}

// The flags of a border.
const (
	borderWhole   = 1 << iota // its candidates are its outline
	borderLeading             // the next cell is linked, so its sum comes too
	borderClosing             // it ends the run, and links lead into the cell before it
)

func (w *pickWriter) addBorder(i int, closes bool) {
	c, p, flags := w.cell(i), &w.page, 0
	if len(c.candidates) == len(c.t) {
		flags |= borderWhole
	}
	if closes {
		flags |= borderClosing
	}
	// Whether the next cell is linked is not known yet, and a spare sum does no harm.
	if (i == 1 || i == 0 && w.closed.start) && w.added > i+borderCells {
		flags |= borderLeading
	}
	p.borders = c.sum.Append(appendInts(p.borders, len(p.links), len(c.candidates), flags))
	if flags&borderLeading != 0 {
		p.borders = w.cell(i + 1).sum.Append(p.borders)
	}
	p.numBorders++
}

// addExits stores the end of each chart whose last cell is i.
func (w *pickWriter) addExits(i int) {
	before, c, p := w.cell(i-1), w.cell(i), &w.page
	n := len(c.t) - 1
	last, rest := c.at(n), c.sum
	var alone sample.Sum
	alone.Add(last)
	if n > 0 {
		rest.Remove(last)
	}
	for _, anchor := range w.cell(i - 2).candidates {
		pick := before.at(w.picker.Pick(before.t, before.v, anchor, &rest))
		p.ends.add(pick)
		p.ends.add(c.at(w.picker.Pick(c.t[:max(n, 1)], c.v[:max(n, 1)], pick, &alone)))
		p.tile.exits++
	}
	p.ends.add(last)
}

func (p *pickPage) reset(number int64) {
	p.number, p.points, p.numBorders = number, 0, 0
	p.links, p.borders, p.tiles = p.links[:0], p.borders[:0], p.tiles[:0]
	p.candidates.truncate(0)
	p.gaps.truncate(0)
	p.ends.truncate(0)
}

func (w *pickWriter) flush() {
	p := &w.page
	origin := w.out.origin(p.number)
	data := compact.AppendPoints(appendInts(p.data[:0], int(p.points)), origin, p.candidates.t, p.candidates.v)
	data = append(appendInts(appendLinks(data, p.links), p.numBorders), p.borders...)
	data = compact.AppendPoints(data, origin, p.gaps.t, p.gaps.v)
	p.data = append(compact.AppendPoints(data, origin, p.ends.t, p.ends.v), p.tiles...)
	w.out.write(p.number, p.data)
}

// longLink is the code of a link that follows in full. The others are one less than the link.
const longLink = 3

// appendLinks writes two bits for each link, and then those that are zero or over three.
func appendLinks(dst []byte, links []int) []byte {
	from := len(dst)
	dst = append(dst, make([]byte, (len(links)+3)/4)...)
	for i, link := range links {
		code := min(uint(link-1), longLink)
		dst[from+i/4] |= byte(code) << (i % 4 * 2)
		if code == longLink {
			dst = appendInts(dst, link)
		}
	}
	return dst
}

func appendInts(dst []byte, numbers ...int) []byte {
	for _, n := range numbers {
		dst = binary.AppendUvarint(dst, uint64(n))
	}
	return dst
}
