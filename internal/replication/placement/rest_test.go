package placement

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

// roughFleet is a few farms for each cell, weighed as roughly as real groups weigh them.
type roughFleet struct {
	random  *rand.Rand
	top     *cluster.Topology
	devices []testDevice
	homes   []cluster.GroupID
	packing []float64 // of each device, whose files get another size at each move
}

func newRoughFleet(seed uint64, nodes, farms int) *roughFleet {
	f := &roughFleet{random: rand.New(rand.NewPCG(seed, 3)), top: placedLayout(nodes, 3)}
	uneven, popular, full := f.random.Float64(), f.random.IntN(2) == 0, 0.4*f.random.Float64()
	for farm := range farms {
		size := int(20 * math.Pow(4, uneven*f.random.Float64()))
		load := Load{Index: full * float64(len(f.top.Groups)) / float64(40*farms), Reads: 0.1 / float64(size), Bytes: 1e9 * f.near(0.15)}
		if popular && farm == 0 {
			load[Reads] *= float64(farms)
		}
		for range size {
			key := series.NewDevice(map[string]string{"farm": fmt.Sprint(seed, "-", farm), "turbine": fmt.Sprint(len(f.devices))})
			f.devices, f.homes, f.packing = append(f.devices, testDevice{farm, key, load}), append(f.homes, f.top.Homes().Of(key)), append(f.packing, 1)
		}
	}
	return f
}

func (f *roughFleet) near(off float64) float64 { return 1 + off*(2*f.random.Float64()-1) }

// weigh has reads that waver. A group knows only the sum of its bytes, and divides that among its devices.
func (f *roughFleet) weigh() [][]Chunk {
	var packing, reads float64
	devices := slices.Clone(f.devices)
	for i, d := range devices {
		if i == 0 || d.farm != devices[i-1].farm {
			packing, reads = f.near(0.08), f.near(0.08)
		}
		if home := f.top.Homes().Of(d.key); home != f.homes[i] {
			f.homes[i], f.packing[i] = home, packing
		}
		devices[i].load[Bytes] *= f.packing[i]
		devices[i].load[Reads] *= reads
	}
	byGroup := weigh(f.top, devices)
	for _, chunks := range byGroup {
		each := sum(chunks)[Bytes] / float64(len(chunks)) * f.near(0.02)
		for i := range chunks {
			chunks[i].Load[Bytes] = each
		}
	}
	return byGroup
}

var restShapes = []struct{ nodes, farms int }{{18, 12}, {18, 5}, {12, 7}, {21, 12}, {36, 20}}

// A load that wavers around a limit may yet cause a late move, but not move after move.
func TestBalancingComesToRestThoughWeightsAreRough(t *testing.T) {
	const seeds, weighings, settled = 40, 150, 50
	for _, shape := range restShapes {
		var all float64
		var restless []uint64
		for seed := range uint64(seeds) {
			f, late := newRoughFleet(seed, shape.nodes, shape.farms), 0
			for i := range weighings {
				if plan := Regroup(f.top, f.weigh(), 1<<20, true); len(plan.Transfers) > 0 {
					if all += carryOut(t, f.top, plan, f.devices); i >= settled {
						late++
					}
				}
			}
			if late > 3 {
				restless = append(restless, seed)
			}
		}
		if t.Logf("%+v: a device moved %.2f times", shape, all/seeds); restless != nil {
			t.Errorf("%+v: devices keep moving with the seeds %v", shape, restless)
		}
	}
}

// The model is a fleet whose weights stay as they are. One round must leave it at rest, so that no device moves twice.
func TestOneRoundBalancesAFleet(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 4))
	for range 60 {
		nodes, farms, first := 12+random.IntN(60), 1+random.IntN(60), max(0, 2*random.Float64()-1)
		top, devices := placedLayout(nodes, 3), someFarms(farms, 30*nodes, first)
		carryOut(t, top, Regroup(top, weigh(top, devices), 1<<20, true), devices)
		if next := Regroup(top, weigh(top, devices), 1<<20, true); len(next.Transfers) > 0 {
			t.Errorf("%d nodes, %d farms, of which the first has %.2f: a second round has %d transfers", nodes, farms, first, len(next.Transfers))
		}
		if fullest, _ := fullestDisk(top, devices); fullest > 1.3 {
			t.Errorf("%d nodes, %d farms, of which the first has %.2f: a disk has %.2f times the mean", nodes, farms, first, fullest)
		}
	}
}

// Twelve farms have a history, and the keys between theirs are of a thousand that have only begun to write.
func TestATransferOfBytesTakesFewOtherSeriesAlong(t *testing.T) {
	for seed := range uint64(20) {
		f := &roughFleet{random: rand.New(rand.NewPCG(seed, 5)), top: placedLayout(18, 3)}
		for farm := range 1012 {
			load := Load{Index: 1e-3, Bytes: 1e3}
			if farm < 12 {
				load[Bytes] = 1e9 * f.near(0.3)
			}
			for range 4 {
				key := series.NewDevice(map[string]string{"farm": fmt.Sprint(seed, "-", farm), "turbine": fmt.Sprint(len(f.devices))})
				f.devices = append(f.devices, testDevice{farm, key, load})
			}
		}
		if moved := carryOut(t, f.top, Regroup(f.top, weigh(f.top, f.devices), 1<<20, true), f.devices); moved > 0.05 {
			t.Errorf("seed %d: %.2f of the devices moved", seed, moved)
		}
	}
}

// A giver keeps its series until the round ends, so it cannot use the room that they will leave.
func TestNoRoundOverfillsAnIndex(t *testing.T) {
	for seed := range uint64(100) {
		f := newRoughFleet(seed, 18, 12)
		var fullest float64
		for _, chunks := range weigh(f.top, f.devices) {
			fullest = max(fullest, sum(chunks)[Index])
		}
		for i := range f.devices {
			f.devices[i].load[Index] /= fullest
		}
		byGroup := weigh(f.top, f.devices)
		plan, held := Regroup(f.top, byGroup, 1<<20, true), make([]float64, len(byGroup))
		for _, c := range slices.Concat(byGroup...) {
			if held[c.Group] += c.Load[Index]; plan.Placement.Map.At(c.First) != c.Group {
				held[plan.Placement.Map.At(c.First)] += c.Load[Index]
			}
		}
		if slices.Max(held) > 1.001 {
			t.Errorf("seed %d: an index would be %.2f full", seed, slices.Max(held))
		}
	}
}
