package stitch

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/format/slice/colddisk"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/sift"
	"github.com/shardline/shardline/internal/tools/fleet"
)

// forgetful is a Job whose disks lose all that they have cached before each round.
type forgetful struct {
	Job
	disks []*colddisk.Disk
}

func (f forgetful) Ask(r *Round) {
	for _, d := range f.disks {
		d.SetCached(false)
	}
	f.Job.Ask(r)
}

// A survey, a walk and a second walk each used to read all of a piece's sieve, or all of its leaves.
func TestABusyCacheDoesNotMultiplyAChartsReads(t *testing.T) {
	const week, weeks = 7 * 86400 * int64(time.Second), 4
	f := noError(fleet.New("mixed", 1, 1))
	for _, name := range []string{"winding_temp_1", "status"} { // with sieves, and without
		i, _ := f.Find(name)
		var all []shard
		var disks []*colddisk.Disk
		for k := range int64(weeks) {
			times, values := f.Append(nil, nil, i, k*week, (k+1)*week)
			var b slice.Builder
			b.Add(1, times, values)
			data := noError(sift.File(t.Context(), b.Finish()))
			disks = append(disks, colddisk.New(data, 4096))
			s := newShard(t, times, values, 0, nil)
			s.runs = []slice.Run{noError(noError(slice.OpenFrom(disks[k], len(data))).Run(1))}
			all = append(all, s)
		}
		spec := &Spec{Method: chart.LTTB, End: weeks * week, Points: 450}
		shards, pieces := clipShards(all, spec)
		bytesRead := func(churning bool) (n int) {
			var job Job = NewChart(spec, pieces, Strategy{Way: OneGuess, SpareBytes: 1 << 14})
			if churning {
				job = forgetful{job, disks}
			}
			for _, d := range disks {
				d.SetCached(false)
				d.Prompt, d.Churning, d.Bytes = true, churning, 0
			}
			drive(t, new(Worker), job, spec, shards)
			for _, d := range disks {
				n += d.Bytes
			}
			return n
		}
		if kept, lost := bytesRead(false), bytesRead(true); lost > kept*3/2 {
			t.Errorf("%s reads %d bytes if the cache keeps them, and %d if not", name, kept, lost)
		}
	}
}
