package promises

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

// An alert has so many episodes, which a point begins and a stale marker ends, in the simulation's history.
const (
	alertEpisodes = 40
	episodeEvery  = history / alertEpisodes
)

func episodeStart(i int) int64 {
	return sim.Epoch.Add(time.Duration(i)*episodeEvery - history).UnixNano()
}

// writeEpisode returns once its point and its marker are stored, in either order.
func (r *rig) writeEpisode(d, i int) {
	alert, order := series.Series{Name: "alert", Device: device(d)}, r.World.Rand.Perm(2)
	for _, k := range order {
		var b batch.Builder
		b.AddTyped([]series.Series{alert, alert.Stale()}[k], series.Float, []int64{episodeStart(i) + int64(k)}, []float64{float64(1 - k)}, 0)
		r.surely(func(ctx context.Context, n *node.Node) error {
			_, err := n.Writer.Write(ctx, b.SplitBy(n.Control.WriteHomes()))
			return err
		})
	}
}

// checkEpisodes fails the run unless each of some episodes of a device lasts one nanosecond.
func (r *rig) checkEpisodes(d int, episodes []int) error {
	var answer *chart.States
	err := r.on(r.Any(), 2*requestLimit, func(ctx context.Context, n *node.Node) (err error) {
		alert := series.Series{Name: "alert", Device: device(d)}
		scope := chart.Scope{Selectors: []string{alert.String()}, Start: episodeStart(0), End: episodeStart(alertEpisodes), Timeout: requestLimit}
		answer, err = n.Query.States(ctx, &chart.StatesRequest{Scope: scope})
		return err
	})
	if err != nil {
		return err
	}
	defer answer.Release()
	for _, i := range episodes {
		at := slices.Index(answer.From, episodeStart(i))
		if len(answer.Rows) != 1 || at < 0 || answer.To[at] != episodeStart(i)+1 {
			r.World.Failf("episode %d of device %d is not among the spans from %v to %v", i, d, answer.From, answer.To)
		}
		r.Counts["episodes checked"]++
	}
	return nil
}

func TestStaleMarkersUnderFaults(t *testing.T) {
	t.Parallel()
	for name, mode := range map[string]uint64{"steady": 0, "splits": growing, "transfers": shuffling, "offloading": offloading} {
		t.Run(name, func(t *testing.T) {
			totals := sim.Seeds(t, 3, func(seed uint64) sim.Result { return simulate(seed|mode, []int{3, 4, 5}, endAlertsUnderFaults) })
			if totals["episodes checked"] == 0 {
				t.Error("the simulation no longer checks any episode")
			}
		})
	}
}

// Each device's episodes come in any order, and it checks them between its writes.
func endAlertsUnderFaults(r *rig) {
	written := make([][]int, 6)
	for d := range written {
		order := r.World.Rand.Perm(alertEpisodes)
		r.every(time.Second, func() {
			if n := len(written[d]); n < alertEpisodes {
				r.writeEpisode(d, order[n])
				written[d] = order[:n+1]
			}
			_ = r.checkEpisodes(d, written[d])
		})
	}
	r.Torment(sim.Plan{For: 30 * time.Second, LoseData: true})
	r.stopClients()
	for d := range written {
		r.Await(recoveryLimit, func() error { return r.checkEpisodes(d, written[d]) })
	}
}

func TestAHeldClusterRefusesABackupOfWhatItCannotStore(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		var past storeHistory
		made := simulate(seed, []int{1}, func(r *rig) {
			r.Must(r.storeHold(r.Any(), "power", "1h"))
			past.backUp(r, false)
			r.Must(r.storeHold(r.Any(), "power", ""))
			r.writeEpisode(0, 0)
			past.backUp(r, false)
		})
		if made.Err != nil {
			return made
		}
		old := func(*sim.World) shape { return shape{nodes: 3, groups: 1, windows: 1, release: cluster.Version6} }
		return simulateShape(seed+1<<20, old, func(r *rig) {
			r.upgradeAllUnderHold()
			r.putStore(past[1].files)
			refuses := func(what string, req backups.Request) {
				req.Action = backups.Restore
				if _, err := r.act(req, time.Minute, ignoreProgress); !strings.Contains(fmt.Sprint(err), "the backup has "+what) {
					r.World.Failf("got %v, want a refusal for %s", err, what)
				}
			}
			refuses("holds", backups.Request{Backup: past[0].made.ID})
			refuses("stale markers", backups.Request{Backup: past[1].made.ID, Selectors: []string{"alert"}})
			r.hold(false)
			r.requireVersion(cluster.NewestVersion)
			_, err := r.act(backups.Request{Action: backups.Restore}, time.Minute, ignoreProgress)
			r.Must(err)
			r.Must(r.checkEpisodes(0, []int{0}))
		})
	})
}
