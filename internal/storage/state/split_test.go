package state

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/selector"
)

// split returns the child, and checks that a repeat of the entry does nothing.
func (r replayed) split() replayed {
	r.want("the group splits once", !r.do(&Split{Modulus: 2}, nil).Stale && r.do(&Split{Modulus: 2}, nil).Stale)
	child, origin := replayed{New(1), r.t}, r.Origin()
	r.want("the child can start", child.Restore(origin.Index, origin.State) == nil)
	return child
}

// homes returns where the devices belong that the group shows at an index, once for each series.
func (r replayed) homes(index uint64) (homes []cluster.GroupID) {
	reading, _, err := r.Read(index, &Selection{Selectors: []selector.Selector{{}}, First: math.MinInt64, Last: math.MaxInt64})
	r.want("the index can be read", err == nil)
	for _, v := range reading.Views {
		r.want("a series has its unsealed point and its run", len(v.T) == 1 && len(v.Runs) == 1 && v.Runs[0].File.ID.Group == r.group)
		homes = append(homes, cluster.HomeOf(v.Series.Device, 2))
	}
	return homes
}

func TestASplitDividesThePresentAndLeavesThePast(t *testing.T) {
	const devices = 12
	parent, id := replayed{New(0), t}, WriteID{Low: 7}
	parent.do(&Write{ID: id}, fleetPart(devices, 1, 5).Data)
	parent.do(&Begin{}, nil)
	file := manifest.Built{Ref: cluster.FileRef{ID: cluster.FileID{Job: 2}}, Runs: []manifest.RunInfo{{Count: 5, First: 10, Last: 14, More: devices - 1}}}
	parent.do(&Bulk{Job: 2, Checked: 2, Files: []manifest.Built{file}}, nil)
	parent.do(&Begin{}, nil)
	before := parent.Applied
	child := parent.split()

	kept, moved := parent.homes(parent.Applied), child.homes(child.Applied)
	parent.want("each shows its own devices", len(kept)+len(moved) == devices && slices.Max(kept) == 0 && slices.Min(moved) == 1)
	parent.want("an earlier index has all", len(parent.homes(before)) == devices)
	parent.want("no job goes on", len(parent.OpenJobs())+len(child.OpenJobs()) == 0)
	parent.want("both wait for a rewrite", parent.KeepsForeignRuns() && child.KeepsForeignRuns())
	want := cluster.Split{Parent: 0, Child: 1, Index: before + 1}
	parent.want("positions bring the split into a cut",
		parent.Position(before).Split == nil && *parent.Position(before + 1).Split == want && *child.Position(before + 1).Split == want)

	parent.want("a part that was stored keeps its outcome", parent.Misrouted(id).Receipt != nil && !parent.Misrouted(id).Moved)
	parent.want("any other must be halved", parent.Misrouted(WriteID{Low: 8}).Moved)
	parent.want("one that was checked earlier is stale", parent.do(&Write{ID: WriteID{Low: 8}, Checked: before}, fleetPart(devices, 1, 6).Data).Stale)
	parent.do(&Begin{}, nil)
	file.Ref.ID.Job, file.Runs[0].First, file.Runs[0].Last = parent.Applied, 20, 24
	late := &Bulk{Job: parent.Applied, Checked: before, Files: []manifest.Built{file}, Receipt: Receipt{ID: WriteID{Low: 9}}}
	parent.want("so is such a bulk part", parent.do(late, nil).Stale)

	parent.do(&Wean{Child: 1}, nil)
	parent.want("the child's first state goes", parent.Origin() == nil && len(parent.Children()) == 1 && len(child.Children()) == 0)
}

func TestAChildGoesOnWithDeletesAndRestoresAndCountsFromZero(t *testing.T) {
	parent, run, id := replayed{New(0), t}, Writer{Key: 1, Epoch: 10}, WriteID{Low: 1}
	fence := &Fence{Key: run.Key, Epoch: run.Epoch, Attempt: 1, Open: true}
	parent.do(fence, nil)
	parent.write(run, 1)
	parent.do(&Claim{IDs: []DeleteID{{ID: id}}, Keep: 1}, nil)
	parent.do(&Delete{ID: id, Checked: parent.Applied, Series: []uint32{0}, Sealed: []int64{0}, Newest: 4, Last: 50, Next: "m"}, nil)
	child := parent.split()

	own, _ := parent.Deletion(id, 0)
	inherited, _ := child.Deletion(id, 0)
	parent.want("the delete goes on in both", own.Next == "m" && inherited.Next == "m" && own.Points == 1 && inherited.Points == 0)
	parent.want("its ID has one owner", len(parent.DeleteIDs(parent.Applied)) == 1 && len(child.DeleteIDs(child.Applied)) == 0)
	parent.want("the restore goes on in both", !parent.FencedOff(run) && !child.FencedOff(run))
	parent.want("its points count once", parent.do(fence, nil).Restored == 4 && child.do(fence, nil).Restored == 0)
}

// A parent takes no writes meanwhile.
func BenchmarkSplit(b *testing.B) {
	for _, devices := range []int{2500, 25_000} {
		b.Run(fmt.Sprint(60*devices, " series"), func(b *testing.B) {
			s := New(0)
			s.Apply(1, 1, Encode(&Write{}, fleetPart(devices, 60, 5).Data))
			before := s.Snapshot()
			for b.Loop() {
				b.StopTimer()
				if err := s.Restore(1, before); err != nil {
					b.Fatal(err)
				}
				b.StartTimer()
				s.Apply(2, 1, Encode(&Split{Modulus: 2}, nil))
			}
		})
	}
}
