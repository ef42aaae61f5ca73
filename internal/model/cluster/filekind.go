package cluster

import "math"

// FileKind is what a file holds. Holders copy, check and delete all kinds alike.
type FileKind string

// The kinds are also the files' suffixes.
const (
	SliceFile    FileKind = "slice"
	ManifestFile FileKind = "manifest" // lists the runs of some slices
	StateFile    FileKind = "state"    // a copy of its group's state, for the heir of an override
)

// A job numbers its manifests from FirstManifestSeq on, and a copy of the state has StateSeq. No job has so many slices.
const (
	FirstManifestSeq uint32 = 1 << 31
	StateSeq         uint32 = math.MaxUint32
)

// Kind follows from Seq, so a list of IDs needs no more.
func (id FileID) Kind() FileKind {
	switch {
	case id.Seq == StateSeq:
		return StateFile
	case id.Seq >= FirstManifestSeq:
		return ManifestFile
	}
	return SliceFile
}
