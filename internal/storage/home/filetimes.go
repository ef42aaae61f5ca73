package home

import (
	"context"

	"github.com/shardline/shardline/internal/base/cache"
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
	files *state.ProbedFiles
}

func newFileTimes() fileTimes {
	return fileTimes{cache.New[cluster.FileID, *state.ProbedFile](fileTimesBytes)}
}

// learn counts a part's probes, and fetches the sets that they have paid for. It reports whether it got any.
func (ft fileTimes) learn(ctx context.Context, store *holder.Store, lookups *state.Lookups) (learnt bool) {
	for i, cost := range lookups.Costs {
		f, ok := ft.files.Get(lookups.Files[i].ID)
		if !ok {
			f = new(state.ProbedFile)
			ft.files.Put(lookups.Files[i].ID, f, 0)
		}
		if f.Probes.Add(int64(cost.Probes))*pointsPerProbe < cost.Points || f.Fetching.Swap(true) {
			continue
		}
		times, err := store.Times(ctx, lookups.Files[i], cost.Runs())
		if err != nil { // the probes still give the answer, or the error
			ft.files.Remove(lookups.Files[i].ID)
			break
		}
		f.Times.Store(times)
		ft.files.Put(lookups.Files[i].ID, f, int64(len(times.Grids))*gridBytes)
		learnt = true
	}
	return learnt
}
