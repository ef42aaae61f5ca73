package state

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

// Replicas take the steps of a plan between different entries, or not at all.
func TestASealDoesTheSameWheneverItWasPlanned(t *testing.T) {
	const devices, sensors = 100, 12
	replicas := []script{{New(0)}, {New(0)}, {New(0)}}
	rng, ids := rand.New(rand.NewPCG(1, 2)), uint64(0)
	write := func(devices int) {
		ids++
		part := fleetPart(1+rng.IntN(devices), 1+rng.IntN(sensors), rng.Int64N(1000)).Data
		if ids > 50 {
			replicas[0].CodeRows(0)
		}
		l, _ := replicas[0].Lookups(part, nil)
		entry := l.Encode(l.Write(WriteID{Low: ids}, nil), part)
		for _, s := range replicas {
			s.Apply(s.Applied+1, 1, entry)
		}
	}
	for round := range 5 {
		for range 30 {
			write(devices + 10*round)
		}
		for _, s := range replicas {
			s.apply(&Begin{Seal: true}, nil)
		}
		job, sealed := replicas[0].Applied, replicas[0].HeadPoints
		for replicas[0].PlanSeal() {
		}
		for range 3 {
			write(devices + 10*round + 10)
			replicas[1].PlanSeal()
		}
		if replicas[0].SealUnplanned() || !replicas[1].SealUnplanned() {
			t.Fatal("one plan should be done, and one under way")
		}
		kept := replicas[0].HeadPoints - sealed
		for i, s := range replicas {
			if s.apply(&Seal{Job: job}, nil).Stale || s.HeadPoints != kept || !bytes.Equal(s.Snapshot(), replicas[0].Snapshot()) {
				t.Fatalf("round %d: replica %d differs, or keeps %d points of %d", round, i, s.HeadPoints, kept)
			}
		}
	}
}
