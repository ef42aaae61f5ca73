package gateway

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
)

func TestTheRowsOfDevicesAreDealtOutInOrder(t *testing.T) {
	rng, rows := rand.New(rand.NewPCG(1, 2)), []chart.Row{}
	for _, d := range rng.Perm(200) {
		for _, field := range rng.Perm(24)[:3+rng.IntN(20)] {
			s := series.Series{Name: "f" + strconv.Itoa(field), Device: series.NewDevice(map[string]string{"id": strconv.Itoa(d), "site": "a"})}
			if rng.IntN(4) == 0 {
				s = s.Text()
			}
			rows = append(rows, chart.Row{Series: s, To: int32(len(rows))})
		}
	}
	want := slices.SortedFunc(slices.Values(rows), func(a, b chart.Row) int { return series.Compare(a.Series, b.Series) })
	if presort(rows); !slices.Equal(rows, want) {
		t.Error("the rows are not in the order of their series")
	}
}
