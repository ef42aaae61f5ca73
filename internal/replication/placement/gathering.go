package placement

import (
	"cmp"
	"math"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

// Plan is a next placement, without its generation, and the transfers that lead to it.
type Plan struct {
	Placement cluster.Placement
	Transfers []Transfer
}

// Transfer says that one group may get devices from another.
type Transfer struct{ From, To cluster.GroupID }

// CheckLabel fails unless devices can be placed by a label. The empty one places each by itself.
func CheckLabel(label string) error {
	const longest = 1024
	if label == series.NameLabel {
		return cluster.Errorf(cluster.BadRequest, "place-by: the series of a device always lie together, so it cannot be %s", label)
	}
	if len(label) > longest || !utf8.ValidString(label) {
		return cluster.Errorf(cluster.BadRequest, "place-by: want a label's name, of at most %d bytes of UTF-8", longest)
	}
	return nil
}

// NewPlacedTopology is NewTopology for a cluster that places its devices by a label, unless that is empty.
func NewPlacedTopology(clusterID uint64, nodes []cluster.Node, groups int, slice time.Duration, label string) *cluster.Topology {
	t := NewTopology(clusterID, nodes, groups, slice)
	if label == "" {
		return t
	}
	t.Cells = &cluster.Cells{PlaceBy: label}
	if FormCells(t) {
		domain := domainsOf(t)
		for g := range t.Groups {
			trio := trioOf(t, domain, cluster.GroupID(g))
			t.Groups[g].Replicas = slices.Concat(trio[g%len(trio):], trio[:g%len(trio)])
		}
		newPlanner(t).evenLeaders()
	}
	t.Cells.Placement = &cluster.Placement{Generation: t.Version, Map: DrawMap(t, nil), FirstHashed: groups, Hashed: groups}
	return t
}

// DrawMap divides the keys among the groups, so that each gets a like share of some devices. With none, it divides them evenly.
func DrawMap(t *cluster.Topology, byGroup [][]Chunk) cluster.Map {
	order := t.GroupIDs()[1:]
	slices.SortStableFunc(order, func(a, b cluster.GroupID) int { return cmp.Compare(CellOf(t, a), CellOf(t, b)) })
	m, chunks := cluster.Map{Label: t.Cells.PlaceBy}, inKeyOrder(byGroup...)
	total := sum(chunks)
	if total[Index] == 0 {
		for i, g := range order {
			m.Append(math.MaxUint64/uint64(len(order))*uint64(i)&^cluster.DeviceBits, g)
		}
		return m
	}
	// width is how many groups' worth a load is. Series count too, as new devices have few bytes yet.
	width := func(l Load) float64 {
		share := l[Index] / total[Index]
		if total[Bytes] > 0 {
			share = (share + 7*l[Bytes]/total[Bytes]) / 8
		}
		return float64(share * float64(len(order)))
	}
	at := func(position float64) cluster.GroupID { return order[min(int(position), len(order)-1)] }
	var position float64
	for from, to := 0, 0; from < len(chunks); from = to {
		for to++; to < len(chunks) && sameValue(chunks[to-1].First, chunks[to].First); to++ {
		}
		size := width(sum(chunks[from:to]))
		middle := at(position + float64(size/2))
		for i, c := range chunks[from:to] {
			group, key := at(position+float64(width(c.Load)/2)), c.First
			if size <= 1 || size*cellsPerShare*float64(CellCount(t)) <= float64(len(order)) && CellOf(t, group) != CellOf(t, middle) {
				group = middle
			}
			if i == 0 {
				key &^= cluster.DeviceBits
			}
			if from+i == 0 {
				key = 0
			}
			m.Append(key, group)
			position += width(c.Load)
		}
	}
	return m
}

// RoomToGather reports whether each group's index can take a share of all devices beside those that it has.
func RoomToGather(byGroup [][]Chunk) bool {
	var fullest, mean float64
	for _, chunks := range byGroup {
		load := sum(chunks)[Index]
		fullest, mean = max(fullest, load), mean+load/float64(len(byGroup))
	}
	return fullest+mean < fullIndex
}

// BeginGathering makes a map the goal of an unpublished topology, in which no group is splitting, no round is under way
// and no group is waiting. No device changes its home yet: see NextGathering.
func BeginGathering(t *cluster.Topology, goal cluster.Map) {
	next := &cluster.Placement{Generation: t.Version, Map: goal, Waiting: len(t.Groups), FirstHashed: t.Homes().First, Hashed: len(t.Groups)}
	if old := t.Cells.Placement; old != nil {
		next.Generation, next.Former, next.Hashed = old.Generation, old.Map, old.Hashed // groups may still know the last round by it
	}
	t.Cells.Placement, t.Cells.Failure = next, ""
}

// ToGather returns the groups that are yet to give up their former devices, in turn. If the change is called off, it
// returns those that are yet to get them back.
func ToGather(t *cluster.Topology) []cluster.GroupID {
	groups, waiting := t.GroupIDs()[1:], t.Cells.Placement.Waiting
	if t.CalledOff() {
		return groups[waiting:]
	}
	slices.Reverse(groups[:waiting])
	return groups[:waiting]
}

// NextGathering plans the round of so many of those.
func NextGathering(t *cluster.Topology, width int) Plan {
	old, groups := t.Cells.Placement, ToGather(t)
	groups = groups[:min(len(groups), width)]
	plan, mapped := Plan{Placement: *old}, make([]bool, len(t.Groups))
	next := &plan.Placement
	if !t.CalledOff() {
		next.Waiting -= len(groups)
	} else if next.Waiting += len(groups); next.Waiting == len(t.Groups) {
		next.Map, next.Waiting = old.Former, 0
	}
	if next.Waiting == 0 {
		next.Former = cluster.Map{}
	}
	for _, r := range old.Map.Regions {
		mapped[r.Group] = true
	}
	for _, other := range t.GroupIDs()[1:] {
		for _, former := range groups {
			switch {
			case former == other || !mapped[other]:
			case t.CalledOff():
				plan.Transfers = append(plan.Transfers, Transfer{other, former})
			default:
				plan.Transfers = append(plan.Transfers, Transfer{former, other})
			}
		}
	}
	return plan
}
