package backup

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
)

// upgradeWatch makes up for release 0.6.0, which can clear no field of a topology that has one which it does not know.
// Until the upgrade is complete, every node ends a promotion that its leader does not, and takes such fields away
// once they have served.
type upgradeWatch struct{ release, note overdue }

// overdue is when something that stays so must be seen to, or zero.
type overdue time.Duration

func (o *overdue) after(wait, now time.Duration, so bool) bool {
	if !so {
		*o = 0
	} else if *o == 0 {
		*o = overdue(now + wait)
	}
	return so && now >= time.Duration(*o)
}

func (w *upgradeWatch) look(ctx context.Context, s *Service) {
	const noteKept = 30 * time.Second // for the command to read it
	t, now := s.Control.Topology(), s.Runtime.Now()
	if t.Has(cluster.Version6) {
		return
	}
	ctx, cancel := s.Runtime.WithTimeout(ctx, briefly)
	defer cancel()
	if w.release.after(pollEvery, now, t.Standby != nil && t.Standby.Stage == cluster.Releasing) {
		_ = (&follower{Service: s, standsIn: true}).turn(ctx, t.Standby) // or at the next look
	}
	noteDue := w.note.after(noteKept, now, hasSpentNote(t))
	if noteDue || hasSpentMark(t) {
		_ = s.Control.Edit(ctx, func(t *cluster.Topology) error { // likewise
			if noteDue && hasSpentNote(t) {
				t.LeftBehind = ""
			}
			if hasSpentMark(t) {
				t.Standby.Reached = cluster.BackupMark{}
			}
			return nil
		})
	}
}

func hasSpentNote(t *cluster.Topology) bool { return t.LeftBehind != "" && t.Standby == nil }

// hasSpentMark holds once a node of 0.6.0 has ended a round.
func hasSpentMark(t *cluster.Topology) bool {
	return t.Standby != nil && !t.Standby.Reached.IsZero() && t.Standby.Reached != t.Standby.LastShown()
}
