package state

import (
	"slices"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/retention"
)

// A rename brings raw points before their statistics, so a rule may count final windows as left out that are yet to come.
// The entry that brings them has it look again.

func (s *State) checkCarriedWrite(w *Write) {
	if w.By == ResultsWriter && len(s.watches.claims) > 0 && !s.losses.byID.empty() {
		s.eachColumn(func(r *record, col *batch.Reader) { s.checkLeftOut(r, col.T[0], col.T[len(col.T)-1]) })
	}
}

func (s *State) checkCarriedFiles(files []manifest.Built) {
	for i := 0; i < len(files) && len(s.watches.claims) > 0; i++ {
		for _, run := range files[i].Runs {
			for id := range run.EachSeries {
				s.checkLeftOut(s.index.byID(id), run.First, run.Last)
			}
		}
	}
}

// checkLeftOut has rules compare the statistics in [first, last] that a series' record has as single lost ones.
func (s *State) checkLeftOut(r *record, first, last int64) {
	if lost := s.lostNow(r).Spans; lost.Meets(first, last) && s.watches.windowOf(r) > 0 {
		s.checkSent(r, slices.DeleteFunc(slices.Clone(lost), func(span retention.Span) bool {
			return span.First != span.Last || span.First < first || span.Last > last
		}))
	}
}
