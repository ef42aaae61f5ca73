package upkeep

import (
	"fmt"
	"testing"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/model/cluster"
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
	knownbug.Expect(t, "spans_are_never_cut_for_spread", grown.wholeOn(), "2 nodes have the whole series")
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
	knownbug.Expect(t, "spans_are_never_cut_for_spread", s.wholeOn(), "3 nodes have the whole series")
}
