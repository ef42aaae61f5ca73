//go:build !linux

package socket

import (
	"sync/atomic"
	"time"
)

// rounds need epoll. Elsewhere each connection keeps its goroutine.
type rounds struct{ count atomic.Int64 }

func startRounds(*atomic.Bool, func() time.Duration) *rounds { return nil }

func (*rounds) add(int, *direct) bool { return false }

func (*rounds) remove(int) {}
