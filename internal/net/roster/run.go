package roster

import (
	"cmp"
	"fmt"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/model/cluster"
)

//go:generate go tool msgp -file run.go -o run_gen.go -io=false -tests=false -unexported
//msgp:vartuple Run Record introduction
//msgp:replace cluster.NodeID with:uint32

// Run is one process's time as a member. Of two runs of a member, the one with the higher rank has its place.
//
// The ranks are numbers that rise. They are taken from the clock where that is ahead, so that a process which knows
// too little seldom has to choose again. Nothing but that depends on the clock.
type Run struct {
	Node    cluster.NodeID
	Born    int64 // ranks the directory, from when it was empty
	Moved   int64 // ranks the directory's addresses, and so its copies
	Addr    string
	Started int64  // ranks the processes at that address
	Process uint64 // random
	// Era ranks above all the rest. It is the topology's version when the directory was empty, or when an older release
	// last ran it or could have. Such a release takes a place with no run, so only the topology can order that.
	Era uint64
}

// Outranks reports whether r has the place rather than other. Every run outranks the zero Run.
func (r Run) Outranks(other Run) bool {
	return cmp.Or(cmp.Compare(r.Era, other.Era), r.compareSeats(other), cmp.Compare(r.Started, other.Started), cmp.Compare(r.Process, other.Process)) > 0
}

// compareSeats leaves restarts out of the ranks, those that change the release too.
func (r Run) compareSeats(other Run) int {
	return cmp.Or(cmp.Compare(r.Born, other.Born), cmp.Compare(r.Moved, other.Moved), cmp.Compare(r.Addr, other.Addr))
}

// Higher returns the run that has the place.
func Higher(a, b Run) Run {
	if b.Outranks(a) {
		return b
	}
	return a
}

// Next returns the run of a process, of which self has the Node, Addr and Process, the time as Started, and the newest
// topology's version as Era if that may rise. last is the latest run of its directory, or zero if that is empty, and highest the highest
// known run of the member.
//
// It reports false if another directory, or a copy of this one, has taken the place at another address. At the
// member's present address any directory may run, as that is how a disk is put back.
func Next(self, last, highest Run) (Run, bool) {
	now, highest := self.Started, Higher(last, highest)
	self.Born, self.Moved, self.Started = highest.Born, highest.Moved, max(now, highest.Started+1)
	self.Era = max(self.Era, highest.Era)
	switch {
	case last == Run{}:
		self.Born = max(now, highest.Born+1)
	case self.Addr == highest.Addr:
		self.Era = highest.Era
	case highest.compareSeats(last) == 0:
		self.Moved = max(now, highest.Moved+1)
	default:
		return Run{}, false
	}
	return self, true
}

// Record is what a directory keeps of a Roster.
type Record struct {
	ClusterID uint64
	Own       Run
	Highest   []Run // of each member that has been heard of
}

// introduction is what two processes tell each other before they use a connection.
type introduction struct {
	Own     Run
	Highest []Run
}

// decode first walks the data, since generated code allocates whatever the length of a list asks for.
func decode(data []byte, into msgp.Unmarshaler) error {
	_, err := msgp.Skip(data)
	if err == nil {
		_, err = into.UnmarshalMsg(data)
	}
	if err != nil {
		return fmt.Errorf("decode a list of runs: %w", err)
	}
	return nil
}
