package upkeep

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/storage/state"
)

// runsOf counts how often some merges read each series of each input.
func runsOf(merges ...*manifest.Merge) map[string]int {
	runs := map[string]int{}
	for _, m := range merges {
		for _, of := range m.Series {
			for _, input := range of.Files {
				runs[fmt.Sprint(m.Inputs[input].ID, " ", of.Series)]++
			}
		}
	}
	return runs
}

// someMerge has inputs of a whole window, some of them dense, and one that has no series left.
func someMerge(random *rand.Rand, filePoints int64) (m *manifest.Merge, files []*file) {
	m, inputs := &manifest.Merge{Sift: true}, map[uint32][]int{}
	for i := range 2 + random.IntN(8) {
		first := random.Uint32N(1000)
		extent := cluster.Extent{Last: weekLength - 1, FirstSeries: first, LastSeries: first + random.Uint32N(300)}
		ref := cluster.FileRef{ID: cluster.FileID{Job: uint64(i)}}
		files = append(files, &file{
			FileInfo:    state.FileInfo{Ref: &ref, Points: filePoints >> random.IntN(6), Extent: extent},
			FirstSeries: extent.FirstSeries, LastSeries: extent.LastSeries,
		})
		for m.Inputs = append(m.Inputs, ref); i > 0 && first <= extent.LastSeries; first += 1 + random.Uint32N(3) {
			inputs[first] = append(inputs[first], i)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(inputs)) {
		m.Series = append(m.Series, manifest.MergeSeries{Series: id, Files: inputs[id]})
	}
	return m, files
}

func TestTheMergesOfStripesTakeEachRunOnceAndReplaceAllInputs(t *testing.T) {
	const filePoints = 1 << 20
	members := make([]cluster.Node, 18)
	for i := range members {
		members[i].Domain = fmt.Sprint(i % 3)
	}
	l, striped := placement.NewLayout(placement.NewPlacedTopology(1, members, 18, placement.DefaultSlice, "farm")), 0
	for seed := range uint64(300) {
		m, files := someMerge(rand.New(rand.NewPCG(seed, 1)), filePoints)
		want, replaced := runsOf(m), map[cluster.FileID]bool{}
		var parts []*manifest.Merge
		for _, part := range byStripe(l, m, files, filePoints) {
			parts = append(parts, part.Merge)
			for _, input := range part.Inputs {
				replaced[input.ID] = true
			}
			for i := 0; part.Stripe != 0 && i < len(part.Series); i++ {
				at, _ := slices.BinarySearch(part.Cuts, part.Series[i].Series+1)
				extent := cluster.Extent{Last: weekLength - 1, FirstSeries: part.Cuts[at-1], LastSeries: part.Cuts[at] - 1}
				if striped++; l.StripeOf(&cluster.FileRef{Stage: cluster.Finished}, 0, extent) != part.Stripe {
					t.Fatalf("seed %d: a file of stripe %d may have %+v", seed, part.Stripe, extent)
				}
			}
		}
		if !maps.Equal(runsOf(parts...), want) || len(replaced) != len(files) {
			t.Fatalf("seed %d: the merges take other runs, or replace only %d of %d inputs", seed, len(replaced), len(files))
		}
	}
	if striped == 0 {
		t.Error("no series had a stripe")
	}
}

// In a cell, the first and the third span have the same holders, and only their stripes keep the series off those.
func TestNoMergeGathersASeriesThatOnlyStripesKeepSpread(t *testing.T) {
	s := newShelf(t, 6, 1000)
	s.rule.holders = func(window int64) []cluster.NodeID {
		return [][]cluster.NodeID{{1, 2, 3}, {4, 5, 6}}[cluster.SpanAround(window, cluster.SpanStep).Pivot()&1]
	}
	s.load([]life{{0, 3, 2}}, 0)
	s.load([]life{{8, 11, 2}}, 0)
	if s.settle(); len(s.files) != 2 {
		t.Errorf("the series has %d slices, want 2", len(s.files))
	}
}
