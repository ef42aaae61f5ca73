package state

import (
	"slices"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
)

// Judge returns a node's listing with each copy counted as damaged whose checksum is not the manifest's. An ID alone
// proves nothing, as a disk may have files of another cluster. checksums are those of has.Sound, or nil if unknown.
func (s *State) Judge(has manifest.Listing, checksums []uint64) manifest.Listing {
	if len(checksums) != len(has.Sound) {
		return has
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	judged := manifest.Listing{Sound: make([]cluster.FileID, 0, len(has.Sound)), Damaged: slices.Clone(has.Damaged)}
	for i, id := range has.Sound {
		if f := s.manifest.find(id); f != nil && f.ref.Checksum != checksums[i] {
			judged.Damaged = append(judged.Damaged, id)
		} else {
			judged.Sound = append(judged.Sound, id)
		}
	}
	slices.SortFunc(judged.Damaged, cluster.CompareFileIDs)
	return judged
}
