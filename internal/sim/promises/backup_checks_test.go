package promises

import (
	"context"
	"fmt"
	"io"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/registry"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/store"
)

// besideAStore gives main an empty cluster of some release, with a rule of its own, and the first of a source's backups.
func besideAStore(t *testing.T, seeds int, release cluster.Version, source func(*storeHistory, *rig), main func(*secondSite)) map[string]int {
	return sim.Seeds(t, seeds, func(seed uint64) sim.Result {
		var past storeHistory
		size := shape{nodes: 3, groups: 3, windows: 1}
		if made := simulateShape(seed, func(*sim.World) shape { return size }, func(r *rig) { source(&past, r) }); made.Err != nil {
			return made
		}
		size.release, size.windows = release, 2
		return simulateShape(seed+1<<20, func(*sim.World) shape { return size }, func(r *rig) {
			r.putStore(past[0].files)
			r.enforce([]cluster.RetentionRule{{Selector: "vibration", KeepNanos: int64(time.Hour)}})
			main(&secondSite{rig: r, past: past})
		})
	})
}

func (r *rig) mustBeAsItWas(before *cluster.Topology) {
	settings := func(t *cluster.Topology) []any {
		return []any{t.Retention, t.Suspended, t.SliceNanos, t.Restore, t.Standby}
	}
	if got, want := settings(r.topology()), settings(before); !reflect.DeepEqual(got, want) {
		r.World.Failf("a refusal has left %+v, want %+v", got, want)
	}
}

func (r *rig) followVia(m *sim.Machine) error {
	return r.on(m, time.Minute, func(ctx context.Context, n *node.Node) error {
		_, err := n.ChangeStandby(ctx, admin.StandbyChange{From: backupPlace.URL})
		return err
	})
}

func TestOfAWriteAndAnOrderToFollowOnlyOneSucceeds(t *testing.T) {
	t.Parallel()
	const quick = 48
	totals := besideAStore(t, quick, 0, (*storeHistory).addTwice, func(s *secondSite) {
		before, wrote := s.topology(), error(errNoAnswer)
		s.World.Main().Go(func() {
			s.Sleep(s.World.Between(0, time.Millisecond<<s.World.Rand.IntN(7)))
			wrote = s.writeOwn()
		})
		ordered := s.followVia(s.Any())
		if ordered != nil {
			s.mustBeAsItWas(before)
			s.Must(s.writeOwn())
		}
		if s.Sleep(requestLimit); ordered == nil && wrote == nil {
			s.World.Failf("a cluster that has confirmed a write follows another")
		}
		s.Counts[fmt.Sprint("follows: ", ordered == nil)]++
	})
	if totals["seeds"] >= quick && min(totals["follows: true"], totals["follows: false"]) == 0 {
		t.Error("the write and the order no longer race")
	}
}

func TestWritesGoOnIfANodeFailsWhileItKeepsThemOut(t *testing.T) {
	t.Parallel()
	besideAStore(t, 8, 0, (*storeHistory).addTwice, func(s *secondSite) {
		m := s.Any()
		n := s.nodes[m.Process]
		hasPoints, asked := n.Backups.HasPoints, 0
		n.Backups.HasPoints = func(ctx context.Context) (bool, error) {
			if asked++; asked == 2 {
				s.World.Main().Go(m.Retire)
				m.Process.Sleep(time.Minute)
			}
			return hasPoints(ctx)
		}
		if s.followVia(m) == nil {
			s.World.Failf("the cluster was not checked again")
		}
		s.Await(recoveryLimit, s.writeOwn)
	})
}

func (r *rig) putBoards(prefix string, count, size int) {
	for i := range count {
		r.surely(func(ctx context.Context, n *node.Node) error {
			_, err := n.Leaders.Put(ctx, registry.NewPut(registry.Boards, registry.Change{Key: fmt.Sprint(prefix, i), Value: make([]byte, size)}))
			return err
		})
	}
}

func (h *storeHistory) addEveryKind(r *rig) {
	var b batch.Builder
	for d := range 12 {
		b.AddColumn(device(d), "power", []int64{1}, []float64{1}, 0)
	}
	b.AddTyped(series.Series{Name: "count", Device: device(0)}, series.Integer, []int64{1}, []float64{1}, 0)
	b.AddTyped(series.Series{Name: "mode", Device: device(0)}.Text(), series.Float, []int64{1}, []float64{b.Code("run")}, 0)
	r.surely(func(ctx context.Context, n *node.Node) error {
		_, err := n.Writer.Write(ctx, b.SplitBy(n.Control.WriteHomes()))
		return err
	})
	r.putBoards("theirs", 1, 1)
	h.backUp(r, false)
}

func TestABackupWithRulesThatComesTooEarlyChangesNothing(t *testing.T) {
	t.Parallel()
	for _, release := range []cluster.Version{cluster.Version7, cluster.Version8} {
		sim.Seeds(t, 1, func(seed uint64) sim.Result {
			var past storeHistory
			made := simulateShape(seed, func(*sim.World) shape { return shape{nodes: 1, groups: 1, windows: 1, release: release} }, func(r *rig) {
				r.applyRules(hourlyRule)
				past.backUp(r, false)
			})
			if made.Err != nil {
				return made
			}
			return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 3, groups: 1, windows: 1, release: release - 1} }, func(r *rig) {
				r.upgradeAllUnderHold()
				r.putStore(past[0].files)
				if said := r.expect(false, backups.Request{Action: backups.Restore}); !strings.Contains(said, "the backup has rules") || r.topology().Restore.Backup != "" {
					r.World.Failf("the restore says %q, and has left %+v", said, r.topology().Restore)
				}
			})
		})
	}
}

func TestAClusterInAnUpgradeRestoresAndFollowsEveryKind(t *testing.T) {
	t.Parallel()
	besideAStore(t, 2, cluster.OldestVersion, (*storeHistory).addEveryKind, func(s *secondSite) {
		s.mustHaveProblems(backups.Restore, 0)
		s.mustShow(0)
	})
	besideAStore(t, 2, cluster.OldestVersion, (*storeHistory).addEveryKind, func(s *secondSite) {
		s.upgradeAllUnderHold()
		s.Must(s.followVia(s.Any()))
		s.roll(s.Machines, cluster.OldestVersion)
		s.awaitNewest()
		s.mustShow(0)
	})
}

func (s *secondSite) mustRefuseToRestore() {
	before := s.topology()
	if _, err := s.try(s.Any(), backups.Request{Action: backups.Restore}); !cluster.Is(err, cluster.BadRequest) {
		s.World.Failf("the restore got %v", err)
	}
	s.mustBeAsItWas(before)
}

func TestARestoreWithoutRoomForItsBoardsChangesNothing(t *testing.T) {
	t.Parallel()
	const count = 16
	size := int(registry.NewPut(registry.Boards).Limit) / 2 / count
	besideAStore(t, 1, 0, func(h *storeHistory, r *rig) { r.putBoards("theirs", count, size); h.addTwice(r) }, func(s *secondSite) {
		s.putBoards("ours", count, size)
		s.mustRefuseToRestore()
	})
}

func TestAClusterGivesUpItsPointsOnlyForAWholeBackup(t *testing.T) {
	t.Parallel()
	besideAStore(t, 2, 0, (*storeHistory).addTwice, func(s *secondSite) {
		before := s.topology()
		s.storeFile(s.past.ownObject(0, ".slice"), "")
		err := s.on(s.Any(), time.Minute, func(ctx context.Context, n *node.Node) error {
			_, err := n.ChangeStandby(ctx, admin.StandbyChange{From: backupPlace.URL, Overwrite: true})
			return err
		})
		if s.mustBeAsItWas(before); !cluster.Is(err, cluster.BadRequest) {
			s.World.Failf("the order got %v", err)
		}
	})
}

func TestABulkWriteOutlastsARestoreThatBeginsBesideIt(t *testing.T) {
	t.Parallel()
	besideAStore(t, 24, 0, (*storeHistory).addTwice, (*secondSite).restoreBesideABulkWrite)
}

// The backup's windows are twice as long as the cluster's, and the write goes straight into files.
func (s *secondSite) restoreBesideABulkWrite() {
	var b batch.Builder
	times := make([]int64, 4*bulkPoints)
	for i := range times {
		times[i] = sim.Epoch.Add(-2*history).UnixNano() + int64(i)*int64(2*history)/int64(len(times))
	}
	b.AddColumn(device(0), "wind", times, make([]float64, len(times)), 0)
	s.World.Main().Go(func() {
		s.Sleep(s.World.Between(0, time.Millisecond<<s.World.Rand.IntN(9)))
		s.surely(func(ctx context.Context, n *node.Node) error {
			_, err := n.Writer.Write(ctx, b.SplitBy(n.Control.WriteHomes()))
			return err
		})
	})
	want := len(times)
	if _, err := s.try(s.Any(), backups.Request{Action: backups.Restore}); !cluster.Is(err, cluster.BadRequest) {
		s.Must(err)
		want += len(s.past[0].points)
		s.Counts["restores"]++
	}
	s.Sleep(time.Minute) // for merges
	got, err := s.everyPoint(s.Any())
	if s.Must(err); len(got) != want || s.countVia(s.Any()) != int64(want) {
		s.World.Failf("the cluster has %d points, want %d", len(got), want)
	}
	s.putStore(nil)
	s.mustHaveProblems(backups.Create, 0)
	s.mustHaveProblems(backups.Verify, 0)
}

// skewedStore answers as S3 does a node whose clock is far off.
type skewedStore struct{ store.Store }

var errSkewed = cluster.Errorf(cluster.BadRequest, "the request's time is too far off")

func (skewedStore) Get(context.Context, string) (io.ReadCloser, error)   { return nil, errSkewed }
func (skewedStore) List(context.Context, string) ([]store.Object, error) { return nil, errSkewed }

func TestAnErrorNamesTheOneNodeThatTheStoreRefuses(t *testing.T) {
	t.Parallel()
	besideAStore(t, 1, 0, (*storeHistory).addTwice, func(s *secondSite) {
		refused := s.nodes[s.Machines[2].Process].Backups
		refused.Open = func(backups.Location) (store.Store, error) { return skewedStore{}, nil }
		name := s.topology().Node(refused.Net.Self()).Name
		s.putStore(nil)
		_, err := s.try(s.Machines[0], backups.Request{Action: backups.Create})
		if !cluster.Is(err, cluster.BadRequest) || !strings.Contains(cluster.AsError(err).Message, name+": ") {
			s.World.Failf("the backup got %v, want a refusal that names %s", err, name)
		}
	})
}

// The backup has the cluster's first rule. The second is set at about the time of the restore's last check.
func TestARestoreReversesNoRuleThatIsSetMeanwhile(t *testing.T) {
	t.Parallel()
	source := func(h *storeHistory, r *rig) {
		r.Must(r.changeRules(r.Any(), keepFor(1, "vibration")))
		h.addTwice(r)
	}
	besideAStore(t, 16, 0, source, func(s *secondSite) {
		m, site := s.Any(), keepFor(2, `{site="none"}`)
		n := s.nodes[m.Process]
		hasPoints, asked := n.Backups.HasPoints, 0
		n.Backups.HasPoints = func(ctx context.Context) (bool, error) {
			if asked++; asked == 2 {
				n.Backups.HasPoints = hasPoints
				defer m.Process.Sleep(s.World.Between(0, time.Millisecond<<s.World.Rand.IntN(7)))
				defer s.World.Main().Go(func() { _ = s.changeRules(s.Any(), site) }) // refused if it comes second
			}
			return hasPoints(ctx)
		}
		_, err := s.try(m, backups.Request{Action: backups.Restore})
		if cluster.Is(err, cluster.BadRequest) {
			s.mustRefuseToRestore()
			site.Delete = true
			s.Must(s.changeRules(m, site))
			_, err = s.try(m, backups.Request{Action: backups.Restore})
		}
		s.Must(err)
		if s.mustShow(0); len(s.topology().Retention) > 0 || s.topology().Suspended[0].Selector != "vibration" {
			s.World.Failf("%v are in force, and %v suspended", s.topology().Retention, s.topology().Suspended)
		}
	})
}
