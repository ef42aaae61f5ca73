package bench

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"
)

// Step is a window with a rate of its own.
type Step struct {
	Rate   float64
	Length time.Duration
}

// UnmarshalText reads RATE:DURATION.
func (s *Step) UnmarshalText(text []byte) error {
	rate, length, _ := strings.Cut(string(text), ":")
	s.Rate, _ = strconv.ParseFloat(rate, 64) // zero after an error, like the length
	s.Length, _ = time.ParseDuration(length)
	if !(s.Rate > 0) || s.Length <= 0 {
		return fmt.Errorf("step %q is not RATE:DURATION, such as 90:1m", text)
	}
	return nil
}

// takeSteps changes the rate on time, whatever is still open, so each step meets what the one before has left.
func (r *run) takeSteps(ctx context.Context, began time.Time) error {
	var viewers sync.WaitGroup
	defer viewers.Wait()
	end := began
	for _, s := range append([]Step{{r.Steps[0].Rate, r.WarmUp}}, r.Steps...) {
		from, to := end, end.Add(s.Length)
		viewers.Go(func() {
			arrivals, stop := context.WithDeadline(ctx, to)
			defer stop()
			if sleepUntil(arrivals, from) {
				r.arrive(arrivals, ctx, s.Rate)
			}
		})
		end = to
	}
	r.announce("warm up")
	sleepUntil(ctx, began.Add(r.WarmUp))
	r.restart(ctx, began.Add(r.WarmUp))
	for i, s := range r.Steps {
		w := phase{name: fmt.Sprintf("step %d, %g dashboards/s", i+1, s.Rate)}
		if err := r.phase(ctx, w, s.Length, func(*phase) error { return nil }); err != nil {
			return err
		}
	}
	return nil
}
