package machine

import (
	"context"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
)

const (
	// jamSamples is how many dumps a verdict rests on.
	jamSamples = 5
	// sampleEvery separates the dumps. A deadlock then lasts long enough to be scraped.
	sampleEvery = 6 * time.Second
	// moveCheckEvery is far shorter than a node that has moved takes to count as stuck again.
	moveCheckEvery = 250 * time.Millisecond
)

// AwaitDeadlock watches a stuck node, and returns false as soon as it moves or ctx ends. Only dumps of one unbroken
// standstill count: a goroutine that waits for the same lock in each of them may have had it in between.
func AwaitDeadlock(ctx context.Context, rt sched.Runtime, stuck func() bool, dump func() string) bool {
	var jam Jam
	for due := rt.Now(); stuck(); {
		if rt.Now() >= due {
			if jam.Deadlocked(dump()) {
				return stuck()
			}
			due = rt.Now() + sampleEvery
		}
		if sched.Sleep(ctx, rt, moveCheckEvery) != nil {
			break
		}
	}
	return false
}

// Jam tells a deadlock from slow work and from a stalled disk, by dumps of all goroutines that are seconds apart.
//
// It is one if some goroutine waits for a lock in all of them, and none is at work in nearly all. The holder of a lock
// that will yet be freed is at work: it computes, or is in a call to the system. No lock is held across a wait for
// a channel. A doubt only puts the verdict off.
type Jam struct{ samples []sample }

// sample is the IDs of some goroutines.
type sample struct{ locked, working map[string]bool }

var goroutineHeader = regexp.MustCompile(`^goroutine (\d+) .*?\[([^\],]+)`)

// Deadlocked takes the next dump, in the format of runtime.Stack, which begins with the goroutine that made it.
func (j *Jam) Deadlocked(dump string) bool {
	latest := sample{map[string]bool{}, map[string]bool{}}
	for _, stack := range strings.Split(dump, "\n\n")[1:] {
		if header := goroutineHeader.FindStringSubmatch(stack); header != nil {
			id, state := strings.Clone(header[1]), header[2]
			latest.locked[id], latest.working[id] = strings.Contains(state, "Mutex."), atWork(state, stack)
		}
	}
	j.samples = append(j.samples[max(0, len(j.samples)+1-jamSamples):], latest)
	waits := false
	for id := range latest.locked {
		locked, working := 0, 0
		for _, s := range j.samples {
			if s.locked[id] {
				locked++
			}
			if s.working[id] {
				working++
			}
		}
		if working >= jamSamples-1 {
			return false
		}
		waits = waits || locked == jamSamples
	}
	return waits
}

func atWork(state, stack string) bool {
	switch {
	case strings.Contains(stack, "os/signal.loop"):
		return false
	case strings.HasPrefix(state, "IO wait"): // mostly for a socket, but the log may be a full pipe
		return strings.Contains(stack, "os.(*File).Write")
	}
	return !slices.ContainsFunc([]string{"chan ", "select", "sleep", "sync.", "semacquire", "coroutine", "finalizer wait", "cleanup wait"},
		func(parked string) bool { return strings.HasPrefix(state, parked) })
}
