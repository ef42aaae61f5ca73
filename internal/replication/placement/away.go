package placement

import (
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
)

// A cell's halves take turns, so one half would have all of a series that skips every other span, and six nodes allow
// no other way. One span of such a series therefore lies away, on the same half of the next cell.

// LongSeries is the fewest windows of a series for which one is sent away. Sparse series lie on one half by chance, and
// with fewer windows so many of them would that cells would no longer keep charts on few nodes.
const LongSeries = 8

// SendAway changes the cell of each share that is Confining, in an unpublished topology.
func SendAway(t *cluster.Topology, shares []Share) {
	var away, unstriped []cluster.GroupWindow
	h := NewHolders(t)
	for _, s := range h.byPivot(shares) {
		if w := (cluster.GroupWindow{Group: s.Group, Window: s.Window}); slices.Contains(t.Cells.Away, w) != s.Confining {
			away = append(away, w)
		} else if h.striping && (s.Confining || slices.Contains(t.Cells.Unstriped, w)) {
			unstriped = append(unstriped, w)
		}
		if s.Confining { // these were made for its former holders
			t.Exceptions = slices.DeleteFunc(slices.Clone(t.Exceptions), func(e cluster.Exception) bool {
				return e.Group == s.Group && (e.Window == s.Window || slices.Contains(h.beside(s.Window), e.Window))
			})
		}
	}
	if len(away)+len(unstriped) <= maxExceptions {
		t.Cells.Away, t.Cells.Unstriped = away, unstriped
	}
}

// awayTrio returns the first of the next cell.
func awayTrio(trio, trios int) int { return 2 * ((cellOf(trio, trios) + 1) % (trios / 2)) }
