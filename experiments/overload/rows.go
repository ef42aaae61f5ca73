//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/shardline/shardline/internal/tools/bench"
)

const (
	prompt, queued = time.Second, 2 * time.Second
	// timedOut is a wait after which a failure is no refusal, whatever its code. The timeout of a write is 4 s, and of a query 5 s.
	timedOut = 3900 * time.Millisecond
	// calm is how long the usual waits are measured before a flood or a pause, and how long they must hold after their deadline.
	calm = 10 * time.Second
)

// trial is one run of a set-up.
type trial struct {
	*command
	*cluster

	own, other baseline
	misses     int
}

func (t *trial) run(ctx context.Context) error {
	if err := t.warmUp(ctx); err != nil {
		return err
	}
	for _, rate := range t.Rates {
		if _, _, err := t.try(ctx, rate, t.Step); err != nil {
			return err
		}
	}
	if err := t.capacity(ctx); err != nil {
		return err
	}
	rows := map[string]func(context.Context) error{"burst": t.burst, "floods": t.floods, "client": t.client, "pause": t.pause}
	if t.Rows == nil {
		t.Rows = t.rows
	}
	for _, name := range t.Rows {
		if row := rows[name]; row != nil {
			if err := row(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

func (t *trial) verdict(met bool, format string, args ...any) {
	word := "met "
	if !met {
		word = "MISS"
		t.misses++
	}
	fmt.Println(word, fmt.Sprintf(format, args...))
}

func (t *trial) step(factor float64, length time.Duration) bench.Step {
	return bench.Step{Rate: factor * t.own.Capacity, Length: length}
}

// warmUp lets the gateways connect and the writers make their series. A search that begins on a cold cluster ends too low.
func (t *trial) warmUp(ctx context.Context) error {
	_, _, err := t.try(ctx, cmp.Or(t.Capacity, t.Guess)/3, calm)
	return err
}

// capacity finds the highest steady rate with no refusal and a p99 under 2 s, to within a twentieth. Short steps first
// warm the caches, and find where to look.
func (t *trial) capacity(ctx context.Context) error {
	const glance, coarse, fine = 4 * time.Second, 1.4, 1.05
	if t.own.Capacity > 0 {
		_, _, err := t.try(ctx, 0.7*t.own.Capacity, 2*glance)
		return err
	}
	rate := t.Guess
	for i, holds := 0, true; holds || i < 3; i++ {
		var answered float64
		var err error
		if holds, answered, err = t.try(ctx, rate, glance); err != nil {
			return err
		}
		if holds {
			rate *= coarse
		} else {
			rate = max(answered, rate/coarse)
		}
	}
	rate = math.Pow(fine, math.Round(math.Log(rate)/math.Log(fine))) // so that releases meet the same rates
	for failed := false; !failed || t.own.Capacity == 0; {
		holds, _, err := t.try(ctx, rate, t.Step)
		switch {
		case err != nil:
			return err
		case holds:
			t.own.Capacity, rate = rate, rate*fine
		case rate < t.Guess/2:
			return errors.New("no rate holds, down to half of --guess")
		default:
			failed, rate = true, rate/fine
		}
	}
	t.verdict(t.own.Capacity >= t.other.Capacity, "capacity %.0f/s, against %.0f", t.own.Capacity, t.other.Capacity)
	return nil
}

// try reports whether a rate holds, and how many dashboards were answered each second once the queues had filled.
func (t *trial) try(ctx context.Context, rate float64, length time.Duration) (holds bool, answered float64, err error) {
	o, err := t.offer(ctx, "capacity", []bench.Step{{Rate: rate, Length: length}}, false, nil)
	if err != nil {
		return false, 0, err
	}
	failed := len(slices.Concat(o.large, o.small, o.writes).failed())
	ended := o.large.answered().where(func(r request) bool { return r.due+r.wait >= time.Second && r.due+r.wait < length })
	holds, answered = failed == 0 && o.large.percentile(99) < queued, float64(len(ended))/(length-time.Second).Seconds()
	fmt.Fprintf(os.Stderr, "%.0f/s for %v: %.0f/s answered, p99 %v, %d failed; %s\n", rate, length, answered, o.large.percentile(99), failed, o.resources(0, length, t.cores))
	if !holds {
		time.Sleep(3 * time.Second) // until the overload is forgotten
	}
	return holds, answered, nil
}

// burst opens 700 dashboards within 5 s, beside 70 a second: the usual mix, and then only wide ones.
func (t *trial) burst(ctx context.Context) error {
	for _, name := range []string{"usual", "1hx200"} {
		o := t.loaded
		o.StartAt, o.WarmUp, o.Duration, o.Burst, o.NoRetry = time.Now().Add(3*time.Second), 2*time.Second, 6*time.Second, 700, true
		if name != "usual" {
			o.Classes = classes(name)
		}
		all, err := t.generate(ctx, "burst-"+name, o)
		if err != nil {
			return err
		}
		t.own.Lost[name] = len(all.failed())
		t.verdict(t.own.Lost[name] == 0 || t.other.Lost[name] > 0, "burst %s: lost %d, against %d; p99 %v", name, t.own.Lost[name], t.other.Lost[name], all.percentile(99))
	}
	return nil
}

func (t *trial) floods(ctx context.Context) error {
	const deadline = 10 * time.Second
	steps := []bench.Step{t.step(0.8, calm)}
	for _, factor := range t.Factors {
		steps = append(steps, t.step(factor, t.Flood), t.step(0.8, deadline+calm))
	}
	o, err := t.offer(ctx, "floods", steps, false, nil)
	if err != nil {
		return err
	}
	for i, factor := range t.Factors {
		from := calm + time.Duration(i)*(t.Flood+deadline+calm)
		t.judgeFlood(o, factor, from, from+t.Flood)
		t.judgeRecovery(o, fmt.Sprintf("%gx back", factor), from+t.Flood, deadline)
	}
	t.printTrace(o)
	return nil
}

func (t *trial) judgeFlood(o *outcome, factor float64, from, to time.Duration) {
	large, seconds := o.large.during(from, to), (to - from).Seconds()
	answered, failed := large.answered(), large.failed()
	offered, share := float64(len(large))/seconds/t.own.Capacity, float64(len(answered))/seconds/t.own.Capacity
	t.verdict(offered > 0.95*factor && share >= 0.85 && answered.percentile(99) < queued, "%gx (%.2f): %.0f%% p99 %v; %s",
		factor, offered, 100*share, answered.percentile(99), o.resources(from, to, t.cores))
	other := failed.where(func(r request) bool { return r.wait >= timedOut || !strings.HasPrefix(r.failure, "overloaded") })
	t.verdict(len(other) == 0 && failed.percentile(99) < prompt, "%gx refusals: p99 %v, max %v; %d timed out or failed", factor, failed.percentile(99), failed.percentile(100), len(other))
	small, writes := o.small.during(from, to), o.writes.during(from, to)
	t.verdict(len(small.failed())+len(writes.failed()) == 0 && max(small.percentile(99), writes.percentile(99)) < prompt,
		"%gx small, writes: p99 %v, %v; failed %d, %d", factor, small.percentile(99), writes.percentile(99), len(small.failed()), len(writes.failed()))
}

// judgeRecovery finds the last unusual second after some time, for large dashboards, small ones and writes.
// In a usual second no request fails, and the median wait of each
// kind of request is within what was its p99 in the calm before, and a tenth of a second.
func (t *trial) judgeRecovery(o *outcome, name string, from, deadline time.Duration) {
	var took [3]time.Duration
	for i, kind := range []requests{o.large, o.small, o.writes} {
		usual := kind.during(0, calm).percentile(99) + 100*time.Millisecond
		for at := time.Duration(0); at < deadline+calm; at += time.Second {
			if second := kind.during(from+at, from+at+time.Second); len(second.failed()) > 0 || second.percentile(50) > usual {
				took[i] = at + time.Second
			}
		}
	}
	after := slices.Concat(o.large, o.small, o.writes).during(from+deadline, from+deadline+calm)
	t.verdict(slices.Max(took[:]) <= deadline, "%s: usual after %v; p99 %v, then %v; %d failed", name, took,
		o.large.during(0, calm).percentile(99), o.large.during(from+deadline, from+deadline+calm).percentile(99), len(after.failed()))
}

// client is a flood through the Go client, with its fail-over and retries.
func (t *trial) client(ctx context.Context) error {
	const deadline = 10 * time.Second
	flood := t.Flood / 6
	o, err := t.offer(ctx, "client", []bench.Step{t.step(0.8, calm), t.step(3, flood), t.step(0.8, deadline+calm)}, true, nil)
	if err != nil {
		return err
	}
	refused := o.large.failed().percentile(99)
	t.verdict(refused < 3500*time.Millisecond, "client sees refusals: p99 %v", refused)
	t.judgeRecovery(o, "client back", calm+flood, deadline)
	return nil
}

func (t *trial) pause(ctx context.Context) error {
	const length, deadline = 20 * time.Second, 10 * time.Second
	o, err := t.offer(ctx, "pause", []bench.Step{t.step(0.7, calm+length+deadline+calm)}, false, func() error {
		time.Sleep(calm)
		err := t.signal(syscall.SIGSTOP)
		time.Sleep(length)
		return errors.Join(err, t.signal(syscall.SIGCONT))
	})
	if err != nil {
		return err
	}
	// What is due just before the pause waits for its end.
	for _, kind := range []*requests{&o.large, &o.small, &o.writes} {
		*kind = kind.where(func(r request) bool { return r.due >= calm || r.due+r.wait < calm })
	}
	t.judgeRecovery(o, "pause", calm+length, deadline)
	t.printTrace(o)
	return nil
}
