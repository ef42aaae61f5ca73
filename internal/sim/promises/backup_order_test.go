package promises

import (
	"context"
	"errors"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/node"
)

func (r *rig) writePoint(device string, at int64) error {
	var b batch.Builder
	b.AddColumn(device, "power", []int64{at}, []float64{1}, 0)
	return r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error {
		_, err := n.Writer.Write(ctx, b.SplitBy(n.Control.WriteHomes()))
		return err
	})
}

// overlap holds a backup up just before its end, while a change and a second backup are made. The first has the faster clock.
// It returns the backup that is then listed last.
func (r *rig) overlap(change func()) (last string) {
	held, released := false, false
	r.bendStores(bentStore{lost: func(key string) bool {
		if !held && strings.HasSuffix(key, ".json") {
			for held = true; !released; {
				r.Machines[0].Process.Sleep(10 * time.Millisecond)
			}
		}
		return false
	}}, r.Machines...)
	r.Machines[0].Process.Skew = time.Minute
	r.World.Main().Go(func() {
		for !held {
			r.Sleep(10 * time.Millisecond)
		}
		change()
		_, err := r.try(r.Machines[1], backups.Request{Action: backups.Create})
		r.Must(err)
		released = true
	})
	_, err := r.try(r.Machines[0], backups.Request{Action: backups.Create})
	r.Must(err)
	listed, err := r.try(r.Any(), backups.Request{Action: backups.List})
	r.Must(err)
	return listed.Backups[len(listed.Backups)-1].ID
}

func TestTheNewestOfOverlappingBackupsHasTheLatestSnapshot(t *testing.T) {
	t.Parallel()
	onThreeNodes(t, func(r *rig) {
		r.Must(r.writePoint(device(0), 1))
		last := r.overlap(func() { r.Must(r.writePoint(device(1), 1)) })
		if got := len(r.readBackups()[last]); got != 2 {
			r.World.Failf("the newest backup has %d of 2 series", got)
		}
	})
}

func (s *secondSite) promote() (last *admin.Standby) {
	s.promoting = true
	s.order(admin.StandbyChange{Promote: admin.PromoteNewest})
	s.Await(20*time.Minute, func() error {
		return s.on(s.Any(), requestLimit, func(ctx context.Context, n *node.Node) (err error) {
			if last, err = n.Standby(ctx); err == nil && last.From != "" {
				return errors.New("it is still a standby: " + last.Trouble)
			}
			return err
		})
	})
	return last
}

func (s *secondSite) mustShow(backup int) {
	got, err := s.everyPoint(s.Any())
	if s.Must(err); !maps.Equal(got, s.past[backup].points) {
		s.World.Failf("the cluster does not show backup %d: %s; the standby is %+v", backup, s.past.nearest(got), s.topology().Standby)
	}
}

func TestAStandbyGoesBackOnlyWhenItIsToldTo(t *testing.T) {
	t.Parallel()
	for _, told := range []bool{false, true} {
		following(t, 3, (*storeHistory).addTwice, func(s *secondSite) {
			s.playBack()
			s.awaitNewest()
			s.putStore(s.past[0].files)
			s.Sleep(30 * time.Second)
			if s.mustShow(1); s.topology().Standby.Trouble == "" {
				s.World.Failf("the standby does not say that its store has gone back")
			}
			s.order(admin.StandbyChange{From: backupPlace.URL, Overwrite: told})
			s.Sleep(30 * time.Second)
			s.promote()
			s.mustShow(map[bool]int{false: 1, true: 0}[told])
		})
	}
}

// The second backup is from a fast clock, and is dropped. So the third has a lower ID, and a later snapshot.
func TestAStandbyGoesBySnapshotsAndNotByClocks(t *testing.T) {
	t.Parallel()
	following(t, 1, func(h *storeHistory, r *rig) {
		for i := range 3 {
			r.Must(r.writePoint(device(i), 1))
			r.Machines[0].Process.Skew = time.Duration(i%2) * time.Hour
			if h.backUp(r, false); i == 1 {
				_, err := r.try(r.Any(), backups.Request{Action: backups.Prune, Backup: (*h)[1].made.ID})
				r.Must(err)
			}
		}
	}, func(s *secondSite) {
		for range 2 {
			s.playBack()
			s.awaitNewest()
		}
		s.mustShow(2)
	})
}
