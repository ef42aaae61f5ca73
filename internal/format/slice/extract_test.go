package slice

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/format/slice/slicetest"
)

// amongOthers returns a file in which series 7 has a run before and after it.
func amongOthers(t []int64, v []float64) []byte {
	var b Builder
	b.Add(3, t, v)
	b.Add(7, t, v)
	b.Add(9, t[:1], v[:1])
	return b.Finish()
}

func TestExtractEqualsBuildingTheRunAlone(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for _, times := range slicetest.TimeShapes {
		for _, n := range []int{1, 300, 20_000} {
			ts, vs := slicetest.Make(r, times.Name, slicetest.ValueShapes[r.IntN(len(slicetest.ValueShapes))].Name, n)
			run, want := openRun(t, amongOthers(ts, vs), 7), build(ts, vs)
			if got, err := run.Extract(len(want)); err != nil || !bytes.Equal(got, want) || cap(got) != len(want) {
				t.Fatalf("%s, %d points: got %d bytes and %v, want %d", times.Name, n, len(got), err, len(want))
			}
			if got, err := run.Extract(1); got != nil || err != nil {
				t.Fatalf("got %d bytes and %v past the limit", len(got), err)
			}
		}
	}
}

func TestExtractHidesNoDamage(t *testing.T) {
	ts, vs := slicetest.Make(rand.New(rand.NewPCG(1, 2)), slicetest.TimeShapes[0].Name, slicetest.ValueShapes[0].Name, 600)
	data := amongOthers(ts, vs)
	run, caught := openRun(t, data, 7), 0
	for i := range data {
		data[i] ^= 0x41
		extracted, err := run.Extract(len(data))
		data[i] ^= 0x41
		if err == nil {
			copied := openRun(t, extracted, 7)
			var gotT []int64
			var gotV []float64
			gotT, gotV, err = copied.AppendPoints(nil, nil, 0, len(ts))
			if err == nil && (!slices.Equal(gotT, ts) || !slices.Equal(gotV, vs)) {
				t.Fatalf("damage at offset %d changed the points", i)
			}
		}
		if errors.Is(err, ErrDamaged) {
			caught++
		}
	}
	if caught < len(ts)/4 {
		t.Errorf("damage was caught at only %d offsets", caught)
	}
}
