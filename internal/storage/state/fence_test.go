package state

import (
	"testing"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
)

// replayed applies entries to a state that goes through a snapshot after each.
type replayed struct {
	*State
	t *testing.T
}

func (r replayed) do(e Entry, rest []byte) *Result {
	index := r.Applied + 1
	result := r.Apply(index, 1, Encode(e, rest)).(*Result)
	if err := r.Restore(index, r.Snapshot()); err != nil {
		r.t.Fatal(err)
	}
	return result
}

func (r replayed) want(what string, ok bool) {
	r.t.Helper()
	if !ok {
		r.t.Fatal("it is not so that", what)
	}
}

// write reports whether four points at a time were taken.
func (r replayed) write(by Writer, at int64) bool {
	return !r.do(&Write{ID: WriteID{Low: r.Applied}, Checked: r.Applied, By: by}, fleetPart(2, 2, at).Data).Stale
}

func (r replayed) addFile(by Writer, at int64, adopted bool) bool {
	r.do(&Begin{}, nil)
	job := r.Applied
	files := []manifest.Built{{Ref: cluster.FileRef{ID: cluster.FileID{Job: job}}, Runs: []manifest.RunInfo{{Count: 5, First: at, Last: at + 4, More: 1}}}}
	if adopted {
		return !r.do(&Adopt{Run: job, Step: 1, Job: job, Files: files, By: by}, nil).Stale
	}
	return !r.do(&Bulk{Job: job, Checked: job, Files: files, Receipt: Receipt{ID: WriteID{Low: job}}, By: by}, nil).Stale
}

func TestARestoreWritesOnlyInItsEpoch(t *testing.T) {
	r, first, second := replayed{New(0), t}, Writer{Key: 1, Epoch: 10}, Writer{Key: 1, Epoch: 20}
	fence := func(w Writer, attempt uint64, open bool) *Result {
		return r.do(&Fence{Key: w.Key, Epoch: w.Epoch, Attempt: attempt, Open: open}, nil)
	}
	shut := func(w Writer) bool { return !r.write(w, 900) && !r.addFile(w, 900, false) && !r.addFile(w, 900, true) }
	r.want("a client needs no epoch", r.write(Writer{}, 1))
	r.want("an epoch must be opened", shut(first))
	fence(first, 7, true)
	r.want("an open one writes", r.write(first, 2) && r.addFile(first, 100, false) && r.addFile(first, 200, true))
	fence(Writer{Key: 2, Epoch: 15}, 8, true)
	r.want("another restore leaves it open", r.write(first, 3))

	fence(second, 7, true)
	r.want("a later run shuts it for good", fence(first, 7, true).Stale && fence(first, 7, false).Stale && shut(first))
	r.want("the later run writes", r.write(second, 3) && r.write(second, 4))
	fence(second, 7, false)
	r.want("each new point of the attempt counts once", fence(second, 7, false).Restored == 22)
	r.want("its end shuts it for good", fence(second, 7, true).Stale && shut(second))

	third := Writer{Key: 1, Epoch: 30}
	r.want("another attempt counts anew", fence(third, 9, true).Restored == 0)
	r.do(&Delete{Checked: r.Applied, Series: []uint32{0}, Sealed: []int64{0}, Newest: 4, Last: 50, Done: true}, nil)
	r.want("a delete does not stop a restore", r.write(third, 60))
}
