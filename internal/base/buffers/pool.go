package buffers

import (
	"slices"
	"sync"
	"time"
)

// Pool keeps values that are costly to make, up to a limit of bytes, in a stack for each class. A sync.Pool keeps a
// private value for each core and is emptied by the collector, so on a large machine it misses most of the time.
type Pool[T any] struct {
	mu        sync.Mutex
	most      int
	trimEvery time.Duration
	kept      int
	stacks    []stack[T]
	trimming  bool // a trim is scheduled
}

type stack[T any] struct {
	free   []sized[T]
	unused int // the bottom of free that nobody has taken since the last trim
}

type sized[T any] struct {
	value T
	bytes int
}

// NewPool returns an empty Pool of so many classes, which keeps at most so many bytes, and a value that
// nobody takes for at least trimEvery.
func NewPool[T any](classes, most int, trimEvery time.Duration) *Pool[T] {
	return &Pool[T]{most: most, trimEvery: trimEvery, stacks: make([]stack[T], classes)}
}

// Take returns the value of a class that was kept last, or the zero value.
func (p *Pool[T]) Take(class int) (value T) {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := &p.stacks[class]
	if top := len(s.free) - 1; top >= 0 {
		value, p.kept = s.free[top].value, p.kept-s.free[top].bytes
		s.free, s.unused = slices.Delete(s.free, top, top+1), min(s.unused, top)
	}
	return value
}

// Keep stores a value of so many bytes, if there is room.
func (p *Pool[T]) Keep(class int, value T, bytes int) {
	poison(value)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.kept+bytes > p.most {
		return
	}
	s := &p.stacks[class]
	s.free, p.kept = append(s.free, sized[T]{value, bytes}), p.kept+bytes
	if !p.trimming {
		p.trimming = true
		time.AfterFunc(p.trimEvery, p.trim)
	}
}

// Drain lets go of all values.
func (p *Pool[T]) Drain() {
	p.mu.Lock()
	defer p.mu.Unlock()
	clear(p.stacks)
	p.kept = 0
}

// trim lets go of the values that nobody has needed lately, so that an idle node keeps none.
func (p *Pool[T]) trim() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.trimming = false
	for i := range p.stacks {
		s := &p.stacks[i]
		for _, old := range s.free[:s.unused] {
			p.kept -= old.bytes
		}
		s.free = slices.Delete(s.free, 0, s.unused)
		s.unused = len(s.free)
		p.trimming = p.trimming || s.unused > 0
	}
	if p.trimming {
		time.AfterFunc(p.trimEvery, p.trim)
	}
}
