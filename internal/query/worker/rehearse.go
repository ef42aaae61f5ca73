package worker

import (
	"github.com/shardline/shardline/internal/base/exact"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/storage/paged"
)

// rehearser is a longTask that reads offloaded slices. Its steps add to one result, so they cannot be put off. It
// rehearses them first, with no result, and their bytes are then on the node.
type rehearser struct {
	*longTask
	batch      paged.Batch
	rehearsing bool
}

func (r *rehearser) Batch() *paged.Batch { return &r.batch }
func (r *rehearser) Young(int) bool      { return r.rehearsing }

// readFiles is Store.ReadFor. The rehearser is nil unless a file is offloaded.
func (t *longTask) readFiles(refs []cluster.FileRef, f func([]*slice.File, *rehearser) error) error {
	store := t.worker.cfg.Store
	if !cluster.AnyOffloaded(refs) {
		return store.ReadFor(t.ctx, t, refs, func(files []*slice.File) error { return f(files, nil) })
	}
	if err := t.goFar(); err != nil {
		return err
	}
	r := &rehearser{longTask: t}
	r.batch.Begin(t.ctx, r)
	defer r.batch.End()
	return store.ReadFor(t.ctx, r, refs, func(files []*slice.File) error { return f(files, r) })
}

// goFar gives the task a place among those that wait for a store, from now on.
func (t *longTask) goFar() error {
	moves := t.place != nil && !t.far
	if t.far = true; !moves {
		return nil
	}
	t.leavePlace()
	return t.Park(t.takePlace)
}

// rehearse runs so many steps, with their reads side by side.
func (r *rehearser) rehearse(steps int, step func(k int) error) error {
	r.rehearsing = true
	defer func() { r.rehearsing = false }()
	for next := 0; next < steps; {
		more := func() (int, bool) {
			if next == steps {
				return 0, false
			}
			next++
			return next - 1, true
		}
		err := r.batch.Run(more, func(k int) error {
			if err := r.giveWay(); err != nil {
				return err
			}
			return step(k)
		}, func() {})
		if err != nil {
			return err
		}
	}
	return nil
}

// rehearse reads what the patches of a batch need.
func (t *foldTask) rehearse(r *rehearser, b *wire.Batch, files []batchFile) error {
	parts, err := allParts(b)
	if err != nil {
		return err
	}
	return r.rehearse(len(parts), func(k int) error {
		if err := t.load(&t.Part, b, files, &parts[k]); err != nil {
			return err
		}
		if _, _, tallied := t.tallied(); t.plan.Stored() && !tallied {
			t.EachWindow(&t.spec, func(*chart.Window, *exact.Total, bool) {})
		} else {
			t.Part.ReadAll()
		}
		return t.Part.Err()
	})
}
