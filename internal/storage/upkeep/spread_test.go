package upkeep

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/placement"
)

// wholeOn names the nodes that have all of the first series, if there are any.
func (s *shelf) wholeOn() error {
	if nodes := s.holdersOfAll(0); len(nodes) > 0 {
		return fmt.Errorf("%d nodes have the whole series", len(nodes))
	}
	return nil
}

func TestAFourthNodeLeavesNoneWithAWholeSeries(t *testing.T) {
	const now = 6 * cluster.WidestSpan
	lives := []life{{12, 115, 1}}
	four := newShelf(t, 4, now)
	four.load(lives, 0)
	if four.settle(); four.wholeOn() != nil {
		t.Fatal("with four nodes from the start,", four.wholeOn())
	}
	grown := newShelf(t, 3, now)
	grown.load(lives, 0)
	grown.settle()
	grown.rule.holders = four.rule.holders
	grown.settle()
	if err := grown.wholeOn(); err != nil {
		t.Error("after the fourth node came,", err)
	}
}

func TestABackfillLeavesNoNodeWithAWholeSeries(t *testing.T) {
	const now, first, last = 6 * cluster.WidestSpan, cluster.WidestSpan + 4, cluster.WidestSpan + 60
	atOnce := newShelf(t, 6, now)
	atOnce.load([]life{{first, last, 1}}, 0)
	if atOnce.settle(); atOnce.wholeOn() != nil {
		t.Fatal("after one load,", atOnce.wholeOn())
	}
	s := newShelf(t, 6, now)
	s.load([]life{{first, first, 1}}, 0)
	s.load([]life{{last, last, 1}}, 0)
	s.settle()
	s.load([]life{{first, last, 1}}, 1)
	s.settle()
	if err := s.wholeOn(); err != nil {
		t.Error("after the backfill,", err)
	}
}

// Any slices may come from a restore or an earlier release, so the loads here are sealed into any span.
func TestNoNodeKeepsAWholeSeriesWhateverItsPast(t *testing.T) {
	const now = 8 * cluster.WidestSpan
	for seed := range uint64(150) {
		rng := rand.New(rand.NewPCG(seed, 1))
		s, loaded := newShelf(t, 1+rng.IntN(9), now), map[uint32]map[int64]bool{}
		for step := range int64(6) {
			nodes := 1 + rng.IntN(9)
			s.rule.holders = newShelf(t, nodes, now).rule.holders
			series, length := uint32(rng.IntN(3)), []int64{1, 4, 16, 64}[rng.IntN(4)]
			first, gap := 100+rng.Int64N(100), []int64{1, 1, 8, 56}[rng.IntN(4)]
			if loaded[series] == nil {
				loaded[series] = map[int64]bool{}
			}
			for window, last := first, first+rng.Int64N(80); window <= last; window += gap {
				s.index++
				s.write(cluster.SpanAround(window, length), s.index, map[uint32][]int64{series: {window*testSliceNanos + step}})
				loaded[series][window] = true
			}
			s.settle()
			for series, windows := range loaded {
				if common := s.holdersOfAll(series); nodes > 3 && isLong(windows) && len(common) > 0 {
					t.Fatalf("seed %d, step %d: of %d nodes, %v have all of series %d, in %v", seed, step, nodes, common, series, s.spansOf(series))
				}
			}
		}
	}
}

func isLong(windows map[int64]bool) bool {
	for first := range windows {
		count := int64(1)
		for windows[first+count] {
			count++
		}
		if count >= placement.LongSeries {
			return true
		}
	}
	return false
}

func TestALongHistoryIsNotRewrittenWhenTheClusterChanges(t *testing.T) {
	s := newShelf(t, 3, 1560)
	s.load([]life{{0, 1559, 4}}, 0)
	s.settle()
	for _, nodes := range []int{4, 5, 6, 5, 4} {
		s.rule.holders, s.rewritten = newShelf(t, nodes, 1560).rule.holders, 0
		if s.settle(); s.rewritten > 0 {
			t.Errorf("on %d nodes, %d points were rewritten", nodes, s.rewritten)
		}
	}
}
