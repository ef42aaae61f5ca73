package worker

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/query/cache"
	"github.com/shardline/shardline/internal/query/wire"
)

// copyFraming is about what a run's copy takes beyond its share of the file.
const copyFraming = 128

// batchFile is one of a batch's files: open, or as copies of the runs that the batch needs.
type batchFile struct {
	id     cluster.FileID
	file   *slice.File
	copies map[uint32]*cache.Copy
}

func (f *batchFile) run(id uint32) (slice.Run, error) {
	if f.copies != nil {
		return f.copies[id].Run, nil
	}
	run, err := f.file.Run(id)
	if err != nil {
		err = fmt.Errorf("file %v: %w", f.id, err)
	}
	return run, err
}

// readBatch is readFiles for a batch. Of a file that lies elsewhere it copies only the runs, unless the file is no larger.
func (t *foldTask) readBatch(b *wire.Batch, f func([]batchFile, *rehearser) error) error {
	w, files := t.worker, make([]batchFile, len(b.Files))
	away := func(ref cluster.FileRef) bool {
		return !ref.Offloaded() && !slices.Contains(ref.Holders, w.cfg.Net.Self())
	}
	wanted := map[uint32][]uint32{} // series, by file
	if slices.ContainsFunc(b.Files, away) {
		parts, err := allParts(b)
		if err != nil {
			return err
		}
		for _, part := range parts {
			for _, file := range part.Runs {
				if away(b.Files[file]) {
					wanted[file] = append(wanted[file], part.ID)
				}
			}
		}
	}
	refs, room := make([]cluster.FileRef, 0, len(files)), int64(mostBorrowedBytes)
	for i := range files {
		ref, ids := &b.Files[i], wanted[uint32(i)]
		slices.Sort(ids)
		if ids = slices.Compact(ids); len(ids) > 0 && int64(len(ids))*copyFraming < ref.Size {
			files[i].copies = w.copiesOf(t.ctx, ref, ids, int(max(room, 0)))
		}
		for _, run := range files[i].copies {
			room -= run.Size()
		}
		if files[i].id = ref.ID; files[i].copies == nil {
			refs = append(refs, *ref)
		}
	}
	err := t.readFiles(refs, func(opened []*slice.File, r *rehearser) error {
		for i := range files {
			if files[i].copies == nil {
				files[i].file, opened = opened[0], opened[1:]
			}
		}
		return f(files, r)
	})
	for i := 0; i < len(files) && errors.Is(err, slice.ErrDamaged); i++ {
		w.cfg.Caches.Runs.Drop(slices.Collect(maps.Values(files[i].copies)))
	}
	return err
}

// allParts returns those of each of a batch's patches.
func allParts(b *wire.Batch) (parts []wire.PatchPart, err error) {
	for rest := b.Patches; len(rest) > 0; {
		var p wire.Patch
		if rest, err = p.UnmarshalMsg(rest); err != nil {
			return nil, err
		}
		parts = append(parts, partsOf(b, &p)...)
	}
	return parts, nil
}
