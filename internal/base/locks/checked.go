//go:build checked

package locks

import (
	"reflect"
	"sync"
)

// Mutex is a sync.Mutex whose use is checked.
type Mutex[Class any] struct{ mu sync.Mutex }

// Lock is as in package sync.
func (m *Mutex[Class]) Lock() {
	take(reflect.TypeFor[Class](), true)
	m.mu.Lock()
}

// TryLock is as in package sync. It never waits, so any order will do.
func (m *Mutex[Class]) TryLock() bool {
	taken := m.mu.TryLock()
	if taken {
		take(reflect.TypeFor[Class](), false)
	}
	return taken
}

// Unlock must be called by the goroutine that locked.
func (m *Mutex[Class]) Unlock() {
	if release(reflect.TypeFor[Class]()) {
		m.mu.Unlock()
	}
}

// RWMutex is a sync.RWMutex whose use is checked.
type RWMutex[Class any] struct{ mu sync.RWMutex }

// Lock is as in package sync.
func (m *RWMutex[Class]) Lock() {
	take(reflect.TypeFor[Class](), true)
	m.mu.Lock()
}

// RLock is as in package sync.
func (m *RWMutex[Class]) RLock() {
	take(reflect.TypeFor[Class](), true)
	m.mu.RLock()
}

// Unlock must be called by the goroutine that locked.
func (m *RWMutex[Class]) Unlock() {
	if release(reflect.TypeFor[Class]()) {
		m.mu.Unlock()
	}
}

// RUnlock must be called by the goroutine that locked.
func (m *RWMutex[Class]) RUnlock() {
	if release(reflect.TypeFor[Class]()) {
		m.mu.RUnlock()
	}
}

// TryRLock is like Mutex.TryLock.
func (m *RWMutex[Class]) TryRLock() bool {
	taken := m.mu.TryRLock()
	if taken {
		take(reflect.TypeFor[Class](), false)
	}
	return taken
}
