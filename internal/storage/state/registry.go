package state

import (
	"errors"
	"slices"

	"github.com/shardline/shardline/internal/model/registry"
)

// Put changes the registry.
type Put struct{ registry.Put }

func (*Put) kind() byte { return kindPut }

func (e *Put) apply(s *State, _ []byte) *Result {
	if e.Mirrors != nil && !s.enterTurn(*e.Mirrors) {
		return &Result{Stale: true, Put: registry.Outcome{Clash: true}}
	}
	return &Result{Put: s.registry[e.Space].Apply(&e.Put, s.Applied)}
}

// tables are empty in every group but registry.Group.
type tables [registry.Spaces]registry.Table

// stored returns nil if all are empty.
func (all *tables) stored() (items [][]registry.Item) {
	for i := range all {
		items = append(items, all[i].Items())
	}
	if !slices.ContainsFunc(items, func(some []registry.Item) bool { return len(some) > 0 }) {
		return nil
	}
	if len(items[registry.Rules]) == 0 { // release 0.6.1 knows no such table
		return items[:registry.Rules]
	}
	return items
}

func (all *tables) restore(items [][]registry.Item) error {
	if len(items) > len(all) {
		return errors.New("the registry has an unknown table")
	}
	for i, some := range items {
		for _, it := range some {
			all[i].Set(it)
		}
	}
	return nil
}

// Registry returns the items of each table as they are now, or nil if there are none.
func (s *State) Registry() [][]registry.Item {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.registry.stored()
}

// RegistryBytes returns a little more than the tables take in a checkpoint.
func (s *State) RegistryBytes() (bytes int64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for i := range s.registry {
		bytes += s.registry[i].Bytes()
	}
	return bytes
}

// RegistryPage is registry.Table.Page.
func (s *State) RegistryPage(space registry.Space, after uint64) *registry.Page {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.registry[space].Page(after)
}
