// Package writetest stands in for the cluster behind a write.Line.
package writetest

import (
	"context"
	"math"
	"time"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/replication/control"
)

// Store is a write.Cluster that stores each trip by one call, and has no ticks.
type Store func(parts []batch.Part) ([]batch.Outcome, error)

// Send implements write.Cluster.
func (s Store) Send(_ context.Context, trip *write.Trip) {
	outcomes, err := s(trip.Parts)
	landings := make([]write.Landing, len(trip.Parts))
	for i := range landings {
		if landings[i] = (write.Landing{Part: i, Err: err}); i < len(outcomes) {
			landings[i].Outcome = outcomes[i]
		}
	}
	trip.Landed(landings)
}

// Tick implements write.Cluster.
func (Store) Tick() time.Duration { return control.LongestTick }

// UntilTick implements write.Cluster.
func (Store) UntilTick() time.Duration { return 0 }

// IsSlow implements write.Cluster.
func (Store) IsSlow(int64) bool { return false }

// NearPresent implements write.Cluster.
func (Store) NearPresent() (first, last int64) { return math.MinInt64, math.MaxInt64 }

// OnOutage implements write.Cluster.
func (Store) OnOutage(func()) {}
