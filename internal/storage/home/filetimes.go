package home

import (
	"context"
	"sync/atomic"

	"github.com/shardline/shardline/internal/base/cache"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/holder"
	"github.com/shardline/shardline/internal/storage/state"
)

const (
	fileTimesBytes = 8 << 20
	gridBytes      = 24
	// pointsPerProbe is about how many points can be decoded in a row for the cost of one probe.
	pointsPerProbe = 256
)

// fileTimes lets a leader skip the duplicate check in files that a backfill keeps missing. A backfill asks every
// series about the same absent time, in each file that spans it. Series mostly share their times, so one small
// set answers for a whole file. Files never change, so it stays true.
//
// A set is fetched once the probes so far have cost as much as reading the file, so a stray late point stays cheap.
type fileTimes struct {
	files *cache.Cache[cluster.FileID, *probedFile]
}

type probedFile struct {
	probes   atomic.Int64
	fetching atomic.Bool
	times    atomic.Pointer[manifest.TimeSet]
}

func newFileTimes() fileTimes {
	return fileTimes{cache.New[cluster.FileID, *probedFile](fileTimesBytes)}
}

// known returns a file's times, or nil.
func (ft fileTimes) known(id cluster.FileID) *manifest.TimeSet {
	if f, ok := ft.files.Get(id); ok {
		return f.times.Load()
	}
	return nil
}

// learn counts a part's probes, and fetches the sets that they have paid for. It reports whether it got any.
func (ft fileTimes) learn(ctx context.Context, store *holder.Store, lookups *state.Lookups) (learnt bool) {
	for i, cost := range lookups.Costs {
		f, ok := ft.files.Get(lookups.Files[i].ID)
		if !ok {
			f = new(probedFile)
			ft.files.Put(lookups.Files[i].ID, f, 0)
		}
		if f.probes.Add(int64(cost.Probes))*pointsPerProbe < cost.Points || f.fetching.Swap(true) {
			continue
		}
		times, err := store.Times(ctx, lookups.Files[i], cost.Runs())
		if err != nil { // the probes still give the answer, or the error
			ft.files.Remove(lookups.Files[i].ID)
			break
		}
		f.times.Store(times)
		ft.files.Put(lookups.Files[i].ID, f, int64(len(times.Grids))*gridBytes)
		learnt = true
	}
	return learnt
}
