package slice_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/spell"
)

func textFile(t *testing.T, runs int, times []int64, all []string) (*slice.File, []byte) {
	t.Helper()
	var b slice.Builder
	for id := range uint32(runs) {
		b.AddText(id, times, all)
	}
	data := b.Finish()
	f, err := slice.Open(data)
	if err != nil {
		t.Fatal(err)
	}
	return f, data
}

func TestARepeatedStringCostsUnderATenthOfAByte(t *testing.T) {
	qualities := []string{"GOOD", "UNCERTAIN_SENSOR_CAL", "BAD_COMMUNICATION"}
	for _, points := range []int{3600, 86400} {
		for _, changeIn := range []int{math.MaxInt32, 100} {
			rng, s := rand.New(rand.NewPCG(1, 2)), 1
			times, all := make([]int64, points), make([]string, points)
			for i := range points {
				if rng.IntN(changeIn) == 0 {
					s = (s + 1 + rng.IntN(2)) % 3
				}
				times[i], all[i] = 17e17+int64(i)*1e9, qualities[s]
			}
			_, data := textFile(t, 10, times, all)
			each := float64(len(data)) / float64(10*points)
			if t.Logf("%d points, a change in %d: %.3f bytes each", points, changeIn, each); each >= 0.1 {
				t.Fail()
			}
		}
	}
}

func readText(f *slice.File) (times []int64, all []string, err error) {
	run, err := f.Run(0)
	if err != nil {
		return nil, nil, err
	}
	times, _, err = run.AppendPoints(nil, nil, 0, run.Len())
	if err != nil {
		return nil, nil, err
	}
	all, err = slice.AppendStrings(nil, []slice.Run{run}, times, nil)
	return times, all, err
}

func TestTextIsReadBackOrItsDamageIsReported(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 4))
	for _, n := range []int{1, 2, 255, 257, 4096, 4097, 13000} {
		times, all := make([]int64, n), make([]string, n)
		for i := range n {
			times[i], all[i] = int64(i)*1000+rng.Int64N(900), strings.Repeat(fmt.Sprint(rng.IntN(300)), rng.IntN(6))
		}
		f, data := textFile(t, 1, times, all)
		if gotT, got, err := readText(f); err != nil || !slices.Equal(gotT, times) || !slices.Equal(got, all) {
			t.Fatalf("%d points do not come back: %v", n, err)
		}
		run, _ := f.Run(0)
		found := 0
		err := run.Find(times, func(i int, code float64) {
			if rank, _ := run.Rank(times[i] + 1); code == spell.Code(all[i]) && rank == i+1 {
				found++
			}
		})
		if err != nil || found != n {
			t.Fatalf("found %d of %d points: %v", found, n, err)
		}
		for range 60 {
			hurt := slices.Clone(data)
			hurt[rng.IntN(len(hurt))] ^= 1 << rng.IntN(8)
			if f, err := slice.Open(hurt); err != nil {
				continue
			} else if gotT, got, err := readText(f); err == nil && (!slices.Equal(gotT, times) || !slices.Equal(got, all)) {
				t.Fatalf("damage to %d points went unnoticed", n)
			}
		}
	}
}
