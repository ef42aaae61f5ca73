package store

import (
	"errors"
	"sync"
	"time"
)

// hangs bounds the calls that hang in one directory, as each holds a thread. Once many do, for one key or for all, only a
// trial goes through now and then. Any call that returns ends that.
type hangs struct {
	mu      sync.Mutex
	threads int
	all     streak
	again   streak // for keys that have hung; only one of those ends it
	byKey   map[string]*streak
}

// streak is the calls that were given up since one last returned.
type streak struct {
	calls          int
	began, triedAt time.Time
}

const (
	mostForKey, mostForAll, mostThreads = 16, 256, 8192
	// longestRest between trials lets a mount be lost for weeks within mostThreads.
	longestRest = 5 * time.Minute
)

var (
	hangsIn sync.Map // by directory
	errHung = errors.New("many earlier calls to the directory have not returned")
)

func newHangs() *hangs { return &hangs{byKey: map[string]*streak{}} }

func hangsOf(dir string) *hangs {
	found, _ := hangsIn.LoadOrStore(dir, newHangs())
	h, _ := found.(*hangs)
	return h
}

func (s *streak) admit(most int, now time.Time) bool {
	if s.calls < most {
		return true
	}
	if now.Sub(s.triedAt) < min(time.Second+now.Sub(s.began)/20, longestRest) {
		return false
	}
	s.triedAt = now
	return true
}

func (h *hangs) admit(key string, now time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.threads >= mostThreads {
		return false
	}
	if hung := h.byKey[key]; hung != nil {
		return hung.admit(mostForKey, now) && h.again.admit(mostForAll, now)
	}
	return h.all.admit(mostForAll, now)
}

func (h *hangs) abandon(key string, now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.threads++; h.byKey[key] == nil {
		h.byKey[key] = new(streak)
	}
	for _, s := range []*streak{&h.all, &h.again, h.byKey[key]} {
		if s.calls++; s.calls == 1 {
			s.began, s.triedAt = now, now
		}
	}
}

func (h *hangs) returned(key string, abandoned bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.all = (streak{}); abandoned {
		h.threads--
	}
	if h.byKey[key] != nil {
		h.again = streak{}
		delete(h.byKey, key)
	}
}
