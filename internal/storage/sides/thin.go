package sides

import (
	"context"
	"io"

	"github.com/shardline/shardline/internal/format/side"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sampling/levels"
	"github.com/shardline/shardline/internal/storage/state"
)

// The levels of sparse series take a third of what their points do. So an offloaded slice of sparse series is thinned:
// its runs keep only the levels that spare the reading of many points. What is left counts as the levels of another
// slice, whose job has thinBit, and is copied, gathered and trimmed like any.
const thinBit = 1 << 63

// denseShare is the share of a group's points, one in so many, from which dense series keep the others' levels whole.
const denseShare = 4

// density says which of a group's slices are thinned. All replicas come to the same answer, as it rests only on the manifest.
type density struct {
	rule   levels.Rule
	files  []state.FileInfo
	blocks map[int64]mixture // by the first of cluster.SpanStep windows; nil until it is needed
}

// mixture is the points of some slices, and those of them that lie in slices with a dense run.
type mixture struct{ all, dense int64 }

func (d *density) isDense(f state.FileInfo) bool { return d.rule.Dense(f.LongestRun / f.Ref.Windows()) }

// thins reports whether a slice is offloaded, has no dense run, and does not lie beside dense series. A turbine's slow
// sensors share a window's slice with its fast ones, but have a span's to themselves. Their levels are then as small
// a part of the disk as before, and without them its dashboards would wait for the store.
func (d *density) thins(f state.FileInfo) bool {
	if !f.Ref.Offloaded() || d.isDense(f) {
		return false
	}
	if f.Ref.Windows() == 1 {
		return true
	}
	around := d.mixtureIn(f.Span())
	return around.dense == 0 || denseShare*around.dense < around.all
}

// mixtureIn sums up the live slices in a span of several windows. A wider slice counts with its share.
func (d *density) mixtureIn(span cluster.Span) (sum mixture) {
	if d.blocks == nil {
		d.blocks = map[int64]mixture{}
		for _, f := range d.files {
			if f.Live {
				d.add(f)
			}
		}
	}
	for first := span.First; first <= span.Last(); first += cluster.SpanStep {
		sum.all += d.blocks[first].all
		sum.dense += d.blocks[first].dense
	}
	return sum
}

func (d *density) add(f state.FileInfo) {
	span := cluster.SpanAround(f.Span().First, max(f.Ref.Windows(), cluster.SpanStep))
	share := f.Points / (span.Length / cluster.SpanStep)
	for first := span.First; first <= span.Last(); first += cluster.SpanStep {
		block := d.blocks[first]
		block.all += share
		if d.isDense(f) {
			block.dense += share
		}
		d.blocks[first] = block
	}
}

func thinned(ref *cluster.FileRef) *cluster.FileRef {
	thin := *ref
	thin.ID.Job |= thinBit
	return &thin
}

func unthinned(ref *cluster.FileRef) *cluster.FileRef {
	full := *ref
	full.ID.Job &^= thinBit
	return &full
}

func isThinned(source side.Source) bool { return source.Job&thinBit != 0 }

// find returns the best file for a level of a slice, or nil, and the slice's source there.
func (g *shelf) find(ref *cluster.FileRef, level levels.Level) (side.Source, *file) {
	source := sourceOf(ref)
	if thin := (side.Source{Job: source.Job | thinBit, Checksum: source.Checksum}); ref.Offloaded() {
		if f := g.fileOf(thin, level); f != nil {
			return thin, f
		}
	}
	return source, g.fileOf(source, level)
}

// thin writes the side file of a thinned slice from the levels that it had.
func (k *keeper) thin(ctx context.Context, ref *cluster.FileRef) error {
	_, err := k.write(ctx, nameOf(ref), ref.Size/8+1<<10, func(out io.Writer) error {
		c := composition{Store: k.Store, sources: []side.Source{sourceOf(unthinned(ref))}, thinsFor: k.cfg.Topology().SliceNanos * ref.Windows()}
		return c.write(ctx, side.NewWriter(out, []side.Source{sourceOf(ref)}, k.salts()), k.group, unwanted(ref).has)
	})
	return err
}

// dropUnthinned drops the side file that a thinned one has replaced.
func (k *keeper) dropUnthinned(ref *cluster.FileRef) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if f := k.groups[k.group].side(sourceOf(unthinned(ref))); f != nil && isThinned(sourceOf(ref)) {
		k.drop(f)
	}
}

// keepLong leaves in a pile of one run for each series the pages of the runs with so many points.
func (p *pile) keepLong(level levels.Level, fewest int64) {
	kept := p.pages[:0]
	for rest := p.pages; len(rest) > 0; {
		n, points := 0, int64(0)
		for ; n < len(rest) && rest[n].Series == rest[0].Series; n++ {
			points += levels.RawPoints(level, p.data[rest[n].from:rest[n].to])
		}
		if points >= fewest {
			kept = append(kept, rest[:n]...)
		}
		rest = rest[n:]
	}
	p.pages = kept
}
