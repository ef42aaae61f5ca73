package batch

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
)

func TestCopiesOfAPartKeepTwoStringsOfOneCodeApart(t *testing.T) {
	all := []string{"4b047ba61b0cca8a", "1efeae6b4edbcd18", "another long string", "short"} // the first two are twins
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var copies Builder
		want, left := map[int64]string{}, fmt.Sprint("d", random.IntN(4))
		for request := range int64(2) {
			var b Builder
			for i := range 1 + random.Int64N(5) {
				at, device, s := 10*request+i, fmt.Sprint("d", random.IntN(3)), all[random.IntN(len(all))]
				if b.AddText(series.Series{Name: "mode", Device: device}, []int64{at}, []string{s}, 1); device != left {
					want[at] = s
				}
			}
			for _, part := range b.Split(1 + random.IntN(2)) {
				halves, err := halve(part)
				if err != nil {
					t.Fatal(err)
				}
				for _, half := range halves.Parts {
					copies.AddPart(half, func(r *Reader) bool { return string(r.Device) != left })
				}
			}
		}
		got := map[int64]string{}
		for _, part := range copies.Split(1) {
			var r Reader
			r.Reset(part.Data)
			for book := spell.Of(r.Strings()); r.Next(); {
				for i, at := range r.T {
					got[at], _ = book.String(r.V[i])
				}
			}
		}
		if !maps.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	}
}
