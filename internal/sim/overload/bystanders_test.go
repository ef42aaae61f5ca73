package overload

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/knownbug"
)

// expectBug runs a case that shows an open bug, which it returns. The bug is gone only if no seed shows it.
func expectBug(t *testing.T, bug, own string, machines, groups int, show func(*rig) error) {
	var broken error
	for seed := uint64(1); seed <= 12 && broken == nil; seed++ { // any change of the code gives a seed another history
		if err := simulateOn(seed, machines, groups, func(r *rig) { broken = show(r) }).Err; err != nil {
			t.Fatal(err)
		}
	}
	knownbug.Expect(t, bug, broken, own)
}

type outcomes []outcome

// send is offer for requests that may end in any way.
func (r *rig) send(lasting time.Duration, rate float64, next func() request) (got outcomes) {
	w, open := r.World, 0
	for end := w.Now() + lasting; w.Now() < end; r.Sleep(time.Duration(w.Rand.ExpFloat64() / rate * float64(time.Second))) {
		open++
		r.start(next(), func(o outcome) { open, got = open-1, append(got, o) })
	}
	r.Await(2*time.Minute, func() error { return stillOpen(open) })
	return got
}

// wantNone returns an error that counts the outcomes of some kind, if there are any.
func (all outcomes) wantNone(kind string, is func(outcome) bool) error {
	some := slices.DeleteFunc(slices.Clone(all), func(o outcome) bool { return !is(o) })
	if len(some) == 0 {
		return nil
	}
	return fmt.Errorf("%d of %d %s, the slowest in %v; the first: %d %.150s", len(some), len(all), kind, slowest(some), some[0].status, some[0].text)
}

func (all outcomes) failures() error { return all.wantNone("failed", outcome.failed) }

func (o outcome) failed() bool     { return o.status >= 300 }
func (o outcome) late() bool       { return o.took > time.Second }
func (o outcome) overloaded() bool { return strings.Contains(o.text, `"code":"overloaded"`) }

func TestAFloodsFirstWaveHoldsUpNoBystander(t *testing.T) {
	t.Parallel()
	onSeeds(t, 12, 24, firstWave(agentWrites(40)))
}

func TestAFloodUnderManyNamesHoldsUpNoBystander(t *testing.T) {
	t.Parallel()
	next, names := agentWrites(40), 0
	onSeeds(t, 12, 24, firstWave(func() request {
		req := next()
		names++
		req.client = fmt.Sprint("agent-", names)
		return req
	}))
}

// firstWave is for a flood whose writes have few points, but go to every group. Messages are most of the work.
func firstWave(flood func() request) func(*rig) error {
	return func(r *rig) error {
		for _, c := range r.cores {
			c.Message = 8 * time.Millisecond
		}
		r.Must(r.send(time.Second, 10, smallWrite).failures())
		r.World.Main().Go(func() { r.send(3*time.Second, 180, flood) })
		return r.send(3*time.Second, 10, smallWrite).wantNone("writes of another client failed or took over 1 s", func(o outcome) bool {
			return o.failed() || o.late()
		})
	}
}
