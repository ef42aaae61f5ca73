package promises

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/store"
)

// lateStore takes a minute to begin each slice of one group.
type lateStore struct {
	store.Store
	process *sim.Process
	group   uint64
}

func (s lateStore) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	if strings.Contains(key, fmt.Sprintf("/%d/", s.group)) && strings.HasSuffix(key, ".slice") {
		s.process.Sleep(time.Minute)
	}
	return s.Store.Get(ctx, key)
}

// The backup has results of points that have since been corrected, and they come back after the rules have followed the others.
func TestUndoingADeleteLeavesNoOutdatedResults(t *testing.T) {
	t.Parallel()
	first, last := sim.Epoch.Add(-4*time.Hour).UnixNano(), sim.Epoch.Add(-2*time.Hour).UnixNano()
	haveResults := func(r *rig, sums, episodes map[int64]float64) func() error {
		return func() (failure error) {
			for turbine := range plantTurbines {
				failure = errors.Join(failure, r.hasPoints(sumsOf(turbine), sums)(), r.hasPoints(fmt.Sprintf(`hot{turbine="P%d"}`, turbine), episodes)())
			}
			return failure
		}
	}
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 3, groups: 3, windows: 3} }, func(r *rig) {
			for turbine := range plantTurbines {
				r.put("a", turbine, first, 2*time.Hour, 9, 9)
			}
			r.applyRules(hourlyRule)
			r.applyRules(`rules: [{name: hot, alert: {devices: '{_measurement="plant"}', when: a > 5, hold: 1m}}]`)
			const minute = int64(time.Minute)
			r.Await(time.Minute, haveResults(r, map[int64]float64{first: 9, last: 9}, map[int64]float64{first: 1, first + minute: 0, last: 1, last + minute: 0}))
			r.expect(true, backups.Request{Action: backups.Create})

			const turbines = `{turbine=~"P.*"}`
			r.deleteAll(chart.Deletion{Selectors: []string{turbines}})
			for turbine := range plantTurbines {
				r.put("a", turbine, first, 0, 1)
			}
			for _, m := range r.Machines {
				r.nodes[m.Process].Backups.Open = func(at backups.Location) (store.Store, error) {
					in, err := store.Open(at, r.backups.Mount(m.Process), m.Process)
					return lateStore{in, m.Process, seed % 3}, err
				}
			}
			r.expect(true, backups.Request{Action: backups.Restore, Selectors: []string{turbines}})
			r.Await(time.Minute, haveResults(r, map[int64]float64{first: 1, last: 9}, map[int64]float64{last: 1, last + minute: 0}))
		})
	})
}
