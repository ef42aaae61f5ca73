package offload

import (
	"reflect"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/state"
)

func markedTopology() *cluster.Topology {
	t := &cluster.Topology{Version: 3, SliceNanos: 10, Offload: &cluster.Offload{To: 7}}
	t.Groups = slices.Grow(t.Groups, 2)[:2]
	return t
}

func TestAMarkNeedsEachGroupOnceAndNoOtherStore(t *testing.T) {
	topology, m := markedTopology(), new(Mark)
	for i, step := range []struct {
		version uint64
		p       Progress
		want    bool
	}{
		{3, Progress{DueFiles: 1, Moved: []groupMark{{Group: 1, Job: 5}}}, false},
		{3, Progress{DueFiles: 1, Moved: []groupMark{{Group: 0, Job: 6}}}, true},
		{3, Progress{Stores: []uint64{7}, Moved: []groupMark{{Group: 1, Job: 9}}}, true},
		{3, Progress{Stores: []uint64{7, 8}}, false},
		{3, Progress{RecalledFiles: 1}, false},
		{4, Progress{Moved: []groupMark{{Group: 1, Job: 5}}}, false},
	} {
		topology.Version = step.version
		if got := m.Advance(topology, &step.p); got != step.want || m.of(1).Job != 5 {
			t.Errorf("step %d: got %v with %+v", i, got, m)
		}
		if again, err := ParseMark(m.String()); err != nil || !reflect.DeepEqual(again, m) {
			t.Errorf("step %d: %+v reads as %+v, %v", i, m, again, err)
		}
	}
}

func TestOnlyCopiesWithinAMarkAreLeftovers(t *testing.T) {
	topology := markedTopology()
	slice := func(job uint64, window int64, object *cluster.Object) state.FileInfo {
		return state.FileInfo{Ref: &cluster.FileRef{ID: cluster.FileID{Job: job}, Object: object}, Window: window, Live: true}
	}
	files := []state.FileInfo{slice(2, 5, nil), slice(3, 1, &cluster.Object{Store: 7})}
	mark := markOf(topology, 0, files, 30)
	files = append(files, slice(4, 1, nil))
	// The first is forgotten, the second ripens after the mark, and the last is made after it.
	for i, within := range []int64{1, 0, 1, 0} {
		has := []cluster.FileID{{Job: uint64(i + 1)}}
		if marked, all := leftovers(topology, files, has, &mark, 90), leftovers(topology, files, has, nil, 90); marked != within || all != 1 {
			t.Errorf("%v counts %d within the mark, and %d without", has, marked, all)
		}
	}
}

func FuzzParseMark(f *testing.F) {
	f.Add((&Mark{Version: 3, Groups: []groupMark{{1, 2, -3}}}).String())
	f.Add("not a mark")
	f.Fuzz(func(t *testing.T, text string) {
		m, err := ParseMark(text)
		if err == nil {
			m.Advance(markedTopology(), new(Progress))
		} else if !cluster.Is(err, cluster.BadRequest) {
			t.Errorf("got %v", err)
		}
	})
}
