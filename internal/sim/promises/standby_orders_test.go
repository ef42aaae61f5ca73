package promises

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/state"
)

// holdReads has the only node's reads of some objects wait, until release is called.
func (r *rig) holdReads(holds func(key string) bool) (release func()) {
	released := false
	r.bendStores(bentStore{get: func(ctx context.Context, key string) error {
		for held := holds(key); held && !released && ctx.Err() == nil; {
			r.Machines[0].Process.Sleep(10 * time.Millisecond)
		}
		return ctx.Err()
	}}, r.Machines...)
	return func() { released = true }
}

func TestAnOrderThatAPromotionHasOvertakenIsRefused(t *testing.T) {
	t.Parallel()
	for _, overwrite := range []bool{false, true} {
		following(t, 1, (*storeHistory).addTwice, func(s *secondSite) {
			s.awaitNewest()
			release := s.holdReads(func(string) bool { return !s.promoting })
			s.World.Main().Go(func() {
				s.Sleep(time.Second)
				s.promote()
				s.Must(s.writeOwn())
				release()
			})
			err := s.on(s.Any(), time.Minute, func(ctx context.Context, n *node.Node) error {
				_, err := n.ChangeStandby(ctx, admin.StandbyChange{From: backupPlace.URL, Overwrite: overwrite})
				return err
			})
			if !cluster.Is(err, cluster.BadRequest) || s.topology().Standby != nil {
				s.World.Failf("the order got %v", err)
			}
		})
	}
}

func TestAnOrderThatIsCutOffLeavesNoStandbyThatTakesWrites(t *testing.T) {
	t.Parallel()
	atASecondSite(t, func(s *secondSite) {
		s.putStore(s.past[0].files)
		s.holdReads(func(key string) bool { return strings.HasSuffix(key, ".slice") })
		for limit := time.Duration(0); s.topology().Standby == nil; limit += 50 * time.Microsecond {
			_ = s.on(s.Any(), limit, func(ctx context.Context, n *node.Node) error {
				_, err := n.ChangeStandby(ctx, admin.StandbyChange{From: backupPlace.URL})
				return err
			})
			s.Sleep(time.Second)
		}
		if s.writeOwn() == nil {
			s.World.Failf("the standby took a write")
		}
	})
}

func TestAPromotionHasItsBackupsIDsOfDeletesOrSaysSo(t *testing.T) {
	t.Parallel()
	wrong := chart.Deletion{Selectors: []string{"power"}, ID: "wrong"}
	corrected := func(h *storeHistory, r *rig) {
		r.Must(r.writePoint(device(0), 1))
		h.backUp(r, false)
		_, err := r.deleteVia(r.Any(), wrong)
		r.Must(err)
		r.Must(r.writePoint(device(0), 2))
		h.backUp(r, false)
	}
	for _, lost := range []bool{false, true} {
		following(t, 1, corrected, func(s *secondSite) {
			s.holdReads(func(string) bool {
				sb := s.topology().Standby
				return sb.Shown.Backup == s.past[1].made.ID && (lost || sb.Stage == cluster.Following)
			})
			s.order(admin.StandbyChange{From: backupPlace.URL, Tokens: true}) // so that it opens the store anew
			s.Sleep(time.Second)
			s.playBack()
			s.Sleep(20 * time.Second)
			s.order(admin.StandbyChange{Promote: admin.PromoteShown})
			if last := s.promote(); strings.Contains(last.LeftBehind, "IDs of deletes") != lost {
				s.World.Failf("the promotion ends with %+v", last)
			}
			if _, err := s.deleteVia(s.Any(), wrong); !lost {
				s.Must(err)
				s.mustShow(1)
			}
		})
	}
}

// The restore waits with its epoch open, or before it has opened that.
func TestARestoreThatWasRunningWritesNothingIntoAStandby(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{".image", ".json"} {
		atASecondSite(t, func(s *secondSite) {
			s.putStore(s.past[2].files)
			s.stored = 2
			release := s.holdReads(func(key string) bool { return key == keyOf(s.past.ownObject(0, kind)) })
			s.World.Main().Go(func() {
				s.Sleep(time.Second)
				s.order(admin.StandbyChange{From: backupPlace.URL, Overwrite: true})
				s.awaitNewest()
				release()
			})
			s.expect(false, backups.Request{Action: backups.Restore, Backup: s.past[0].made.ID, Selectors: []string{"power"}})
			s.awaitNewest()
			s.mustShow(2)
		})
	}
}

func TestADeleteThatWasRunningStopsAtAStandbysFence(t *testing.T) {
	t.Parallel()
	atASecondSite(t, func(s *secondSite) {
		for d := range 100 {
			s.Must(s.writePoint(device(d), 1))
		}
		s.World.Main().Go(func() {
			host := s.nodes[s.Machines[0].Process].Host
			for began := host.Status(0).Applied; host.Status(0).Applied < began+3; { // no cut shows a delete before its end
				s.Sleep(100 * time.Microsecond)
			}
			s.surely(func(ctx context.Context, n *node.Node) error {
				_, err := n.Leaders.Fence(ctx, state.StandbyFence(1, true))
				return err
			})
		})
		err := s.on(s.Any(), time.Minute, func(ctx context.Context, n *node.Node) error {
			_, err := n.Leaders.Delete(ctx, &chart.Deletion{Selectors: []string{"power"}, End: 2}, nil)
			return err
		})
		if err == nil || s.countVia(s.Any()) == 0 {
			s.World.Failf("the delete went on, and got %v", err)
		}
	})
}

// The second source's backup is the earlier by 20 s, in which its rule would expire points.
func TestAStandbyGoesByTheTimeOfItsNewSource(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		var past storeHistory
		for i, age := range []time.Duration{20 * time.Second, 0} {
			made := simulateShape(seed+uint64(i)<<20, oneNodeOfTwoGroups, func(r *rig) {
				r.Must(r.writePoint(device(0), sim.Epoch.Add(10*time.Second-time.Hour).UnixNano()))
				r.enforce([]cluster.RetentionRule{{KeepNanos: int64(time.Hour)}})
				r.Sleep(age)
				past.backUp(r, false)
			})
			if made.Err != nil {
				return made
			}
		}
		return simulateShape(seed+1<<21, oneNodeOfTwoGroups, func(r *rig) {
			s := &secondSite{rig: r, past: past}
			s.Sleep(time.Minute)
			s.putStore(past[0].files)
			s.Must(s.followVia(s.Any()))
			s.awaitNewest()
			s.putStore(nil)
			s.playBack()
			s.surely(func(ctx context.Context, n *node.Node) error {
				now, err := n.Standby(ctx)
				if err == nil && now.Settled && now.Backup != past[1].made.ID {
					s.World.Failf("the former source's backup passes for the new one's: %+v", now)
				}
				return err
			})
			s.awaitNewest()
			s.mustShow(1)
		})
	})
}

func TestAStandbyKeepsNoIDsOfDeletesFromABackupThatItPassedOver(t *testing.T) {
	t.Parallel()
	wrong := chart.Deletion{Selectors: []string{"power"}, ID: "wrong"}
	besideAStore(t, 2, 0, func(h *storeHistory, r *rig) {
		h.addOne(r)
		_, err := r.deleteVia(r.Any(), wrong)
		r.Must(err)
		h.addOne(r)
		delete((*h)[1].files, h.ownObject(1, ".slice"))
	}, func(s *secondSite) {
		s.putStore(s.past[1].files)
		s.Must(s.followVia(s.Any()))
		s.awaitNewest()
		s.promote()
		if _, err := s.deleteVia(s.Any(), wrong); err != nil || s.countVia(s.Any()) != 0 {
			s.World.Failf("the delete has left points, and got %v", err)
		}
	})
}

func TestAPromotionAsIsHasTheIDsOfTheBackupThatItKeepsAPartOf(t *testing.T) {
	t.Parallel()
	wrong := chart.Deletion{Selectors: []string{"power"}, ID: "wrong"}
	besideAStore(t, 2, 0, func(h *storeHistory, r *rig) {
		_, err := r.deleteVia(r.Any(), wrong)
		r.Must(err)
		h.addTwice(r)
		delete((*h)[1].files, h.ownObject(1, ".slice"))
		delete((*h)[1].files, strings.Replace(h.ownObject(1, ".json"), (*h)[1].made.ID, (*h)[0].made.ID, 1))
	}, func(s *secondSite) {
		s.putStore(s.past[1].files)
		s.Must(s.followVia(s.Any()))
		s.Sleep(10 * time.Second)
		s.order(admin.StandbyChange{Promote: "as_is"})
		s.Sleep(10 * time.Second)
		before := s.countVia(s.Any())
		if _, err := s.deleteVia(s.Any(), wrong); err != nil || before == 0 || s.countVia(s.Any()) != before {
			s.World.Failf("a repeated delete got %v, and has left %d of %d points", err, s.countVia(s.Any()), before)
		}
	})
}

func TestAPromotionAsIsRefusesADeleteThatItsOwnPointsNeverMet(t *testing.T) {
	t.Parallel()
	wrong := chart.Deletion{Selectors: []string{"power"}, ID: "wrong"}
	besideAStore(t, 2, 0, func(h *storeHistory, r *rig) {
		_, err := r.deleteVia(r.Any(), wrong)
		r.Must(err)
		h.addOne(r)
		for key, data := range (*h)[0].files {
			if strings.HasSuffix(key, ".slice") {
				clear(data)
			}
		}
	}, func(s *secondSite) {
		s.putStore(s.past[0].files)
		s.Must(s.writeOwn())
		s.order(admin.StandbyChange{From: backupPlace.URL, Overwrite: true})
		s.Sleep(10 * time.Second)
		s.order(admin.StandbyChange{Promote: admin.PromoteAsIs})
		s.Sleep(10 * time.Second)
		if _, err := s.deleteVia(s.Any(), wrong); !cluster.Is(err, cluster.BadRequest) {
			s.World.Failf("the delete got %v", err)
		}
	})
}

func TestAPromotionNamesTheBackupOfASourceThatWasPutBack(t *testing.T) {
	t.Parallel()
	following(t, 1, (*storeHistory).addTwice, func(s *secondSite) {
		files, name := s.past[1].files, s.past.ownObject(1, ".json")
		b, err := archive.DecodeBackup(files[name])
		s.Must(err)
		b.Snapshot = 1
		files[name], err = b.Encode()
		s.Must(err)
		s.playBack()
		if last := s.promote(); !strings.Contains(last.LeftBehind, b.ID) {
			s.World.Failf("the promotion ends with %+v", last)
		}
		s.mustShow(0)
	})
}

func TestReadsThatHangHoldNoPromotionUpForLong(t *testing.T) {
	t.Parallel()
	for kind, limit := range map[string]time.Duration{"": 100 * time.Second, ".slice": 130 * time.Second} {
		atASecondSite(t, func(s *secondSite) {
			s.holdReads(func(key string) bool { return s.stored > 0 && strings.HasSuffix(key, kind) })
			s.putStore(s.past[0].files)
			s.Must(s.followVia(s.Any()))
			s.awaitNewest()
			s.playBack()
			began := s.World.Now()
			if s.promote(); s.World.Now()-began > limit {
				s.World.Failf("with %q hung, the promotion took %v", kind, s.World.Now()-began)
			}
			s.mustShow(0)
		})
	}
}

func TestAStandbyThatIsSentBackForgetsLaterDeletes(t *testing.T) {
	t.Parallel()
	wrong := chart.Deletion{Selectors: []string{"power"}, ID: "wrong"}
	following(t, 1, func(h *storeHistory, r *rig) {
		h.addOne(r)
		_, err := r.deleteVia(r.Any(), wrong)
		r.Must(err)
		h.addOne(r)
	}, func(s *secondSite) {
		s.playBack()
		s.awaitNewest()
		s.stored = 0
		s.putStore(s.past[0].files)
		s.order(admin.StandbyChange{From: backupPlace.URL, Overwrite: true})
		s.awaitNewest()
		s.promote()
		_, err := s.deleteVia(s.Any(), wrong)
		if s.Must(err); s.countVia(s.Any()) > 0 {
			s.World.Failf("a confirmed delete has left points")
		}
	})
}

func TestAClusterThatIsOverwrittenForgetsItsOwnDeletes(t *testing.T) {
	t.Parallel()
	own := chart.Deletion{Selectors: []string{"power"}, ID: "own"}
	following(t, 1, func(h *storeHistory, r *rig) { h.addOne(r) }, func(s *secondSite) {
		s.playBack()
		for range 2 {
			s.order(admin.StandbyChange{From: backupPlace.URL, Overwrite: true})
			s.awaitNewest()
			s.promote()
			before := s.countVia(s.Any())
			_, err := s.deleteVia(s.Any(), own)
			s.Must(err)
			if left := s.countVia(s.Any()); before == 0 || left > 0 {
				s.World.Failf("a confirmed delete has left %d of %d points", left, before)
			}
		}
	})
}
