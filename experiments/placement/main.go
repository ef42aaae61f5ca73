// Command placement compares ways to place 90 days of a fleet's files: by the hash alone, with more groups, by
// rotation, and by the hash with exceptions. See journal/placement-by-weight.md.
package main

import (
	"fmt"
	"log"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/tools/fleet"
)

const (
	week    = int64(placement.DefaultSlice)
	history = int64(90 * 24 * time.Hour)
	now     = int64(1_799_200_000e9)
	// weighed is how many devices are encoded, for an hour each. The others take their sizes in turn.
	weighed = 40
)

func main() {
	fmt.Println("| Fleet | Nodes | Devices | Hash | 1,024 groups | Rotation | Exceptions | Moved | Count | Plan | " +
		"One window: hash, exceptions | A year: worst, moved | A join moves: hash, rotation, exceptions |")
	for _, name := range []string{"scada", "mixed"} {
		sizes := deviceBytes(name)
		for _, nodes := range []int{16, 24, 48, 100, 300, 1000} {
			for _, devices := range slices.Compact([]int{40, 5 * nodes / 2, 40 * nodes}) {
				compare(name, sizes, nodes, devices)
			}
		}
	}
}

func newFleet(name string, devices int) *fleet.Fleet {
	f, err := fleet.New(name, devices, 1)
	if err != nil {
		log.Fatal(err)
	}
	return f
}

// deviceBytes returns the bytes that some devices store in a nanosecond.
func deviceBytes(name string) (sizes []float64) {
	f := newFleet(name, weighed)
	for d := range weighed {
		var b slice.Builder
		for field := range f.Fields() {
			if t, v := f.Append(nil, nil, d*f.Fields()+field, now, now+int64(time.Hour)); len(t) > 0 {
				b.Add(uint32(field), t, v)
			}
		}
		sizes = append(sizes, float64(len(b.Finish()))/float64(time.Hour))
	}
	return sizes
}

func topology(nodes, groups int) *cluster.Topology {
	list := make([]cluster.Node, nodes)
	for i := range list {
		list[i].Domain = fmt.Sprint(i % 50)
	}
	return placement.NewTopology(1, list, groups, placement.DefaultSlice)
}

func sharesOf(f *fleet.Fleet, sizes []float64, groups int, end int64) (shares []placement.Share) {
	rates := make([]float64, groups)
	for d := range f.Devices() {
		rates[cluster.HomeOf(f.Series(d*f.Fields()).Device, groups)] += sizes[d%len(sizes)]
	}
	for g, rate := range rates {
		for w := (end - history) / week; w*week < end && rate > 0; w++ {
			span := min(end, (w+1)*week) - max(end-history, w*week)
			shares = append(shares, placement.Share{Group: cluster.GroupID(g), Window: w, Bytes: int64(rate * float64(span))})
		}
	}
	return shares
}

type rule func(cluster.GroupID, int64) []cluster.NodeID

func ruleOf(t *cluster.Topology) rule { return placement.NewHolders(t).Of }

// rotation walks each group round the ring of nodes, from a start of its own, three nodes a window.
func rotation(t *cluster.Topology) rule {
	return func(g cluster.GroupID, w int64) (holders []cluster.NodeID) {
		for c := range cluster.Copies {
			holders = append(holders, cluster.NodeID((int(g)*len(t.Nodes)/len(t.Groups)+int(w)*cluster.Copies+c)%len(t.Nodes)+1))
		}
		return holders
	}
}

func fullest(nodes int, shares []placement.Share, of rule) float64 {
	load, total := make([]float64, nodes+1), 0.0
	for _, s := range shares {
		for _, n := range of(s.Group, s.Window) {
			load[n] += float64(s.Bytes)
			total += float64(s.Bytes)
		}
	}
	return slices.Max(load) * float64(nodes) / total
}

// moved returns the part of all bytes that two rules put on different nodes.
func moved(shares []placement.Share, before, after rule) float64 {
	var bytes, total float64
	for _, s := range shares {
		old := before(s.Group, s.Window)
		for _, n := range after(s.Group, s.Window) {
			total += float64(s.Bytes)
			if !slices.Contains(old, n) {
				bytes += float64(s.Bytes)
			}
		}
	}
	return bytes / total
}

func balanced(t *cluster.Topology, shares []placement.Share) *cluster.Topology {
	t = t.Next()
	t.Exceptions = placement.Balance(t, shares, nil)
	return t
}

func grown(t *cluster.Topology) *cluster.Topology {
	t = t.Next()
	t.Nodes = append(t.Nodes, cluster.Node{ID: cluster.NodeID(len(t.Nodes) + 1), Domain: "new"})
	return t
}

func compare(name string, sizes []float64, nodes, devices int) {
	f, groups := newFleet(name, devices), placement.DefaultGroups(nodes)
	plain, shares := topology(nodes, groups), sharesOf(f, sizes, groups, now)
	start := time.Now()
	even := balanced(plain, shares)
	took := time.Since(start).Round(time.Millisecond)
	lastFull := slices.DeleteFunc(slices.Clone(shares), func(s placement.Share) bool { return s.Window != now/week-1 })

	// Each day a day's files come and go, and the disks are weighed.
	worst, traffic := 0.0, 0.0
	for t, day := even, int64(1); day <= 365; day++ {
		today := sharesOf(f, sizes, groups, now+day*week/7)
		next := balanced(t, today)
		before, after := ruleOf(t), ruleOf(next)
		worst, traffic = max(worst, fullest(nodes, today, before)), traffic+moved(today, before, after)*90/365
		t = next
	}
	join := func(t *cluster.Topology, of func(*cluster.Topology) rule, then *cluster.Topology) float64 {
		return moved(shares, of(t), of(then)) * float64(nodes+1)
	}
	fmt.Printf("| %s | %d | %d | %.2f | %.2f | %.2f | %.2f | %.1f%% | %d | %v | %.1f, %.1f | %.2f, %.1f%% | %.1f, %.0f, %.1f |\n",
		name, nodes, devices, fullest(nodes, shares, ruleOf(plain)),
		fullest(nodes, sharesOf(f, sizes, placement.MaxGroups, now), ruleOf(topology(nodes, placement.MaxGroups))),
		fullest(nodes, shares, rotation(plain)), fullest(nodes, shares, ruleOf(even)),
		100*moved(shares, ruleOf(plain), ruleOf(even)), len(even.Exceptions), took,
		fullest(nodes, lastFull, ruleOf(plain)), fullest(nodes, lastFull, ruleOf(even)), worst, 100*traffic,
		join(plain, ruleOf, grown(plain)), join(plain, rotation, grown(plain)), join(even, ruleOf, balanced(grown(even), shares)))
}
