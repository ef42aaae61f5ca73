package home

import (
	"context"
	"sync/atomic"

	"github.com/shardline/shardline/internal/base/cache"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/holder"
	"github.com/shardline/shardline/internal/storage/state"
)

const (
	// The sets take so many bytes, or such a share of the heads' memory if that is more.
	fileTimesBytes, fileTimesShare = 8 << 20, 16
	// pointsPerProbe is about how many points can be decoded for the cost of one probe.
	pointsPerProbe = 256
	// maxFetches bounds the sets that are on their way. One part may pay for thousands, and each takes goroutines.
	maxFetches = 32
)

// fileTimes lets a leader skip the duplicate check in files that a backfill keeps missing. A backfill asks every
// series about the same absent time, in each file that spans it. Series mostly share their times, so one small
// set answers for a whole file. Files never change, so it stays true.
//
// A set is fetched once the probes so far have cost as much as reading the file, so a stray late point stays cheap.
type fileTimes struct {
	files   *state.ProbedFiles
	fetches *atomic.Int32
}

func newFileTimes(headBytes int64) fileTimes {
	return fileTimes{cache.New[cluster.FileID, *state.ProbedFile](max(fileTimesBytes, headBytes/fileTimesShare)), new(atomic.Int32)}
}

// learn counts a part's probes, and begins to fetch the sets that they have paid for. Those that must wait are
// fetched for a later part.
func (ft fileTimes) learn(ctx context.Context, rt sched.Runtime, store *holder.Store, lookups *state.Lookups) {
	for i, cost := range lookups.Costs {
		file := lookups.Files[i]
		f, ok := ft.files.Get(file.ID)
		if !ok {
			f = new(state.ProbedFile)
			ft.files.Put(file.ID, f, 0)
		}
		if f.Probes.Add(int64(cost.Probes))*pointsPerProbe < cost.Points {
			continue
		}
		if ft.fetches.Add(1) > maxFetches || f.Fetching.Swap(true) {
			ft.fetches.Add(-1)
			continue
		}
		rt.Go(func() {
			defer ft.fetches.Add(-1)
			times, err := store.Times(context.WithoutCancel(ctx), file, cost.Runs())
			if err != nil { // the probes still give the answer, or the error
				ft.files.Remove(file.ID)
				return
			}
			f.Times.Store(times)
			ft.files.Put(file.ID, f, times.Bytes())
		})
	}
}
