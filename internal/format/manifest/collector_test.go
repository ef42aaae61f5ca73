package manifest

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/spell"
)

func TestACollectorKeepsToWhatItsQueryAllows(t *testing.T) {
	for _, c := range []struct {
		wanted Wanted
		step   time.Duration // of the clock, whenever it is read
		want   error
	}{
		{Wanted{}, time.Second, nil},
		{Wanted{Room: 1 << 20, Share: 1 << 20}, 0, nil},
		{Wanted{Room: 1 << 20, Share: 1 << 10}, 0, ErrNoRoom},
		{Wanted{Room: 1 << 19, Share: 1 << 19}, 0, ErrNoRoom},
		{Wanted{Pattern: "z", Patience: time.Second}, 10 * time.Millisecond, ErrSlowPattern},
		{Wanted{Pattern: "z", Patience: 1}, time.Microsecond, nil}, // its time went elsewhere
	} {
		var now time.Duration
		all := c.wanted.Collector(new(spell.Book), func() time.Duration { now += c.step; return now }, func() error { return nil })
		_ = all.Admit(1 << 20)
		for i := range 100 {
			s := fmt.Sprint("alarm number ", i)
			all.Add(spell.Code(s), s)
		}
		if !errors.Is(all.Err, c.want) {
			t.Errorf("%+v: got %v, want %v", c.wanted, all.Err, c.want)
		}
	}
}
