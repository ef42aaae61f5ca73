package state

import (
	"maps"
	"slices"
	"sync/atomic"
)

// histories has a list for each of some series, by their IDs. Under retention that is all series, so neither a frozen
// copy nor a Tidy visits them all. A list may be appended to or replaced, and is never changed in place.
type histories[T any] struct {
	shards  map[uint32]*historyShard[T]
	several map[uint32]struct{} // the series whose lists have over one item
}

const shardBits = 9

type historyShard[T any] struct {
	byID   map[uint32][]T
	frozen atomic.Bool // a copy shares it, so it must be replaced
}

func (h *histories[T]) empty() bool { return len(h.shards) == 0 }

func (h *histories[T]) of(id uint32) []T {
	if shard := h.shards[id>>shardBits]; shard != nil {
		return shard.byID[id]
	}
	return nil
}

// set takes an empty list for none.
func (h *histories[T]) set(id uint32, list []T) {
	if h.shards == nil {
		h.shards, h.several = map[uint32]*historyShard[T]{}, map[uint32]struct{}{}
	}
	shard := h.shards[id>>shardBits]
	switch {
	case shard == nil:
		shard = &historyShard[T]{byID: map[uint32][]T{}}
	case shard.frozen.Load():
		shard = &historyShard[T]{byID: maps.Clone(shard.byID)}
	}
	if shard.byID[id], h.shards[id>>shardBits] = list, shard; len(list) == 0 {
		delete(shard.byID, id)
	}
	if len(shard.byID) == 0 {
		delete(h.shards, id>>shardBits)
	}
	if len(list) > 1 {
		h.several[id] = struct{}{}
	} else {
		delete(h.several, id)
	}
}

// all yields the lists by ascending IDs. The one at hand may be set meanwhile.
func (h *histories[T]) all(yield func(id uint32, list []T) bool) {
	for _, number := range slices.Sorted(maps.Keys(h.shards)) {
		byID := h.shards[number].byID
		for _, id := range slices.Sorted(maps.Keys(byID)) {
			if !yield(id, byID[id]) {
				return
			}
		}
	}
}

// thin replaces each list of over one item.
func (h *histories[T]) thin(kept func(id uint32, list []T) []T) {
	ids := h.several
	if len(ids) > 0 {
		h.several = map[uint32]struct{}{} // a map keeps its largest size
	}
	for id := range ids {
		h.set(id, kept(id, h.of(id)))
	}
}

// freeze returns a copy for reading, which needs no lock. It needs only that for reading.
func (h *histories[T]) freeze() histories[T] {
	for _, shard := range h.shards {
		shard.frozen.Store(true)
	}
	return histories[T]{shards: maps.Clone(h.shards)}
}
