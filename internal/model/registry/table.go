package registry

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"
)

const (
	itemBytes = 100 // beside its key and value
	// maxRemovals is how many traces of removals a table keeps. A copy that has missed more starts again.
	maxRemovals = 4096
	pageBytes   = 1 << 20
)

// Table is one Space, or a copy of it. The zero Table is empty. It never changes an item's value in place.
type Table struct {
	items    []*Item // by version, and then by key
	byKey    map[string]*Item
	bytes    int64
	removals int
	digest   uint64
}

// Digest is the same in tables that have the same values at the same versions.
func (t *Table) Digest() uint64 { return t.digest }

// Bytes returns what counts towards the table's limit.
func (t *Table) Bytes() int64 { return t.bytes }

// Get returns the zero Item for a key of which there is no trace.
func (t *Table) Get(key string) Item {
	if it := t.byKey[key]; it != nil {
		return *it
	}
	return Item{}
}

// Items returns all, oldest first.
func (t *Table) Items() (all []Item) {
	for _, it := range t.items {
		all = append(all, *it)
	}
	return all
}

// Latest returns the version of the newest item.
func (t *Table) Latest() uint64 {
	if len(t.items) == 0 {
		return 0
	}
	return t.items[len(t.items)-1].Version
}

// Page keeps the items of one version together.
func (t *Table) Page(after uint64) *Page {
	page, size := &Page{Digest: t.digest}, int64(0)
	for _, it := range t.since(after) {
		if page.More = size >= pageBytes && it.Version != after; page.More {
			break
		}
		page.Items, size, after = append(page.Items, *it), size+sizeOf(it.Key, it.Value), it.Version
	}
	return page
}

func (t *Table) since(version uint64) []*Item {
	return t.items[sort.Search(len(t.items), func(i int) bool { return t.items[i].Version > version }):]
}

func (t *Table) isStale(p *Put) bool {
	if p.Leeway == nil {
		return false
	}
	left := p.Leeway.Bytes
	for _, it := range t.since(p.Leeway.Since) {
		left -= len(it.Value)
	}
	return left < 0
}

// Apply makes the changes of the entry at a log index.
func (t *Table) Apply(p *Put, index uint64) (out Outcome) {
	var growth int64
	changes := slices.DeleteFunc(slices.Clone(p.Changes), func(c Change) bool { return c.IfNew && t.byKey[c.Key] != nil })
	for _, c := range changes {
		old := t.Get(c.Key)
		if len(old.Value) == 0 {
			old.Version = 0
		}
		if c.Checked && old.Version != c.Version && !bytes.Equal(old.Value, c.Value) {
			return Outcome{Clash: true, Version: old.Version}
		}
		growth += sizeOf(c.Key, c.Value) - sizeOf(c.Key, old.Value)
	}
	if growth > 0 && t.isStale(p) {
		return Outcome{Stale: true}
	}
	if !p.Rolls && growth > 0 && t.bytes+growth > p.Limit {
		return Outcome{Full: true}
	}
	for _, c := range changes {
		if !bytes.Equal(t.Get(c.Key).Value, c.Value) {
			t.Set(Item{c.Key, c.Value, index})
		}
		out.Version = t.Get(c.Key).Version
	}
	for p.Rolls && t.bytes > p.Limit {
		t.drop(0)
	}
	return out
}

// Set adds an item with its version, in place of any with its key.
func (t *Table) Set(it Item) {
	if old := t.byKey[it.Key]; old != nil {
		t.drop(t.placeOf(old))
	}
	if t.byKey == nil {
		t.byKey = map[string]*Item{}
	}
	t.items, t.byKey[it.Key] = slices.Insert(t.items, t.placeOf(&it), &it), &it
	if t.count(&it, 1); t.removals > maxRemovals {
		t.drop(slices.IndexFunc(t.items, func(it *Item) bool { return len(it.Value) == 0 }))
	}
}

func (t *Table) placeOf(it *Item) int {
	at, _ := slices.BinarySearchFunc(t.items, it, func(a, b *Item) int { return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.Key, b.Key)) })
	return at
}

func (t *Table) drop(at int) {
	t.count(t.items[at], -1)
	delete(t.byKey, t.items[at].Key)
	if at == 0 {
		t.items[0], t.items = nil, t.items[1:]
	} else {
		t.items = slices.Delete(t.items, at, at+1)
	}
}

func (t *Table) count(it *Item, sign int) {
	if len(it.Value) == 0 {
		t.removals += sign
		return
	}
	t.bytes += int64(sign) * sizeOf(it.Key, it.Value)
	t.digest ^= (xxhash.Sum64String(it.Key) + it.Version) * (xxhash.Sum64(it.Value) | 1)
}

func sizeOf(key string, value []byte) int64 {
	if len(value) == 0 {
		return 0
	}
	return int64(itemBytes + len(key) + len(value))
}
