package verify

import (
	"math"
	"slices"
	"strings"

	"github.com/shardline/shardline/check/history"
)

// checkOrder checks strict serializability. Cells are written once and each value names its writer, so no
// search is needed. A read follows the writes that it shows and precedes the others; a write follows those
// that beat it to a cell; and whatever ended before another began precedes it. A serial order that
// explains all answers exists exactly if these edges have no cycle.
func (b *board) checkOrder(writes []*write) {
	if !b.finished() {
		b.fail(Unfinished, "board %d", b.id)
	}
	var g graph
	vertexOf := map[*write]int{}
	for _, w := range writes {
		vertexOf[w] = g.add(w.String, w.call, w.done)
	}
	for _, w := range writes {
		for winner := range w.after {
			g.edge(vertexOf[winner], vertexOf[w])
		}
	}
	explained := false // a plainer rule has been broken, and would come up again as a cycle
	for _, op := range b.reads {
		whole := b.wholes[op.Snapshot]
		if op.At != "" || whole == nil && op.Kind == history.Lookup { // a look-up has no counts
			continue
		} else if whole == nil {
			b.checkCounts(op)
			continue
		}
		b.Checked["fresh snapshots put in order"]++
		read, shown := g.add(func() string { return describe(op) }, op.Call, op.Return), b.shown(whole)
		for _, w := range writes {
			switch n := shown[w]; {
			case w.won == 0:
			case n == w.won:
				g.edge(vertexOf[w], read)
			case n > 0:
				b.fail(Torn, "%s has %d of the %d points of %v", describe(op), n, w.won, w)
			case w.done < op.Call:
				rule := Stale
				if op.Final {
					rule = Lost
				}
				b.fail(rule, "%s lacks %v, acknowledged at %s", describe(op), w, clock(w.done))
				explained = true
			default:
				g.edge(read, vertexOf[w])
			}
		}
	}
	if cycle := g.cycle(); cycle != nil && !explained {
		b.fail(Order, "on board %d each of these must precede the next, and the last the first: %s", b.id, strings.Join(cycle, "; "))
	}
}

// shown counts each write's points in an answer.
func (b *board) shown(op *history.Op) map[*write]int {
	shown := map[*write]int{}
	for _, line := range op.Lines {
		for _, t := range line.T {
			shown[b.stored[cell{line.S, t}].writer]++
		}
	}
	return shown
}

// checkCounts bounds the raw points of an answer whose snapshot could not be read whole.
func (b *board) checkCounts(op *history.Op) {
	b.Checked["fresh snapshots checked by counts only"]++
	var least, most, got [history.Devices * history.ManyFields]int64
	for at, v := range b.stored {
		if v.writer == nil || !op.Asks(at.s) || at.t < op.Start || at.t >= op.End {
			continue
		}
		if v.writer.done < op.Call && !b.mayExpire(at.t) {
			least[at.s]++
		}
		if v.writer.call < op.Return {
			most[at.s]++
		}
	}
	for _, line := range op.Lines {
		got[line.S] = line.Raw
	}
	for s := range got {
		if got[s] < least[s] {
			b.fail(Stale, "%s counts %d points in series %d, of %d acknowledged", describe(op), got[s], s, least[s])
		} else if got[s] > most[s] && b.finished() && !b.mayExpire(op.Start) {
			b.fail(Phantom, "%s counts %d points in series %d, of %d sent", describe(op), got[s], s, most[s])
		}
	}
}

// graph is a set of events, each within a span of time, and edges that order them.
type graph struct{ vertices []vertex }

type vertex struct {
	name       func() string // nil for a moment in time
	call, done int64
	next       []int
}

func (g *graph) add(name func() string, call, done int64) int {
	g.vertices = append(g.vertices, vertex{name: name, call: call, done: done})
	return len(g.vertices) - 1
}

func (g *graph) edge(from, to int) { g.vertices[from].next = append(g.vertices[from].next, to) }

// addTime orders events by real time with a linear number of edges, through a chain of the moments at
// which they ended.
func (g *graph) addTime() {
	events := len(g.vertices)
	var ends []int64
	for _, v := range g.vertices {
		ends = append(ends, v.done)
	}
	slices.Sort(ends)
	ends = slices.Compact(ends)
	for i := range ends {
		g.add(nil, 0, math.MaxInt64)
		if i > 0 {
			g.edge(events+i-1, events+i)
		}
	}
	for i := range events {
		end, _ := slices.BinarySearch(ends, g.vertices[i].done)
		g.edge(i, events+end)
		if before, _ := slices.BinarySearch(ends, g.vertices[i].call); before > 0 {
			g.edge(events+before-1, i)
		}
	}
}

// cycle names the events of one cycle, or returns nil.
func (g *graph) cycle() []string {
	g.addTime()
	const unseen, open, closed = 0, 1, 2
	state := make([]uint8, len(g.vertices))
	var path []int
	var visit func(v int) []int
	visit = func(v int) []int {
		state[v], path = open, append(path, v)
		for _, next := range g.vertices[v].next {
			switch state[next] {
			case open:
				return path[slices.Index(path, next):]
			case unseen:
				if found := visit(next); found != nil {
					return found
				}
			}
		}
		state[v], path = closed, path[:len(path)-1]
		return nil
	}
	for v := range g.vertices {
		if state[v] != unseen {
			continue
		}
		var names []string
		for _, member := range visit(v) {
			if name := g.vertices[member].name; name != nil {
				names = append(names, name())
			}
		}
		if names != nil {
			return names
		}
	}
	return nil
}
