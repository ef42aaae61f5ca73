package cluster

import (
	"cmp"
	"fmt"
)

//msgp:vartuple FileID FileRef Exception

// FileID names a slice file. Job is the log index of the entry that began the job which wrote the
// file, so no ID is ever used twice.
type FileID struct {
	Group GroupID
	Job   uint64
	Seq   uint32
}

func (id FileID) String() string { return fmt.Sprintf("%d-%d-%d", id.Group, id.Job, id.Seq) }

// CompareFileIDs orders files by group and then by age.
func CompareFileIDs(a, b FileID) int {
	return cmp.Or(cmp.Compare(a.Group, b.Group), cmp.Compare(a.Job, b.Job), cmp.Compare(a.Seq, b.Seq))
}

// FileRef is all that a node needs to fetch and verify a slice file.
type FileRef struct {
	ID       FileID
	Size     int64
	Checksum uint64 // xxhash of the whole file
	Holders  []NodeID
	Stage    Stage
	Object   *Object // nil unless it is offloaded
	Span     uint8   // the length of a slice's span, or zero if that is one window; it needs Version7
	Format   uint8   // a slice's version, or zero if that is below 4; it needs Version7
	Salt     uint16  // of a slice of version 5, which needs Version8
}

// NeedsSalt reports whether a slice's checksums do not name it, so that another file's block could pass for its own.
func (r *FileRef) NeedsSalt() bool { return r.Salt == 0 }

// Windows returns the length of a file's span.
func (r *FileRef) Windows() int64 { return max(1, int64(r.Span)) }

// SpanAt returns the span of a file that is listed under a window, which is the span's pivot.
func (r *FileRef) SpanAt(window int64) Span { return SpanAround(window, r.Windows()) }

// Stage says whether a file has yet to be rewritten for its own sake.
type Stage uint8

// The stages. A file that stays for a while is rewritten in the background until it is Finished.
const (
	OldFormat  Stage = iota
	LacksTiers       // it has long runs, and was written in a hurry
	Finished
)

// Exception puts a group's files of one pivot (see Span) elsewhere than the rule of placement would, to even out the disks.
type Exception struct {
	Group   GroupID
	Window  int64
	Holders []NodeID
	Stripe  Stripe // if not zero, it is for those of that stripe; it needs Version8
}
