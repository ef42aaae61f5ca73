package long

import (
	"errors"
	"slices"
	"sync"
)

// Timeline is the states that a device may be in: one, or two while a change is under way.
type Timeline struct {
	mu       sync.Mutex
	possible []State // a nil state is one that the model does not know
	watches  map[*Candidates]bool
}

// Candidates are the states that one snapshot may have.
type Candidates []State

// NewTimeline starts with a state.
func NewTimeline(s State) *Timeline {
	return &Timeline{possible: []State{s}, watches: map[*Candidates]bool{}}
}

// Current returns the state after the last change that has ended.
func (t *Timeline) Current() State {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.possible[0]
}

// Change says that the device may be in the next state from now on, and must be once end is called.
// A change that is not atomic passes through unknown states.
func (t *Timeline) Change(next State, atomic bool) (end func()) {
	added := []State{next}
	if !atomic {
		added = append(added, nil)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.possible = append(t.possible, added...)
	for c := range t.watches {
		*c = append(*c, added...)
	}
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.possible = []State{next}
	}
}

// During returns the states that the device may be in at some time while read runs.
func (t *Timeline) During(read func()) Candidates {
	t.mu.Lock()
	c := Candidates(slices.Clone(t.possible))
	t.watches[&c] = true
	t.mu.Unlock()
	read()
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.watches, &c)
	return c
}

// Known reports whether the model knows every candidate.
func (c Candidates) Known() bool {
	return !slices.ContainsFunc(c, func(s State) bool { return s == nil })
}

// Narrow returns the candidates that explain an answer, or an error if none does.
func (c Candidates) Narrow(answer Answer) (left Candidates, err error) {
	for _, s := range c {
		difference := answer(s)
		if difference == nil {
			left = append(left, s)
		}
		err = errors.Join(err, difference)
	}
	if len(left) > 0 {
		return left, nil
	}
	return nil, err
}
