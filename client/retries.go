package client

import (
	"sync/atomic"
	"time"
)

// Somebody waits for a chart or an aggregate, and repeating every one that is refused keeps an overload alive. So
// unless RetryFor is set, these bound the retries that follow the code overloaded.
const (
	// lastRetry is how long after a call began a retry may. A node refuses within about a second more.
	lastRetry = 2 * time.Second
	// A Client may make one retry for so many calls, and save up so many.
	callsPerRetry, savedRetries = 10, 100
)

// retryBudget is full at first.
type retryBudget struct {
	owed atomic.Int64 // calls
}

// earn counts a call.
func (b *retryBudget) earn() {
	for owed := b.owed.Load(); owed > 0 && !b.owed.CompareAndSwap(owed, owed-1); {
		owed = b.owed.Load()
	}
}

// spend reports whether a retry is left.
func (b *retryBudget) spend() bool {
	if b.owed.Add(callsPerRetry) <= callsPerRetry*savedRetries {
		return true
	}
	b.owed.Add(-callsPerRetry)
	return false
}
