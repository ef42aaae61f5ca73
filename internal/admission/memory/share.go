// Package memory bounds what requests hold, by shares that follow the heap.
package memory

import (
	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/model/cluster"
)

// ErrExhausted is the refusal of a node that has tuning.NoRoom.
var ErrExhausted = cluster.Errorf(cluster.Overloaded,
	"this node has used up its --memory, and takes only small requests: ask another node, and if this lasts, restart this one with more")

// Share is a part of a node's memory.
//
// The shares' ceilings add up to more than a node has, since all are rarely full, and no estimate of a request is exact.
// So a share also follows what the heap really holds.
type Share struct {
	Most  int64
	Least int64        // that it keeps however full the heap is, if that is to be more than tuning.LeastShare gives
	Spare tuning.Spare // may be nil

	halted      bool  // the brake was on at the latest call of Capacity
	spare, size int64 // as of the latest collection
}

// Capacity returns what may be held now, given what is. The caller holds the lock that guards held.
func (m *Share) Capacity(held int64) int64 {
	if m.Spare == nil {
		return m.Most
	}
	var spare int64
	spare, m.halted = m.Spare()
	if spare != m.spare || m.size == 0 {
		m.spare, m.size = spare, min(max(held+spare/tuning.SpareShare, m.Most/tuning.LeastShare, m.Least), m.Most)
	}
	return m.size
}

// Halted reports whether the node was waiting for a collection, as of the latest call of Capacity.
func (m *Share) Halted() bool { return m.halted }

// Bars reports whether the heap cannot take more than is held, as of the latest call of Capacity. A large request may pass
// its share while it is nearly alone there, and this keeps one of each share from doing so at once. The least of a share
// waits only for the brake, since what fills the heap may never go, unless it would take the node past --memory.
func (m *Share) Bars(held, more int64) bool {
	return m.halted || m.spare == tuning.NoRoom || m.Spare != nil && held+more > m.Most/tuning.LeastShare && more > m.spare+tuning.Overdraft(m.Most)
}
