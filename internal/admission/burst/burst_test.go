package burst

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/sim"
)

// idle is a program that lends its process to a test.
type idle struct{}

func (idle) Run(ctx context.Context, m *sim.Machine) error {
	return sched.Sleep(ctx, m.Process, time.Hour)
}

func (idle) Repaired(*sim.Machine) bool { return true }

func simulate(t *testing.T, main func(p *sim.Process, g *Gate)) {
	t.Helper()
	result := sim.Simulate(1, idle{}, func(f *sim.Fleet) {
		p := f.World.Main()
		main(p, New(p, p.Sleep))
	})
	if result.Err != nil {
		t.Fatal(result.Err)
	}
}

// Each step takes a device for some time, in its turn, and then waits for something that has no queue.
func TestWorkTakesHalfOfAnyDevice(t *testing.T) {
	const ms, span = time.Millisecond, time.Minute
	for name, step := range map[string]struct{ device, latency time.Duration }{
		"a fast disk": {ms, 2 * ms}, "small files": {ms / 5, 2 * ms}, "a gigabit link": {17 * ms, 5 * ms},
		"a slow link": {400 * ms, ms}, "another zone": {4 * ms, 10 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(p *sim.Process, g *Gate) {
				var freeAt, used, longestQueue time.Duration
				_ = sched.Each(p, 100, 100, func(int) error {
					for p.Now() < span {
						s, _ := g.Begin(context.Background(), 0)
						if p.Now() < span {
							longestQueue = max(longestQueue, freeAt-p.Now())
							freeAt, used = max(freeAt, p.Now())+step.device, used+step.device
							p.Sleep(freeAt + step.latency - p.Now())
						}
						s.End()
					}
					return nil
				})
				share := float64(used) / float64(span)
				t.Logf("the device was used for %.2f of the time, and its longest queue was %v", share, longestQueue)
				if share < 0.42 || share > 0.56 || longestQueue > step.device+3*mostQueue {
					t.Fail()
				}
			})
		})
	}
}

func TestTheLowestRankGoesFirstButInterruptsNone(t *testing.T) {
	simulate(t, func(p *sim.Process, g *Gate) {
		var order []int
		ranks := []int{3, 2, 0, 1, 1}
		_ = sched.Each(p, len(ranks), len(ranks), func(i int) error {
			p.Sleep(time.Duration(i) * time.Microsecond)
			ctx, cancel := p.WithTimeout(context.Background(), time.Millisecond<<(10*min(ranks[i], 1)))
			defer cancel()
			s, err := g.Begin(ctx, ranks[i])
			for step := 0; err == nil && step < 2; step++ {
				order = append(order, i)
				p.Sleep(5 * time.Millisecond)
				err = s.Next(ctx)
			}
			s.End()
			return nil
		})
		if want := []int{0, 0, 3, 3, 4, 4, 1, 1}; !slices.Equal(order, want) { // the third gave up
			t.Errorf("the steps came from the streams %v, want %v", order, want)
		}
	})
}
