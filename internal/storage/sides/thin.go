package sides

import (
	"context"
	"io"

	"github.com/shardline/shardline/internal/format/side"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sampling/levels"
)

// The levels of sparse series take a third of what their points do. So an offloaded slice with no dense run is thinned:
// its runs keep only the levels that spare the reading of many points. What is left counts as the levels of another
// slice, whose job has thinBit, and is copied, gathered and trimmed like any.
const thinBit = 1 << 63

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
		return c.write(ctx, side.NewWriter(out, []side.Source{sourceOf(ref)}), k.group, unwanted(ref).has)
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
