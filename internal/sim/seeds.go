package sim

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/shardline/shardline/internal/base/sched"
)

// Result is the outcome of one seed.
type Result struct {
	Err    error
	Trace  uint64 // a hash of all that has happened, which equal seeds make equal
	Counts map[string]int
}

// Simulate runs main in a new World, with a fleet that runs the program.
func Simulate(seed uint64, program Program, main func(*Fleet)) Result {
	w := NewWorld(seed)
	f := NewFleet(w, program)
	err := w.Run(func() { main(f) })
	f.Counts["steps"], f.Counts["virtual seconds"] = int(w.steps), int(w.now.Seconds())
	return Result{err, w.trace, f.Counts}
}

// Seeds runs seeds 1 to quick on all cores, or those that SHARDLINE_SEEDS names ("7" or "1-10000"),
// and returns the sums of their counts. It stops early once many have failed.
func Seeds(t *testing.T, quick int, run func(seed uint64) Result) map[string]int {
	maxFailures := int32(20)
	if flag.Lookup("test.failfast").Value.String() == "true" {
		maxFailures = 1
	}
	first, last := 1, quick
	if text := os.Getenv("SHARDLINE_SEEDS"); text != "" {
		switch n, _ := fmt.Sscanf(text, "%d-%d", &first, &last); n {
		case 0:
			t.Fatalf("SHARDLINE_SEEDS is %q, want a number or a range such as 1-10000", text)
		case 1:
			last = first
		}
	}
	var (
		mu       sync.Mutex
		totals   = map[string]int{}
		failures atomic.Int32
	)
	_ = sched.Each(sched.Real, last-first+1, runtime.GOMAXPROCS(0), func(i int) error {
		if failures.Load() >= maxFailures {
			return nil
		}
		result := runSeed(run, uint64(first+i))
		if result.Err != nil {
			failures.Add(1)
			t.Errorf("seed %d: %v", first+i, result.Err)
		}
		mu.Lock()
		defer mu.Unlock()
		totals["seeds"]++
		for name, count := range result.Counts {
			totals[name] += count
		}
		return nil
	})
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%12d  %s", totals[name], name)
	}
	return totals
}

// Replay runs seeds that once found a bug. Any change to the code gives a seed another history, so each
// such bug needs a scripted test too.
func Replay(t *testing.T, run func(seed uint64) Result, seeds ...uint64) {
	for _, seed := range seeds {
		if err := runSeed(run, seed).Err; err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// Repeats checks that each of the first seeds gives the same history twice, and another than the seed before.
func Repeats(t *testing.T, seeds uint64, run func(seed uint64) Result) {
	var before uint64
	for seed := uint64(1); seed <= seeds; seed++ {
		first, second := runSeed(run, seed), runSeed(run, seed)
		if first.Trace != second.Trace || !maps.Equal(first.Counts, second.Counts) {
			t.Errorf("seed %d gave trace %x in %d steps, and then %x in %d", seed, first.Trace, first.Counts["steps"], second.Trace, second.Counts["steps"])
		}
		if first.Trace == before {
			t.Errorf("seeds %d and %d have the same trace", seed-1, seed)
		}
		before = first.Trace
	}
}

// running has a place for each seed that runs. Tests run side by side, and more seeds than cores would only take memory.
var running = make(chan struct{}, runtime.GOMAXPROCS(0))

func runSeed(run func(seed uint64) Result, seed uint64) Result {
	running <- struct{}{}
	defer func() { <-running }()
	return run(seed)
}
