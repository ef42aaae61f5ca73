package chart

import "time"

// Waits divides a query's time by what it waited for. A round counts as the call that ended it.
type Waits struct {
	Admission time.Duration
	Snapshot  time.Duration // for the control group
	Retries   time.Duration // for earlier calls that were late or failed
	Transit   time.Duration // for messages, on links and in the queues of the kernel and the runtime
	// On the node of that call:
	Queue   time.Duration // for a turn on a core
	Cores   time.Duration
	Stolen  time.Duration // in such a turn, while the host ran something else
	Disk    time.Duration // or an object store, with their queues
	Replica time.Duration // the rest there, which is mostly for a replica to catch up or for another node's points
	// Gateway is the rest: its own work, and waits for seals.
	Gateway time.Duration
}

// Add adds other's times.
func (w *Waits) Add(other Waits) {
	theirs := other.parts()
	for i, part := range w.parts() {
		*part += *theirs[i]
	}
}

// Total returns the sum of the times.
func (w Waits) Total() (total time.Duration) {
	for _, part := range w.parts() {
		total += *part
	}
	return total
}

// Within returns the same shares of no more than a total. Goroutines wait side by side, so their sums may pass it.
func (w Waits) Within(total time.Duration) Waits {
	if sum := w.Total(); sum > total {
		for _, part := range w.parts() {
			*part = time.Duration(float64(*part) * float64(total) / float64(sum))
		}
	}
	return w
}

// Rounded is for a log.
func (w Waits) Rounded() Waits {
	for _, part := range w.parts() {
		*part = part.Round(100 * time.Microsecond)
	}
	return w
}

func (w *Waits) parts() [10]*time.Duration {
	return [...]*time.Duration{
		&w.Admission, &w.Snapshot, &w.Retries, &w.Transit, &w.Queue, &w.Cores, &w.Stolen, &w.Disk, &w.Replica, &w.Gateway,
	}
}
