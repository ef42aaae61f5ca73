package lineproto

import (
	"testing"

	"github.com/shardline/shardline/internal/format/batch"
)

func FuzzAGlanceMissesNoPoint(f *testing.F) {
	f.Add([]byte("m,a=b v=1,w=2i 1700000000\r\n# note\nm s=\"a b\",v=t\n"))
	f.Add([]byte(" \n"))
	f.Fuzz(func(t *testing.T, body []byte) {
		var (
			b batch.Builder
			p Parser
		)
		opts := Options{Precision: AutoPrecision}
		p.Reset(&b, new(batch.Report), opts)
		p.Parse(body, true)
		if points, first, last := Glance(body, &opts); points < b.Points() || first > last {
			t.Errorf("a glance saw %d of %d points, from %d to %d", points, b.Points(), first, last)
		}
	})
}

func TestTagsAreNotTakenForPoints(t *testing.T) {
	for body, want := range map[string]int{"": 0, "m v=1": 0, "m,a=1,b=2 v=1 1\nm,a=1,b=3 v=1,w=2 2\n": 4, "m,a=1,b=2 v=1\nm v=1": 0} {
		if got := Tags([]byte(body)); got != want {
			t.Errorf("%q has %d, want %d", body, got, want)
		}
	}
}
