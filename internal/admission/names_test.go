package admission_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/admission/gate"
	"github.com/shardline/shardline/internal/admission/limiter"
	"github.com/shardline/shardline/internal/admission/memory"
	"github.com/shardline/shardline/internal/sim"
)

func TestNoChoiceOfNamesHoldsUpABystander(t *testing.T) {
	for name, c := range map[string]struct {
		flooder   func(i int) string
		bystander string
	}{
		"a new name each time":                       {func(i int) string { return fmt.Sprint("a/", i) }, "b"},
		"one name that makes the others look modest": {func(i int) string { return fmt.Sprint("a/", i*(i%2)) }, "b/operator"},
		"two users of one proxy":                     {func(int) string { return "a/script" }, "a/operator"},
	} {
		simulate(t, func(p *sim.Process) {
			const work, floods = 100 * time.Millisecond, 2000
			l, refused := limiter.New(p, opening, memory.Share{}), 0
			ask := func(client string) (waited time.Duration, err error) {
				began := p.Now()
				permit, err := enter(p, l, client, admission.Cost{Cores: work})
				if err != nil {
					return 0, err
				}
				waited = p.Now() - began
				p.Sleep(3 * work)
				permit.Release()
				return waited, nil
			}
			for i := range floods {
				p.Go(func() {
					if _, err := ask(c.flooder(i)); err != nil {
						refused++
					}
				})
				if i >= floods/4 && i%100 == 0 {
					p.Go(func() {
						if waited, err := ask(c.bystander); err != nil || waited > work/10 {
							t.Errorf("%s: the bystander waited %v, and got %v", name, waited, err)
						}
					})
				}
				p.Sleep(5 * time.Millisecond)
			}
			p.Sleep(5 * time.Second)
			if s := l.State(); refused < floods/2 || !s.Idle {
				t.Errorf("%s: %d of the flood were refused, and at the end: %+v", name, refused, s)
			}
		})
	}
}

func TestGateServesTheAddressThatHoldsLeast(t *testing.T) {
	simulate(t, func(p *sim.Process) {
		g := gate.New(p, 2)
		var order []string
		for age, client := range []string{"a/1", "a/2", "a/3", "b/1"} {
			p.Go(func() {
				_ = g.Acquire(context.Background(), admission.Flow{Client: client}, time.Duration(age), 1)
				order = append(order, client)
			})
			p.Sleep(time.Millisecond)
		}
		g.Release(admission.Flow{Client: "a/1"}, 1)
		p.Sleep(time.Millisecond)
		if !slices.Equal(order, []string{"a/1", "a/2", "b/1"}) {
			t.Errorf("got %v", order)
		}
	})
}

func TestManyNamesLeaveMemoryForOtherAddresses(t *testing.T) {
	simulate(t, func(p *sim.Process) {
		l, cost := limiter.New(p, opening, memory.Share{Most: 128 << 20}), admission.Cost{Bytes: 16 << 20}
		earlier, _ := enter(p, l, "b", cost)
		earlier.Release()
		for i, err := 0, error(nil); err == nil; i++ {
			_, err = enter(p, l, fmt.Sprint("a/", i), cost)
		}
		want := limiter.Want{Client: "a/new", Bytes: cost.Bytes}
		if _, err := enter(p, l, "b", cost); err != nil {
			t.Errorf("another address got %v", err)
		}
		if own, other := l.Obstructs("a/1", want), l.Obstructs("b", want); !own || other {
			t.Errorf("in the way of one more name are its own address: %v, and the other: %v", own, other)
		}
	})
}
