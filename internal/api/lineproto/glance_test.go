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
