package state

import (
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
)

const longHeadPoints = 10_000

// withLongHead has that of a device "busy", beside a fleet.
func withLongHead(t *testing.T) (r replayed, busy string) {
	r, busy = replayed{New(0), t}, series.NewDevice(map[string]string{"id": "busy"})
	r.do(&Write{ID: WriteID{Low: 1}}, fleetPart(100, 1, 0).Data)
	times, values := make([]int64, longHeadPoints), make([]float64, longHeadPoints)
	for i := range times {
		times[i], values[i] = int64(i), math.Sin(float64(i))
	}
	var b batch.Builder
	b.AddColumn(busy, "f", times, values, 1)
	r.do(&Write{ID: WriteID{Low: 2}, Checked: r.Applied}, b.Split(1)[0].Data)
	return r, busy
}

func TestARestoredReplicaKnowsItsLongHeads(t *testing.T) {
	r, busy := withLongHead(t)
	restored := New(0)
	if err := restored.Restore(r.Applied, r.Snapshot()); err != nil {
		t.Fatal(err)
	}
	for _, s := range []*State{r.State, restored} {
		if got := s.Density(); got != (Density{longHeadPoints, longHeadPoints}) || !slices.Equal(s.DenseDevices(), []string{busy}) {
			t.Errorf("the density is %+v, on %q", got, s.DenseDevices())
		}
	}
}

func TestUnsealedPointsCountTowardsAReadsLimit(t *testing.T) {
	r, _ := withLongHead(t)
	_, _, err := r.Read(r.Applied, &Selection{Selectors: []selector.Selector{{}}, Last: math.MaxInt64, MaxRuns: longHeadPoints / pointsPerRun / 2})
	r.want("the read ends", errors.Is(err, ErrTooManyRuns))
}
