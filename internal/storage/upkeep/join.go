package upkeep

import (
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/state"
)

// joinPeriods is how many times QuietAfter a call of Join lasts. Senders wait up to about that long between repeats.
const joinPeriods = 12

// Joined returns what the index will be if Join is called until then.
func (s *Scheduler) Joined() state.Joined { return s.state.Joined(s.current(), int64(s.FilePoints)) }

// Join has the files of each small window merged, quiet or not, since writes need the room that they take in the index.
func (s *Scheduler) Join() {
	s.joinUntil.Store(int64(s.Runtime.Now() + joinPeriods*s.QuietAfter))
	s.state.UnsettleLoose(s.current(), int64(s.FilePoints))
}

// current returns the window that live points go to.
func (s *Scheduler) current() int64 { return cluster.WindowOf(s.Present(), s.Layout().SliceNanos) }
