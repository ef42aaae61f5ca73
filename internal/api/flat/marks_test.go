package flat

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestJoinedPagesHaveMarksOnlyAtTheEnds(t *testing.T) {
	row := func(i, count int) string {
		if count > 1 && (i == 0 || i == count-1) {
			return "\"ü,b\",\"%d\",1\n"
		}
		return "\"ü,b\",%d,1\n"
	}
	rng := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		var got, want strings.Builder
		var err error
		m, total := EndMarker{To: &got, Column: 1}, 0
		for range rng.IntN(4) {
			var page []byte
			count := rng.IntN(5)
			for i := range count {
				page = fmt.Appendf(page, row(i, count), total+i)
			}
			total, err = total+count, errors.Join(err, m.Write(page))
		}
		for i := range total {
			fmt.Fprintf(&want, row(i, total), i)
		}
		if err := errors.Join(err, m.Close()); err != nil || got.String() != want.String() {
			t.Fatalf("got %v and\n%swant\n%s", err, &got, &want)
		}
	}
}
