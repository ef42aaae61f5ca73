package state

import (
	"github.com/shardline/shardline/internal/format/manifest"
)

// Brings returns the jobs that an entry ends, and the files that it would have the group look for on holders. Those have
// only a Window, and a Ref that points into the entry.
func (s *State) Brings(entry Entry) (jobs []uint64, files []FileInfo) {
	switch e := entry.(type) {
	case *Seal:
		return []uint64{e.Job}, infosOf(e.Files)
	case *Bulk:
		return []uint64{e.Job}, infosOf(e.Files)
	case *Compact:
		return []uint64{e.Job}, infosOf(e.Files)
	case *Adopt:
		return []uint64{e.Job}, infosOf(e.Files)
	case *Replace:
		return e.Jobs, infosOf(e.Files)
	case *Copy:
		return []uint64{e.Job}, []FileInfo{{Ref: &e.Ref, Window: e.Window}}
	case *Shelve:
		for i := range e.Shelves {
			files = append(files, FileInfo{Ref: &e.Shelves[i].Ref, Window: e.Shelves[i].Window})
		}
		return []uint64{e.Job}, files
	case *Offload:
		return []uint64{e.Job}, s.recalled(e)
	}
	panic("the entry ends no job")
}

func infosOf(built []manifest.Built) []FileInfo {
	files := make([]FileInfo, len(built))
	for i := range built {
		files[i] = FileInfo{Ref: &built[i].Ref, Window: built[i].Window}
	}
	return files
}

func (s *State) recalled(e *Offload) (files []FileInfo) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for i := range e.Files {
		if f := s.manifest.find(e.Files[i].ID); f != nil && !e.Files[i].Offloaded() {
			files = append(files, FileInfo{Ref: &e.Files[i], Window: f.window})
		}
	}
	return files
}
