package machine

import (
	"context"
	"iter"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
)

const (
	// jamSamples is how many samples a verdict rests on.
	jamSamples = 5
	// sampleEvery separates them. A deadlock then lasts long enough to be scraped.
	sampleEvery = 6 * time.Second
	// glanceEvery separates the dumps between two samples.
	glanceEvery = time.Second
	// moveCheckEvery is far shorter than a node that has moved takes to count as stuck again.
	moveCheckEvery = 250 * time.Millisecond
)

// AwaitDeadlock watches a stuck node for a deadlock or an endless loop, and returns false as soon as it moves or ctx ends.
// Only dumps of one unbroken standstill count: a goroutine that waits for the same lock in each of them may have had it in between.
func AwaitDeadlock(ctx context.Context, rt sched.Runtime, stuck func() bool, dump func() string) bool {
	var (
		jam  Jam
		loop spin
	)
	for sample, glance := rt.Now(), rt.Now(); stuck(); {
		switch now := rt.Now(); {
		case now >= sample:
			if stacks := dump(); jam.Deadlocked(stacks) || loop.endless(stacks) {
				return stuck()
			}
			sample, glance = rt.Now()+sampleEvery, rt.Now()+glanceEvery
		case now >= glance && jam.inDoubt():
			jam.Glance(dump())
			glance = rt.Now() + glanceEvery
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
// a channel or a socket. A doubt only puts the verdict off.
type Jam struct {
	samples []sample
	rested  map[string]bool // seen in such a wait since the last sample
}

// sample is the IDs of some goroutines.
type sample struct{ locked, working map[string]bool }

// Glance takes a dump between two samples. On a busy machine a loop that serves others is mostly at work, and it takes
// several looks to catch it at rest.
func (j *Jam) Glance(dump string) {
	if j.rested == nil {
		j.rested = map[string]bool{}
	}
	for id, does := range goroutines(dump) {
		if does == resting {
			j.rested[id] = true
		}
	}
}

// inDoubt reports whether the latest sample has both a goroutine that waits for a lock, and one that may hold it.
func (j *Jam) inDoubt() bool {
	latest := j.samples[len(j.samples)-1]
	return len(latest.locked) > 0 && len(latest.working) > 0
}

// Deadlocked takes the next sample, in the format of runtime.Stack, which begins with the goroutine that made it.
func (j *Jam) Deadlocked(dump string) bool {
	latest := sample{map[string]bool{}, map[string]bool{}}
	for id, does := range goroutines(dump) {
		if does == locked {
			latest.locked[id] = true
		} else if (does == computing || does == calling) && !j.rested[id] {
			latest.working[id] = true
		}
	}
	j.samples, j.rested = append(j.samples[max(0, len(j.samples)+1-jamSamples):], latest), nil
	waits := false
	for id := range goroutines(dump) {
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

// doing is what a dump shows of a goroutine.
type doing int

const (
	computing doing = iota
	calling         // the system
	resting
	locked
)

var goroutineHeader = regexp.MustCompile(`^goroutine (\d+) .*?\[([^\],]+)`)

// goroutines yields each one's ID, but for the first.
func goroutines(dump string) iter.Seq2[string, doing] {
	return func(yield func(string, doing) bool) {
		for _, stack := range strings.Split(dump, "\n\n")[1:] {
			if header := goroutineHeader.FindStringSubmatch(stack); header != nil && !yield(strings.Clone(header[1]), doingOf(header[2], stack)) {
				return
			}
		}
	}
}

func doingOf(state, stack string) doing {
	_, frames, _ := strings.Cut(stack, "\n")
	begins := func(text string, with ...string) bool {
		return slices.ContainsFunc(with, func(start string) bool { return strings.HasPrefix(text, start) })
	}
	switch {
	case strings.Contains(state, "Mutex."):
		return locked
	case strings.Contains(stack, "os/signal.loop"):
		return resting
	case strings.Contains(stack, "socket.(*rounds).poll("): // it waits for sockets in a call to the system
		return resting
	// One that has been woken is still in its wait until it gets a core.
	case begins(state, "IO wait") || begins(frames, "internal/poll.runtime_pollWait("):
		if strings.Contains(stack, "os.(*File).Write") { // the log may be a full pipe
			return calling
		}
		return resting
	case begins(frames, "github.com/shardline/shardline/internal/base/sched.realRuntime.Wait("),
		begins(state, "chan ", "select", "sleep", "sync.", "semacquire", "coroutine", "finalizer wait", "cleanup wait"):
		return resting
	case begins(state, "syscall"):
		return calling
	}
	return computing
}
