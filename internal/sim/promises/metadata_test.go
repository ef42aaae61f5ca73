package promises

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/replication/control"
	"github.com/shardline/shardline/internal/sim"
)

// storeHold closes its connection once it gives up, as a command does. A node that was paused sees that when it wakes.
func (r *rig) storeHold(m *sim.Machine, field, hold string) error {
	left := false
	defer func() { left = true }()
	return r.on(m, requestLimit, func(ctx context.Context, n *node.Node) error {
		ctx = control.OnBehalf(ctx, func() bool { return left })
		_, err := n.ChangeFields(ctx, admin.FieldChanges{Fields: []admin.FieldChange{{Name: field, Hold: &hold}}})
		return err
	})
}

// storedHolds returns them by field, at a snapshot or a fresh one, with its token.
func (r *rig) storedHolds(m *sim.Machine, snapshot string) (_ map[string]int64, token string, _ error) {
	var found *chart.Fields
	err := r.on(m, 2*requestLimit, func(ctx context.Context, n *node.Node) (err error) {
		found, err = n.Query.Fields(ctx, &chart.Scope{Start: math.MinInt64, End: math.MaxInt64, Snapshot: snapshot, Timeout: requestLimit})
		return err
	})
	if err != nil {
		return nil, "", err
	}
	holds := map[string]int64{}
	for _, f := range found.Fields {
		holds[f.Name] = f.Hold
	}
	return holds, found.Snapshot, nil
}

func (r *rig) requireHolds(snapshot string, want map[string]int64) (token string) {
	var got map[string]int64
	r.Await(recoveryLimit, func() (err error) {
		got, token, err = r.storedHolds(r.Any(), snapshot)
		return err
	})
	if !maps.Equal(got, want) {
		r.World.Failf("the holds are %v, want %v", got, want)
	}
	return token
}

// Each operator raises the hold of a field of its own, and adds labels. So a fresh snapshot must have at least the holds that
// were confirmed before it, and its token must give the same ever after.
func TestMetadataIsPartOfASnapshot(t *testing.T) {
	t.Parallel()
	run := func(seed uint64) sim.Result { return simulate(seed, []int{3, 5}, changeMetadataUnderFaults) }
	sim.Replay(t, run, 40001) // a change waits in a paused node until a later one has been confirmed
	totals := sim.Seeds(t, 8, run)
	if totals["earlier revisions read"] == 0 {
		t.Error("the simulation no longer reads an earlier revision")
	}
}

func changeMetadataUnderFaults(r *rig) {
	w, confirmed := r.World, map[string]int64{}
	var labels []string // that were confirmed
	for _, field := range []string{"power", "wind", "mode"} {
		var hold int64
		r.every(time.Second, func() {
			hold++
			if r.storeHold(r.Any(), field, fmt.Sprint(hold, "ns")) == nil {
				confirmed[field] = hold
			}
		})
		added := 0
		r.every(5*time.Second, func() {
			added = min(added+1, 10)
			label := fmt.Sprint(field, added)
			err := r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error {
				_, err := n.ChangeDeviceLabels(ctx, admin.DeviceLabelsChange{Add: []string{label}})
				return err
			})
			if err == nil {
				labels = append(labels, label)
			}
		})
	}
	var (
		tokens  []string
		answers = map[string]map[string]int64{}
	)
	readFresh := func() error {
		least := maps.Clone(confirmed)
		holds, token, err := r.storedHolds(r.Any(), "")
		if err != nil {
			return err
		}
		for field, hold := range least {
			if holds[field] < hold {
				w.Failf("a fresh snapshot has %v, though %v was confirmed", holds, least)
			}
		}
		if earlier, seen := answers[token]; seen && !maps.Equal(earlier, holds) {
			w.Failf("one token names %v and %v", earlier, holds)
		}
		tokens, answers[token] = append(tokens, token), holds
		return nil
	}
	r.Await(recoveryLimit, readFresh)
	r.every(200*time.Millisecond, func() { _ = readFresh() })
	r.every(200*time.Millisecond, func() {
		token := tokens[max(0, len(tokens)-1-w.Rand.IntN(30))]
		holds, again, err := r.storedHolds(r.Any(), token)
		switch {
		case cluster.Is(err, cluster.BadRequest), cluster.Is(err, cluster.SnapshotExpired):
			w.Failf("a token is refused: %v", err)
		case err != nil:
		case again != token || !maps.Equal(holds, answers[token]):
			w.Failf("a snapshot had %v, and now has %v", answers[token], holds)
		case !maps.Equal(holds, confirmed):
			r.Counts["earlier revisions read"]++
		}
	})
	r.Torment(sim.Plan{For: 30 * time.Second, LoseData: true, Moments: []string{"topology"}})
	r.stopClients()
	r.restartAll(func(*sim.Machine) {})
	r.Await(recoveryLimit, readFresh)
	r.requireHolds(tokens[0], answers[tokens[0]])
	for _, label := range labels {
		if !slices.Contains(r.topology().Metadata.LabelsOfDevices(), label) {
			w.Failf("the label %s is lost", label)
		}
	}
}

// The survivor was cut off, so it lacks a change. Its later ones must not pass for that.
func TestNoTokenNamesOtherMetadataAfterAnOverride(t *testing.T) {
	t.Parallel()
	onThreeNodes(t, func(r *rig) {
		heir, other := r.Machines[0], r.Machines[1]
		r.Must(r.storeHold(heir, "power", "1ns"))
		kept := r.requireHolds("", map[string]int64{"power": 1})
		heir.Isolate()
		r.Await(recoveryLimit, func() error { return r.storeHold(other, "power", "2ns") })
		_, lost, err := r.storedHolds(other, "")
		r.Must(err)
		for _, m := range r.Machines[1:] {
			m.Retire()
		}
		r.Network.Heal()
		_, err = r.override(heir, r.Machines[1:]...)
		r.Must(err)
		for range 10 {
			r.Must(r.storeHold(heir, "wind", fmt.Sprint(1+r.World.Rand.IntN(1000), "ns")))
		}
		r.Must(r.storeHold(heir, "wind", "3ns"))
		r.requireHolds("", map[string]int64{"power": 1, "wind": 3})
		r.requireHolds(kept, map[string]int64{"power": 1})
		if holds, _, err := r.storedHolds(heir, lost); !cluster.Is(err, cluster.SnapshotExpired) {
			r.World.Failf("the token of a lost revision gives %v, %v", holds, err)
		}
	})
}

func TestMetadataWaitsForItsVersion(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		old := func(*sim.World) shape { return shape{nodes: 3, groups: 1, windows: 1, release: cluster.Version6} }
		return simulateShape(seed, old, func(r *rig) {
			r.restartAs(r.Machines[0], cluster.NewestVersion)
			r.Await(recoveryLimit, r.ready)
			if err := r.storeHold(r.Machines[0], "power", "1ns"); !strings.Contains(fmt.Sprint(err), "need cluster version 7") {
				r.World.Failf("got %v", err)
			}
			before := r.requireHolds("", map[string]int64{})
			for _, m := range r.Machines[1:] {
				r.restartAs(m, cluster.NewestVersion)
			}
			r.Await(recoveryLimit, func() error { return r.storeHold(r.Any(), "power", "1ns") })
			r.requireHolds("", map[string]int64{"power": 1})
			r.requireHolds(before, map[string]int64{})
		})
	})
}

// The second backup lacks a file, so the standby stays in its round, with that backup's rules and holds in its topology.
func TestAStandbyShowsTheMetadataOfTheBackupThatItShows(t *testing.T) {
	t.Parallel()
	source := func(h *storeHistory, r *rig) {
		r.Must(r.storeHold(r.Any(), "power", "1ns"))
		h.backUp(r, false)
		r.Must(r.storeHold(r.Any(), "power", "2ns"))
		r.Must(r.store(r.someSeries(), 0, time.Second, time.Minute))
		h.backUp(r, false)
		maps.DeleteFunc((*h)[1].files, func(name string, _ []byte) bool { return strings.HasSuffix(name, ".slice") })
		r.Must(r.storeHold(r.Any(), "power", ""))
		r.Must(r.storeHold(r.Any(), "wind", "2ns"))
		h.backUp(r, false)
	}
	first := map[string]int64{"power": 1}
	inRound := func(s *secondSite) {
		s.requireHolds("", first)
		if err := s.storeHold(s.Any(), "power", "1h"); !strings.Contains(fmt.Sprint(err), "is a standby") {
			s.World.Failf("got %v", err)
		}
		s.playBack()
		s.Sleep(time.Minute)
		if s.topology().StandbyRound() == nil {
			s.World.Failf("the standby is in no round")
		}
		s.requireHolds("", first)
	}
	following(t, 3, source, func(s *secondSite) {
		inRound(s)
		s.playBack()
		s.awaitNewest()
		s.requireHolds("", map[string]int64{"wind": 2})
	})
	following(t, 3, source, func(s *secondSite) {
		inRound(s)
		s.putStore(nil)
		s.order(admin.StandbyChange{Promote: admin.PromoteShown})
		s.Await(recoveryLimit, s.writeOwn)
		s.requireHolds("", first)
	})
}
