package compact

import (
	"bytes"
	"encoding/hex"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/reference/awkward"
)

const minute = int64(time.Minute)

var minuteCuts = CutsOf(chart.M4, uint64(minute))

// The page's tests read the same bytes. The first cut is a page's, and the second a week's.
func TestPartsKeepTheirBytes(t *testing.T) {
	const want = "85808080000203a3bc072008080183c007201801a3a4a70220200183a8a7022028"
	got := minuteCuts.AppendLine(nil, 0, []int64{0, 255 * minute, 256 * minute, 10079 * minute, 10080 * minute}, []float64{1, 2, 3, 4, 5})
	if hex.EncodeToString(got) != want {
		t.Fatalf("got %x, want %s", got, want)
	}
}

func TestALineHasTheSameBytesFromPointsAsFromPages(t *testing.T) {
	for seed := range uint64(2000) {
		rng := rand.New(rand.NewPCG(seed, 2))
		times, values := awkward.Series(rng, 1+rng.IntN(1<<rng.IntN(11)))
		origin := rng.Int64() >> rng.IntN(64)
		want := minuteCuts.AppendLine(nil, origin, times, values)
		p, rest, err := CutPoints(want)
		if gotT, gotV := p.AppendTo(nil, nil, origin); err != nil || len(rest) > 0 || p.Len() != len(times) || !awkward.Same(gotT, gotV, times, values) {
			t.Fatalf("seed %d: %d points came back as %d, with %d bytes left: %v", seed, len(times), p.Len(), len(rest), err)
		}
		w := minuteCuts.Begin(nil, origin)
		for i, j := 0, 0; i < len(times); i = j {
			for j < len(times) && minuteCuts.Together(times[i], times[j]) {
				j++
			}
			if own := rng.Int64(); rng.IntN(2) == 0 {
				w.Pass(AppendPoints(nil, own, times[i:j], values[i:j]), own)
			} else {
				w.Add(times[i:j], values[i:j])
			}
		}
		if got := w.End(); !bytes.Equal(got, want) {
			t.Fatalf("seed %d:\n got %x\nwant %x", seed, got, want)
		}
	}
}

func TestPartsMustAddUp(t *testing.T) {
	one := hex.EncodeToString(AppendPoints(nil, 0, []int64{1}, []float64{1}))
	two := hex.EncodeToString(AppendPoints(nil, 0, []int64{1, 2}, []float64{1, 2}))
	for name, c := range map[string]struct {
		text  string
		sound bool
	}{
		"sound":         {"8300" + one + two, true},
		"too few":       {"8400" + one + two, false},
		"too many":      {"8200" + one + two, false},
		"an empty part": {"8300" + one + "00" + two, false},
	} {
		data, _ := hex.DecodeString(c.text)
		_, _, cutErr := CutPoints(data)
		_, _, _, err := CutColumns(nil, nil, 0, data)
		if (cutErr == nil) != c.sound || (err == nil) != c.sound {
			t.Errorf("%s: got %v and %v", name, cutErr, err)
		}
	}
}
