package backup

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
)

// noteWatch clears Topology.LeftBehind once the command has had time to read it, unless the upgrade is complete. See
// Topology.SetReached for why.
type noteWatch struct{ due time.Duration }

func (w *noteWatch) look(ctx context.Context, s *Service) {
	const kept = 30 * time.Second
	stale := func(t *cluster.Topology) bool {
		return t.LeftBehind != "" && t.Standby == nil && !t.Has(cluster.Release61)
	}
	switch now := s.Runtime.Now(); {
	case !stale(s.Control.Topology()):
		w.due = 0
	case w.due == 0:
		w.due = now + kept
	case now >= w.due:
		ctx, cancel := s.Runtime.WithTimeout(ctx, briefly)
		defer cancel()
		_ = s.Control.Edit(ctx, func(t *cluster.Topology) error { // or at the next look
			if stale(t) {
				t.LeftBehind = ""
			}
			return nil
		})
	}
}
