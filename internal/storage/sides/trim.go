package sides

import (
	"bytes"
	"context"
	"io"
	"math"
	"time"

	"github.com/shardline/shardline/internal/format/side"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sampling/levels"
	"github.com/shardline/shardline/internal/storage/paged"
)

// omitted is the levels that a side file leaves out.
type omitted uint8

const (
	// coarse levels are in an overview too. They are all that a sparse series has.
	coarse omitted = 1 << iota
	// finest levels are most of a dense series' bytes. An offloaded slice does without them, as their charts are short.
	finest
)

// leastOffloadedStep is that of a week's chart.
const leastOffloadedStep = int64(7 * time.Minute)

func (o omitted) has(l levels.Level) bool {
	return o&coarse != 0 && l.Coarse() || o&finest != 0 && l.Step() < leastOffloadedStep
}

// unwanted returns the levels of a slice that no replica needs.
func unwanted(ref *cluster.FileRef) omitted {
	if ref.Offloaded() {
		return finest
	}
	return 0
}

// trimSome rewrites a few side files without the levels that they need not have.
func (k *keeper) trimSome(ctx context.Context) {
	t := k.cfg.Topology()
	for left := askedFiles; left > 0 && k.trimmed < len(k.wanted); k.trimmed++ {
		info := &k.wanted[k.trimmed]
		k.mu.RLock()
		g, source, spare := k.groups[k.group], sourceOf(info.Ref), unwanted(info.Ref)
		f := g.side(source)
		if f != nil && g.gathered[source] != nil && k.wanted[0].Last-info.Last > t.SliceNanos { // a later one is soon merged
			spare |= coarse
		}
		k.mu.RUnlock()
		if f != nil {
			k.dropUnthinned(info.Ref) // a crash may have left both
		}
		if f == nil || spare&^(f.omitted|f.weighed) == 0 {
			continue
		}
		left--
		if err := k.trim(ctx, f, spare); err != nil {
			k.cfg.Log.Debug("cannot trim a side file yet", "slice", info.Ref.ID, "error", err)
			return
		}
	}
}

// trim leaves out the coarse levels only if they are two fifths of the file, since another replica's copy then takes
// a pass over the overview.
func (k *keeper) trim(ctx context.Context, f *file, spare omitted) error {
	n := f.name
	n.omitted |= spare &^ coarse
	all, rest, err := k.sizesWithout(ctx, f, n.omitted, n.omitted|coarse)
	if err != nil {
		return err
	}
	if spare&coarse != 0 && 5*rest < 3*all {
		n.omitted |= coarse
	}
	if n != f.name {
		f, err = k.write(ctx, n, all+1<<10, func(out io.Writer) error { return k.compose(ctx, out, n.group, []side.Source{n.source}, n.omitted.has) })
	}
	if err == nil {
		f.weighed = spare
	}
	return err
}

// sizesWithout returns the bytes of a file's levels without some, and without others.
func (s *Store) sizesWithout(ctx context.Context, f *file, some, others omitted) (a, b int64, err error) {
	session := s.cfg.Pager.Begin(ctx, paged.Chore{Born: s.cfg.Runtime.Now()})
	defer session.End()
	table, err := s.tableOf(session, f) // which is retained until the next sweep
	var scanner side.Scanner
	var from, to int64
	for l := levels.Level(0); l < levels.NumLevels && err == nil; l, from = l+1, to {
		to, err = scanner.Offset(table, f.reader(session), side.Key{Section: uint8(l + 1), Page: math.MinInt64})
		if !some.has(l) {
			a += to - from
		}
		if !others.has(l) {
			b += to - from
		}
	}
	return a, b, s.doubt(f, err)
}

// reassemble returns the side file that Build would, from the levels that this node has.
func (s *Store) reassemble(ctx context.Context, ref *cluster.FileRef) ([]byte, error) {
	var out bytes.Buffer
	err := s.compose(ctx, &out, ref.ID.Group, []side.Source{sourceOf(ref)}, unwanted(ref).has)
	return out.Bytes(), err
}
