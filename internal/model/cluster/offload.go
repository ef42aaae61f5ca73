package cluster

import "slices"

//msgp:vartuple Object OffloadStore

// Object says where an offloaded slice lies. It stays the same when the slice passes to another group.
type Object struct {
	Store  uint64  // the ID of an OffloadStore
	Group  GroupID // that uploaded it
	Job    uint64  // in which it did
	Logged uint64  // the index of the entry that ended that job
}

// Offloaded reports whether the file lies in a store. Its holders then only read it from there.
func (r *FileRef) Offloaded() bool { return r.Object != nil }

// AnyOffloaded reports whether reading some files may need a store.
func AnyOffloaded(files []FileRef) bool {
	return slices.ContainsFunc(files, func(ref FileRef) bool { return ref.Object != nil })
}

// StoreID returns the store that has the file, or zero if its holders have it.
func (r *FileRef) StoreID() uint64 {
	if r.Object == nil {
		return 0
	}
	return r.Object.Store
}

// Offload says which windows are kept in an object store. A nil Offload keeps none. Replace it rather than change it.
type Offload struct {
	To          uint64         // the ID of the store, or zero once offloading is turned off
	After       int64          // nanoseconds since a window's end
	DeleteAfter int64          // nanoseconds for which an object stays once it is dead
	Stores      []OffloadStore // that one, and the earlier ones that may still have objects
}

// OffloadStore is a directory or a place in S3. Each node has the endpoint and the credentials in its environment.
type OffloadStore struct {
	ID                      uint64 // of the cluster's ledger there
	URL, Region, Addressing string
	Yielded                 bool // the cluster has found that it is not the owner, and has said so there
}

// Store finds a store by its ID.
func (o *Offload) Store(id uint64) (OffloadStore, bool) {
	if o != nil {
		if i := slices.IndexFunc(o.Stores, func(s OffloadStore) bool { return s.ID == id }); i >= 0 {
			return o.Stores[i], true
		}
	}
	return OffloadStore{}, false
}

// Without returns a copy, which lacks the store with that ID.
func (o *Offload) Without(id uint64) *Offload {
	var next Offload
	if o != nil {
		next = *o
	}
	next.Stores = slices.DeleteFunc(slices.Clone(next.Stores), func(s OffloadStore) bool { return s.ID == id })
	return &next
}

// With returns a copy, which has the store.
func (o *Offload) With(store OffloadStore) *Offload {
	next := o.Without(store.ID)
	next.Stores = append(next.Stores, store)
	return next
}

// Reaches reports whether points at time t are so old that they may be offloaded. Times are Unix nanoseconds.
func (o *Offload) Reaches(t, now int64) bool { return o != nil && t < now-o.After }

// Offloads reports whether a window belongs in the store at a time.
func (t *Topology) Offloads(window, now int64) bool {
	return t.Offload != nil && t.Offload.To != 0 && window < WindowOf(now-t.Offload.After, t.SliceNanos)
}
