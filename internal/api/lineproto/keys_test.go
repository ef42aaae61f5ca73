package lineproto

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/series"
)

func TestAKeyMeansTheSameAfterAnyOther(t *testing.T) {
	const alphabet = "0123456789abz_,= \\\xc3"
	rng, patched := rand.New(rand.NewPCG(1, 0)), 0
	for _, database := range []series.Database{{}, {Name: "d"}, {Name: "d", Policy: "p"}} {
		var (
			b       batch.Builder
			c, anew deviceCache
			line    []byte
		)
		c.reset(database)
		for i := range 30_000 {
			if i%4 == 0 {
				line = []byte([]string{"wind,farm=north,model=v90,turbine=T00017 v=1", "m,a=1,b=2 v=1", "m,a=1 v=1", "measurement v=1"}[rng.IntN(4)])
			}
			for range rng.IntN(3) {
				line[rng.IntN(len(line))] = alphabet[rng.IntN(len(alphabet))]
			}
			if probe := c; len(c.lastKey) > 0 && !bytes.HasPrefix(line, c.lastKey) {
				probe.device = bytes.Clone(c.device)
				patched += min(probe.patch(line), 1)
			}
			n, again, err := c.read(&b, line)
			if again {
				n--
			}
			anew.reset(database)
			want := keyLength(line)
			if wantErr := anew.build(line[:want]); n != want || (err == nil) != (wantErr == nil) {
				t.Fatalf("%q: got %d bytes and %v, want %d and %v", line, n, err, want, wantErr)
			}
			if err == nil && rng.IntN(2) == 0 && c.id(&b) != b.Device(anew.device) {
				t.Fatalf("%q: got %q, want %q", line, c.device, anew.device)
			}
		}
	}
	if patched < 1000 {
		t.Errorf("only %d keys were patched", patched)
	}
}
