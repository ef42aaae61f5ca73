package admission_test

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/sim"
)

func TestALeaseOutwaitsACollection(t *testing.T) {
	simulate(t, func(p *sim.Process) {
		ends := p.Now() + time.Second
		a := admission.NewAllowance(p, admission.Memory{Most: 128 << 20, Spare: func() (int64, bool) { return 1 << 30, p.Now() < ends }})
		if err := a.Lease(func() {}).Resize(context.Background(), 1<<20, 100*time.Millisecond); err != nil || p.Now() < ends {
			t.Errorf("%v before the collection's end: %v", ends-p.Now(), err)
		}
	})
}
