package home

import (
	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/storage/state"
)

// barKeeper is a replica's state machine. While checkpoints lack the record of bars, it keeps that in a file beside them,
// so that the record outlasts a restart of all replicas.
type barKeeper struct {
	*state.State
	files Uptimes
	path  string
	kept  bool // the file may exist
}

// keptBars counts for just one checkpoint, since an outdated or damaged record would let posts undo deletes.
type keptBars struct {
	Record                   []byte // a barsReply
	RecordSum, CheckpointSum uint64
}

func (k *barKeeper) Snapshot() []byte {
	data := k.State.Snapshot()
	if stats := k.Stats(); stats.LastBar != 0 && !stats.SharesBars {
		record, _ := (&barsReply{Barred: k.BarredSince(0, ever)}).MarshalMsg(nil)            // no field can fail to encode
		_ = k.files.save(k.path, keptBars{record, xxhash.Sum64(record), xxhash.Sum64(data)}) // without it, a replica asks the others
		k.kept = true
	} else if k.kept {
		k.kept = false
		_ = k.files.FS.Remove(k.path) // it fits no later checkpoint
	}
	return data
}

func (k *barKeeper) Restore(index uint64, data []byte) error {
	if err := k.State.Restore(index, data); err != nil || !k.LacksBars() {
		return err
	}
	var (
		file   keptBars
		record barsReply
	)
	if k.kept = k.files.load(k.path, &file); k.kept && file.CheckpointSum == xxhash.Sum64(data) && file.RecordSum == xxhash.Sum64(file.Record) {
		if _, err := record.UnmarshalMsg(file.Record); err == nil {
			k.RegainBars(record.Barred, index)
		}
	}
	return nil
}
