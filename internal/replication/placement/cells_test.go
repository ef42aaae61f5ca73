package placement

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

const testWindows = 13

func placedLayout(nodes, domains int) *cluster.Topology {
	return NewPlacedTopology(1, layout(nodes, domains).Nodes, DefaultGroups(nodes), DefaultSlice, "farm")
}

func TestCellsOfVersion6HaveNoTwoWindowsInARow(t *testing.T) {
	for _, size := range [][2]int{{12, 3}, {12, 12}, {48, 3}, {96, 3}} {
		checkCells(t, NewPlacedTopology(1, oldLayout(size[0], size[1]).Nodes, DefaultGroups(size[0]), DefaultSlice, "farm"), true)
	}
}

// checkCells fails unless all copies span the domains, and no node has two spans in a row. Without faults, a group must lie in its cell.
func checkCells(t *testing.T, top *cluster.Topology, faultless bool) {
	t.Helper()
	h := NewHolders(top)
	for _, g := range top.GroupIDs()[1:] {
		checkCopies(t, top, top.Groups[g].Replicas)
		used := top.Groups[g].Replicas
		for w := -2 * h.together; w < 4*h.together; w++ {
			holders := h.Of(g, w)
			checkCopies(t, top, holders)
			if slices.ContainsFunc(h.Of(g, w+h.together), func(n cluster.NodeID) bool { return slices.Contains(holders, n) }) {
				t.Fatalf("group %d has window %d on %v, and the next on %v", g, w, holders, h.Of(g, w+h.together))
			}
			used = slices.Concat(used, holders)
		}
		if faultless && slices.ContainsFunc(used, func(n cluster.NodeID) bool { return CellOfNode(top, n) != CellOf(top, g) }) {
			t.Fatalf("group %d of cell %d lies on %v, and the trios are %v", g, CellOf(top, g), used, top.Cells.Trios)
		}
	}
}

func reform(t *testing.T, top *cluster.Topology) (moves int) {
	t.Helper()
	if FormCells(top); FormCells(top) {
		t.Fatalf("the trios keep changing: %v", top.Cells.Trios)
	}
	return settle(t, top)
}

func TestCellsFollowTheNodes(t *testing.T) {
	for _, domains := range []int{1, 2, 3, 4, 7, 100} {
		top := placedLayout(12, domains)
		check := func() {
			t.Helper()
			trios := len(top.Cells.Trios)
			if moves, most := reform(t, top), 5*len(top.Groups)/(trios-1)+ControlVoters; moves > most {
				t.Errorf("%d domains: one change of %d nodes moved %d replicas, want at most %d", domains, len(activeNodes(top)), moves, most)
			}
			if checkCells(t, top, true); len(top.Cells.Trios) != len(activeNodes(top))/3 {
				t.Fatalf("%d nodes in %d domains have the trios %v", len(activeNodes(top)), domains, top.Cells.Trios)
			}
		}
		for check(); len(top.Nodes) < 40; check() {
			top = grow(top, fmt.Sprint(len(top.Nodes)%domains))
		}
		for i := 0; len(activeNodes(top)) > 12; i++ {
			top = top.Next()
			top.Nodes[i].State = cluster.Draining
			check()
		}
		top.Nodes[len(top.Nodes)-1].State = cluster.Draining
		if reform(t, top); CellCount(top) != 0 {
			t.Errorf("11 nodes have the trios %v", top.Cells.Trios)
		}
	}
}

func TestCellsTakeInANewDomain(t *testing.T) {
	for _, domains := range []int{1, 2, 3} {
		top := placedLayout(12, domains)
		for range 6 {
			top = grow(top, "new")
		}
		if reform(t, top); len(top.Cells.Trios) != 6 {
			t.Fatalf("18 nodes have the trios %v", top.Cells.Trios)
		}
		checkCells(t, top, true)
	}
}

func TestNoNodeOfACellHoldsAWholeSeriesInUnevenDomains(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		var nodes []cluster.Node
		for domain := range 3 + random.IntN(3) {
			nodes = append(nodes, slices.Repeat([]cluster.Node{{Domain: fmt.Sprint(domain)}}, 2+random.IntN(8))...)
		}
		random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		top := NewPlacedTopology(1, nodes, DefaultGroups(len(nodes)), DefaultSlice, "farm")
		checkCells(t, top, CellCount(top) > 0)
	}
}

func TestADeadNodesCopiesGoAllOverTheCluster(t *testing.T) {
	for _, c := range []struct {
		version         cluster.Version
		windows         int64
		takers, senders int
		unmet           bool
	}{
		{cluster.Version7, testWindows, 20, 4, false},
		{cluster.NewestVersion, 2 * cluster.SpanStep * cluster.Copies, 26, 8, false}, // until each domain has had the third copies
		{cluster.NewestVersion, testWindows, 18, 8, false},
		{cluster.NewestVersion, testWindows, 26, 8, true},
	} {
		top := placedLayout(96, 3)
		top.ClusterVersion = c.version
		before := NewHolders(top)
		top = top.Next()
		top.Nodes[20].State = cluster.Dead
		reform(t, top)
		checkCells(t, top, false)
		after, takers, senders := NewHolders(top), []cluster.NodeID{}, []cluster.NodeID{}
		for _, g := range top.GroupIDs()[1:] {
			for w := range c.windows {
				for stripe, was := range setsOf(before, g, w) {
					now := after.OfStripe(g, w, cluster.Stripe(stripe))
					if gained := except(now, was); len(gained) > 1 || len(gained) > 0 && !slices.Contains(was, 21) {
						t.Fatalf("a window went from %v to %v", was, now)
					} else if len(gained) > 0 {
						takers, senders = distinct(takers, gained), distinct(senders, without(was, 21))
					}
				}
			}
		}
		var broken error
		if len(takers) < c.takers || len(senders) < c.senders {
			broken = fmt.Errorf("at version %d, only %d nodes take copies, from %d", c.version, len(takers), len(senders))
		}
		if c.unmet {
			knownbug.Expect(t, "anchors_spread_less_evenly", broken, `.* only 18 nodes take copies, from \d+`)
		} else if broken != nil {
			t.Error(broken)
		}
		top.Nodes[20].State = cluster.Active
		reform(t, top)
		checkCells(t, top, true)
	}
}

// testDevice is a turbine, and what it costs.
type testDevice struct {
	farm int
	key  string
	load Load
}

// someFarms has sizes that vary tenfold, and devices that vary threefold. The first farm has a share of all devices.
func someFarms(farms, devices int, first float64) (all []testDevice) {
	random := rand.New(rand.NewPCG(uint64(farms), 2))
	for farm := range farms {
		size := (1 - first) * float64(devices) / float64(farms) * math.Pow(10, random.Float64()) / 3.9
		if farm == 0 && first > 0 {
			size = first * float64(devices)
		}
		for range int(math.Ceil(size)) {
			key := series.NewDevice(map[string]string{"farm": fmt.Sprint(farm), "turbine": fmt.Sprint(len(all))})
			all = append(all, testDevice{farm, key, Load{Index: 1e-5, Bytes: 1e9 * (1 + 2*random.Float64())}})
		}
	}
	return all
}

func weigh(top *cluster.Topology, devices []testDevice) [][]Chunk {
	chunks, by := make([][]Chunk, len(top.Groups)), cluster.Map{Label: top.Cells.PlaceBy}
	for _, d := range devices {
		g := top.Homes().Of(d.key)
		chunks[g] = append(chunks[g], Chunk{by.Key(d.key), by.Key(d.key), g, d.load})
	}
	for g := range chunks {
		chunks[g] = inKeyOrder(chunks[g])
	}
	return chunks
}

// carryOut fails if a device changes its home by no transfer of the plan. It returns the share of devices that moved.
func carryOut(t *testing.T, top *cluster.Topology, plan Plan, devices []testDevice) (moved float64) {
	t.Helper()
	before, listed := top.Homes(), map[Transfer]bool{}
	for _, one := range plan.Transfers {
		if listed[one] {
			t.Fatalf("%v comes twice", one)
		}
		listed[one] = true
	}
	top.Cells.Placement = &plan.Placement
	for _, d := range devices {
		if one := (Transfer{before.Of(d.key), top.Homes().Of(d.key)}); one.From != one.To {
			if moved += 1 / float64(len(devices)); !listed[one] {
				t.Fatalf("the plan lacks the transfer %v", one)
			}
		}
	}
	return moved
}

func regroupFully(t *testing.T, top *cluster.Topology, devices []testDevice) (moved float64, rounds int) {
	t.Helper()
	for ; top.Cells.Placement.Waiting > 0; moved += carryOut(t, top, NextGathering(top, 4), devices) {
	}
	for ; ; rounds++ {
		plan := Regroup(top, weigh(top, devices), 1<<20, true)
		if len(plan.Transfers) == 0 {
			return moved, rounds
		}
		if moved += carryOut(t, top, plan, devices); rounds > 200 {
			t.Fatalf("devices keep moving: %v", plan.Transfers)
		}
	}
}

// fullestDisk returns its bytes over the mean, or its domain's if that is more, once exceptions have been made, and the share of the copies
// that those take from their cells.
func fullestDisk(top *cluster.Topology, devices []testDevice) (fullest, excepted float64) {
	var shares []Share
	for g, chunks := range weigh(top, devices) {
		for w := range int64(testWindows * min(1, len(chunks))) {
			shares = append(shares, Share{Group: cluster.GroupID(g), Window: w, Bytes: int64(sum(chunks)[Bytes] / testWindows)})
		}
	}
	top.Exceptions = Balance(top, shares, nil)
	b := newBalancer(top, shares)
	for n, held := range b.held {
		for _, s := range held {
			if CellCount(top) > 0 && CellOfNode(top, cluster.NodeID(n)) != CellOf(top, s.group) {
				excepted += s.bytes / b.mean / float64(len(b.nodes))
			}
		}
	}
	for _, n := range b.nodes { // each of the three domains has a third of the copies
		fullest = max(fullest, b.load[n]/b.mean*min(1, float64(3*b.domain.count(b.nodes, n))/float64(len(b.nodes))))
	}
	return fullest, excepted
}

func cellsByFarm(top *cluster.Topology, devices []testDevice) map[int][]int {
	cells := map[int][]int{}
	for _, d := range devices {
		if cell := CellOf(top, top.Homes().Of(d.key)); !slices.Contains(cells[d.farm], cell) {
			cells[d.farm] = append(cells[d.farm], cell)
		}
	}
	return cells
}

// checkBalance also fails if a farm lies in many more cells than it would fill.
func checkBalance(t *testing.T, name string, top *cluster.Topology, devices []testDevice) {
	t.Helper()
	moved, rounds := regroupFully(t, top, devices)
	fullest, excepted := fullestDisk(top, devices)
	bytes, total, spread := map[int]float64{}, 0.0, 0
	for _, d := range devices {
		bytes[d.farm], total = bytes[d.farm]+d.load[Bytes], total+d.load[Bytes]
	}
	for farm, cells := range cellsByFarm(top, devices) {
		fills := bytes[farm] / total * float64(CellCount(top))
		if spread += len(cells); len(cells) > 1+int(3*fills) {
			t.Errorf("%s: farm %d would fill %.2f cells, and lies in %d", name, farm, fills, len(cells))
		}
	}
	t.Logf("%s: %d rounds moved %.2f of the devices; %.2f cells a farm, %d regions; fullest disk %.2f, with %.1f%% of the copies outside their cells",
		name, rounds, moved, float64(spread)/float64(len(bytes)), len(top.Cells.Placement.Map.Regions), fullest, 100*excepted)
	if fullest > tooFull {
		t.Errorf("%s: a disk has %.2f times the mean", name, fullest)
	}
}

func TestFarmsTakeFewCellsAndFillTheDisksEvenly(t *testing.T) {
	for _, c := range []struct {
		nodes, farms int
		first        float64
	}{{6, 5, 0}, {14, 10, 0}, {15, 1, 1}, {24, 20, 0.5}, {96, 1, 1}, {96, 20, 0}, {96, 100, 0}, {96, 100, 0.3}, {96, 4000, 0}, {300, 200, 0.05}} {
		name, devices := fmt.Sprintf("%+v", c), someFarms(c.farms, 40*c.nodes, c.first)
		checkBalance(t, name+" from birth", placedLayout(c.nodes, 3), devices)

		top := layout(c.nodes, 3)
		top.Cells = &cluster.Cells{PlaceBy: "farm"}
		FormCells(top)
		BeginGathering(top, DrawMap(top, weigh(top, devices)))
		checkBalance(t, name+" turned on", top, devices)

		for range c.nodes / 6 * 3 {
			top = grow(top, fmt.Sprint(len(top.Nodes)%3))
		}
		FormCells(top)
		checkBalance(t, name+" grown", top, devices)
	}
}

// With one group a node and two spans, a span of a large farm is more than a disk's share.
func TestFewFarmsFillAThousandDisksEvenly(t *testing.T) {
	t.Parallel()
	top, devices := placedLayout(1000, 3), someFarms(400, 14000, 0)
	regroupFully(t, top, devices)
	for first := range int64(cluster.SpanStep) {
		var shares []Share
		for g, chunks := range weigh(top, devices) {
			for w := range int64(5 * min(1, len(chunks))) {
				shares = append(shares, Share{Group: cluster.GroupID(g), Window: first + w, Bytes: int64(sum(chunks)[Bytes])})
			}
		}
		top.Exceptions = Balance(top, shares, nil)
		if b := newBalancer(top, shares); slices.Max(b.load) > tooFull*b.mean {
			t.Errorf("from window %d on, a disk has %.2f times the mean", first, slices.Max(b.load)/b.mean)
		}
	}
}

func TestABusyFarmTakesSeveralCells(t *testing.T) {
	for name, cost := range map[string]Load{"reads": {Reads: 12}, "series": {Index: 20}} {
		top, devices := placedLayout(96, 3), someFarms(100, 4000, 0.02)
		regroupFully(t, top, devices)
		if cells := cellsByFarm(top, devices)[0]; len(cells) != 1 {
			t.Fatalf("a quiet farm lies in the cells %v", cells)
		}
		for i := range devices[:80] {
			devices[i].load.add(cost, 1.0/80)
		}
		regroupFully(t, top, devices)
		if cells := cellsByFarm(top, devices)[0]; len(cells) < 6 {
			t.Errorf("a farm with many %s lies in the cells %v", name, cells)
		}
		for g, chunks := range weigh(top, devices) {
			if load := sum(chunks); load[Index] > 0.6 || load[Reads] > 1 {
				t.Errorf("with many %s, group %d has the load %v", name, g, load)
			}
		}
		if fullest, _ := fullestDisk(top, devices); fullest > tooFull {
			t.Errorf("with many %s, a disk has %.2f times the mean", name, fullest)
		}
	}
}

func TestFilesReturnToTheirCells(t *testing.T) {
	top, devices := placedLayout(48, 3), someFarms(40, 2000, 0)
	_, before := fullestDisk(top, devices)
	regroupFully(t, top, devices)
	var after float64
	for range 5 {
		_, after = fullestDisk(top, devices)
	}
	if before < 0.05 || after > before/3 {
		t.Errorf("%.3f of the copies were outside their cells, and %.3f are once the devices are balanced", before, after)
	}
}

// A group that has yet to settle the last round would take a later generation for its failure.
func TestANewMapChangesNoHomeAndNoGeneration(t *testing.T) {
	top, devices := placedLayout(12, 3).Next(), someFarms(10, 200, 0)
	before := top.Homes()
	BeginGathering(top, DrawMap(top, weigh(top, devices)))
	moved := slices.ContainsFunc(devices, func(d testDevice) bool { return before.Of(d.key) != top.Homes().Of(d.key) })
	if moved || top.Generation() != before.Generation() {
		t.Errorf("generation %d became %d; devices moved: %v", before.Generation(), top.Generation(), moved)
	}
}
