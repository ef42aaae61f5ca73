package membership

import (
	"cmp"
	"fmt"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/model/cluster"
)

//go:generate go tool msgp -file run.go -o run_gen.go -io=false -tests=false -unexported
//msgp:vartuple run record introduction
//msgp:replace cluster.NodeID with:uint32

// run is one process's time as a member. A member's runs are ranked by Seat, then by Moved, and then by Started.
//
// Those numbers rise, as sites do. They are taken from the clock where that is ahead, so that a process which knows too
// little seldom has to choose again. Nothing but that depends on the clock.
type run struct {
	Node    cluster.NodeID
	Born    int64 // part of a seat that release 0.5.0 made, and zero in any other
	Moved   int64 // rises when the directory gets another address, so a copy that has run outranks its original
	Addr    string
	Started int64
	Process uint64 // random
	Seat    uint64 // rises when an empty directory takes the place
}

// outranks reports whether r has the place rather than other. Every run outranks the zero run.
func (r run) outranks(other run) bool {
	return cmp.Or(r.comparePlaces(other), cmp.Compare(r.Started, other.Started), cmp.Compare(r.Process, other.Process)) > 0
}

// comparePlaces leaves restarts out of the ranks. It must give the order that 0.5.0 does, or a cluster could hear two
// processes while it is upgraded.
func (r run) comparePlaces(other run) int {
	return cmp.Or(cmp.Compare(r.Seat, other.Seat), cmp.Compare(r.Born, other.Born), cmp.Compare(r.Moved, other.Moved), cmp.Compare(r.Addr, other.Addr))
}

// higher returns the run that has the place.
func higher(a, b run) run {
	if b.outranks(a) {
		return b
	}
	return a
}

// next returns the run of a process, of which self has the Node, Addr and Process, and the time as Started. last is the
// latest run of its directory, or zero if that is empty, and highest the highest known run of the member.
//
// It reports false if another directory, or a copy of this one, has taken the place at another address. At the
// member's present address any directory may run, as that is how a disk is put back.
func next(self, last, highest run) (run, bool) {
	now, highest := self.Started, higher(last, highest)
	self.Started = max(now, highest.Started+1)
	self.Seat, self.Born, self.Moved = highest.Seat, highest.Born, highest.Moved
	switch {
	case last == run{}:
		self.Seat, self.Born, self.Moved = max(uint64(max(now, 0)), highest.Seat+1), 0, 0
	case self.Addr == highest.Addr:
	case highest.comparePlaces(last) == 0:
		self.Moved = max(now, highest.Moved+1)
	default:
		return run{}, false
	}
	return self, true
}

// firstSite is that of a cluster which has never moved as a whole. Release 0.5.0 has no sites, and says zero.
const firstSite = 1

// record is what a directory keeps of a roster.
type record struct {
	ClusterID uint64
	Own       run
	Highest   []run // of each member that has been heard of
	Site      uint64
	WasAlone  bool     // the directory has been the control group's only voter, so a copy of it may say that it is
	Seeds     []string // with which Own began
}

// introduction is what two processes tell each other before they use a connection.
type introduction struct {
	Own     run
	Highest []run
	Site    uint64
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
