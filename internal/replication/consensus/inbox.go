package consensus

import (
	"sync/atomic"

	"github.com/shardline/shardline/internal/base/locks"
)

// A full inbox drops messages, as the network might have. It has room for twice what a leader keeps in flight.
const (
	inboxBytes    = 2 * inflightBytes
	inboxMessages = 4096
)

// inbox holds the messages that came while a replica was busy. All groups and the pulses share a connection, so its
// reader must never wait for one replica.
type inbox struct {
	open atomic.Bool // a job is emptying it

	mu      locks.Mutex[inbox]
	letters []letter
	bytes   int
}

// letter is the work for one message.
type letter struct {
	bytes int
	step  func() // under the replica's lock
	then  func() // afterwards, if it is set and the replica runs
}

// receive handles a message at once if the replica is free, and otherwise later, in order. It never waits.
func (r *replica) receive(l letter) {
	in := &r.inbox
	if !in.open.Load() && r.mu.TryLock() {
		r.handleAndUnlock(l)
		return
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.bytes >= inboxBytes || len(in.letters) >= inboxMessages {
		return
	}
	in.letters, in.bytes = append(in.letters, l), in.bytes+l.bytes
	if !in.open.Swap(true) {
		r.host.spawn(r.emptyInbox)
	}
}

func (r *replica) emptyInbox() {
	for letters := r.inbox.take(); len(letters) > 0; letters = r.inbox.take() {
		for _, l := range letters {
			r.mu.Lock()
			r.handleAndUnlock(l)
		}
	}
}

func (r *replica) handleAndUnlock(l letter) {
	if r.doAndUnlock(l.step) && l.then != nil {
		l.then()
	}
}

// take returns all that waits. If that is nothing, the job must end.
func (in *inbox) take() []letter {
	in.mu.Lock()
	defer in.mu.Unlock()
	letters := in.letters
	in.letters, in.bytes = nil, 0
	in.open.Store(len(letters) > 0)
	return letters
}
