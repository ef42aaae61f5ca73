package state

import "github.com/shardline/shardline/internal/format/batch"

// replay records a point that is stored already.
func (r *Receipt) replay(ordinal uint32) {
	r.Replays++
	r.Replayed.Add(ordinal)
}

// recentReplays keeps the Replayed of the latest receipts, for a part that is sent again to a new leader.
type recentReplays struct {
	byID  map[WriteID]batch.Stretches
	order []WriteID
	bytes int
}

func replayBytes(s batch.Stretches) int { return 64*min(1, len(s)) + 4*cap(s) }

func (rr *recentReplays) add(r *Receipt) {
	if len(r.Replayed) == 0 {
		return
	}
	for ; rr.bytes > maxListBytes; rr.order = rr.order[1:] {
		rr.bytes -= replayBytes(rr.byID[rr.order[0]])
		delete(rr.byID, rr.order[0])
	}
	if rr.byID == nil {
		rr.byID = map[WriteID]batch.Stretches{}
	}
	rr.bytes += replayBytes(r.Replayed) - replayBytes(rr.byID[r.ID])
	rr.byID[r.ID], rr.order = r.Replayed, append(rr.order, r.ID)
}

// Replayed returns which points a receipt counts as replays, or nothing if the replica no longer knows.
func (s *State) Replayed(r *Receipt) batch.Stretches {
	if r.Replays == 0 || r.Replayed != nil {
		return r.Replayed
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.receipts.replayed.byID[r.ID]
}
