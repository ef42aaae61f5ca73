package state

import "github.com/shardline/shardline/internal/model/cluster"

//go:generate go tool msgp -file offload.go -o offload_gen.go -io=false -tests=false
//msgp:vartuple Offload

const kindOffload byte = 45

// Offload records where slices now lie. Each has an object that has been read back against its checksum, or else has
// none, and all its holders have their copies again.
type Offload struct {
	Job   uint64
	Files []cluster.FileRef
}

func (*Offload) kind() byte { return kindOffload }

func (e *Offload) apply(s *State, _ []byte) *Result {
	if !s.closeJob(e.Job) { // so what it has made is dead
		return &Result{Stale: true}
	}
	for _, ref := range e.Files {
		f := s.manifest.find(ref.ID)
		if f == nil || !f.isSlice() {
			continue
		}
		if s.LastOffload = s.Applied; ref.Offloaded() {
			ref.Object.Logged = s.Applied
		}
		s.manifest.place(f, ref.Holders, ref.Object)
		if f.live() && !ref.Offloaded() && f.ref.NeedsSalt() { // upkeep passed it over while it was in the store
			s.manifest.unsettle(f.span())
		}
	}
	return &Result{}
}

// place changes where a file lies.
func (m *fileList) place(f *file, holders []cluster.NodeID, object *cluster.Object) {
	m.touch(f)
	ref := *f.ref
	ref.Holders, ref.Object = holders, object
	f.ref = &ref
	m.noteUnplaced(f)
	m.touch(f)
}

// Offloaded returns those of some files that lie in a store, less those that the group has offloaded after index upTo.
// It returns none while a job up to recall is open, as that may be bringing them back.
func (s *State) Offloaded(ids []cluster.FileID, upTo, recall uint64) (offloaded []cluster.FileID) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if len(s.jobs) > 0 && s.jobs[0] <= recall {
		return nil
	}
	for _, id := range ids {
		if f := s.manifest.find(id); f != nil && f.ref.Offloaded() && (f.ref.Object.Group != s.group || f.ref.Object.Logged <= upTo) {
			offloaded = append(offloaded, id)
		}
	}
	return offloaded
}
