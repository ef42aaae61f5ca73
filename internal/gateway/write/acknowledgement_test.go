package write

import (
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/home"
)

func TestWriteThatACutCannotShowIsNotAcknowledged(t *testing.T) {
	const known = 100
	for name, c := range map[string]struct {
		logged, cut uint64
		shown       bool
	}{
		"the next entry":                {known + 1, known + 1, true},
		"a busy group":                  {known + 1, known + 100_000, true},
		"an index that the cut had":     {known, known, false},
		"by the old membership":         {known + 1, known + cluster.OverrideLeap, false},
		"by the heir of the membership": {known + cluster.OverrideLeap, known + cluster.OverrideLeap, true},
	} {
		p := parcel{receipt: &home.WriteReceipt{Position: cluster.Position{Index: c.logged}}}
		p.Header.Sent = known + 1
		if err := checkShown(cluster.Cut{c.cut}, []*parcel{&p}); (err == nil) != c.shown {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
