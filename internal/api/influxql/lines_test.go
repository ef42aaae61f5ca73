package influxql

import (
	"fmt"
	"strings"
	"testing"
)

func TestFunctionsOfOneLineRefuseRowsThatShareATime(t *testing.T) {
	for q, want := range map[string]string{
		`SELECT integral(x) FROM (SELECT cumulative_sum(power) AS x FROM scada)`: "several rows at one time",
		`SELECT difference(x) FROM (SELECT distinct(wind) AS x FROM scada)`:      "several values at",
	} {
		if _, body := ask(newFakeStore(), "db=farm", q); !strings.Contains(body, want) {
			t.Errorf("%s gave %s", q, body)
		}
	}
}

func TestACutColumnHasItsOwnExtremes(t *testing.T) {
	store := newFakeStore()
	store.v = []float64{9, 1, 5, 2, 0.5, -3, 1, -9} // the range leaves out the highest and the lowest
	const q = `SELECT m4_grid(wind, 4) FROM scada WHERE site = 'north' AND time >= 2s AND time < 104s GROUP BY * fill(none)`
	_, body := ask(store, "db=farm&epoch=s", q)
	var want [][]any
	for i := 1; i < len(store.v)-1; i++ {
		want = append(want, []any{store.t[i] / 1e9, store.v[i]})
	}
	if !strings.Contains(brief(t, body), fmt.Sprint(want)) {
		t.Errorf("got %s, want %v", body, want)
	}
}
