package control

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
)

func TestACutFromShortlyBeforeAnyTimeIsKept(t *testing.T) {
	const end = 24 * time.Hour
	var c Client
	for now := time.Duration(0); now <= end; now += time.Second {
		c.past.note(cluster.Cut{uint64(now)}, now)
	}
	for age := time.Second; age < end; age += age / 7 {
		if cut := c.CutBefore(end - age); cut == nil || end-age-time.Duration(cut[0]) > time.Second+age/4 {
			t.Fatalf("for a time %v ago it has the cut %v", age, cut)
		}
	}
}
