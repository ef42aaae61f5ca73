package cluster

// Baton keeps the steps of renames apart from deletes, from replacements and from each other.
type Baton struct {
	Number   uint64 // the version of the topology in which it was taken, or zero if it is free
	Holder   uint64 // a random number, so that a request can be repeated
	Renewals uint64
}

// HeldBaton returns the zero Baton if nobody has it.
func (t *Topology) HeldBaton() Baton {
	if t.Baton == nil {
		return Baton{}
	}
	return *t.Baton
}

// MaxRenameBytes bounds the commands of all unfinished renames, which are part of the topology.
const MaxRenameBytes = 256 << 10

// Rename is one that may have left points under two names.
type Rename struct {
	Command string // has neither --merge nor --yes
	Merge   bool   `msg:",omitempty"`
}
