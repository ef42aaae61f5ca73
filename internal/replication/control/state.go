package control

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/audit"
)

// state is the control group's replicated state. Its cut never decreases, and neither its cut nor its
// topology is changed in place, so readers keep them without a copy.
type state struct {
	mu       locks.Mutex[state]
	cut      cluster.Cut
	labeled  cluster.Cut       // as in news
	terms    []uint64          // as in news; as long as cut, and changed in place
	topology *cluster.Topology // nil until the first snapshot
	encoded  []byte            // of topology
	packed   []byte            // of encoded; nil until a reply needs it
	changed  chan struct{}     // closed when topology is replaced
	recovery *Recovery         // set during an override
	audited  audit.Record
	moves    moveLog
	formers  formerTopologies
	roll     rollCall
}

var errStaleEdit = errors.New("the topology has changed meanwhile")

func newState() *state { return &state{changed: make(chan struct{})} }

// FirstSnapshot is the control group's state in a new cluster.
func FirstSnapshot(t *cluster.Topology) []byte {
	first := news{Cut: make(cluster.Cut, len(t.Groups)), Topology: t.Encode()}
	return must(first.MarshalMsg(nil))
}

// decode first walks the data, since generated code allocates whatever the length of a list asks for.
func decode(data []byte, into msgp.Unmarshaler) error {
	_, err := msgp.Skip(data)
	if err == nil {
		_, err = into.UnmarshalMsg(data)
	}
	return err
}

// decodeCommand also returns the command's topology, if it has one.
func decodeCommand(data []byte) (c command, t *cluster.Topology, err error) {
	err = decode(data, &c)
	if err == nil && len(c.Topology) > 0 {
		t, err = cluster.DecodeTopology(c.Topology)
	}
	return c, t, err
}

// Apply implements consensus.StateMachine. Its result is an error or nil. A command that it cannot read stops the
// node, since a replica that skipped it would differ from those that could.
func (s *state) Apply(index, _ uint64, data []byte) any {
	if len(data) == 0 {
		return nil
	}
	c, t, err := decodeCommand(data)
	if err != nil {
		panic(fmt.Sprintf("entry %d of the control group cannot be read: %v", index, err))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.raise(c.Cover)
	if c.Roll != nil {
		s.roll = *c.Roll
	}
	if c.Audit {
		s.audited.Compare(c.AuditedAt, c.Hash)
		s.audited.Index, s.audited.Hash = index, audit.Add(0, must(s.whole().MarshalMsg(nil)))
	}
	if t == nil {
		return nil
	}
	if s.topology == nil || t.Version != s.topology.Version+1 {
		return errStaleEdit
	}
	s.setTopology(t, c.Topology)
	return nil
}

// raise makes the cut the least one that covers the positions too, but for those from before their group's reign.
func (s *state) raise(positions []cluster.Position) {
	if s.cut.Covers(positions) {
		return
	}
	s.cut, s.labeled = slices.Clone(s.cut), slices.Clone(s.labeled)
	for _, p := range positions {
		if s.topology != nil && s.topology.Outdated(p) {
			continue
		}
		if born := p.Split; born != nil && int(born.Child) == len(s.cut) {
			s.cut, s.labeled, s.terms = append(s.cut, born.Index), append(s.labeled, born.Index), append(s.terms, 0)
			if s.cut[born.Parent] < born.Index { // or it would show the child's devices too
				s.cut[born.Parent], s.labeled[born.Parent], s.terms[born.Parent] = born.Index, born.Index, 0
			}
		}
		if int(p.Group) >= len(s.cut) || p.Index < s.cut[p.Group] {
			continue
		}
		if s.topology != nil && s.topology.Has(cluster.Version5) {
			s.terms[p.Group] = p.Term
		}
		if quietAfter := p.Index - p.Quiet; quietAfter > s.cut[p.Group] {
			s.labeled[p.Group] = quietAfter
		}
		s.cut[p.Group] = p.Index
	}
}

func (s *state) setTopology(t *cluster.Topology, encoded []byte) {
	if s.topology != nil {
		s.formers.add(s.topology.Version, s.encoded)
	}
	s.topology, s.encoded, s.packed = t, encoded, nil
	close(s.changed)
	s.changed = make(chan struct{})
}

func (s *state) whole() *news {
	return &news{Cut: s.cut, Topology: s.encoded, Labeled: s.labeled, Terms: s.terms}
}

// nextAudit is the leader's command for an audit.
func (s *state) nextAudit() *command {
	s.mu.Lock()
	defer s.mu.Unlock()
	return &command{Audit: true, AuditedAt: s.audited.Index, Hash: s.audited.Hash}
}

// Snapshot implements consensus.StateMachine.
func (s *state) Snapshot() []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	n := s.whole()
	if s.recovery != nil {
		n = s.recovered()
	}
	return must(n.MarshalMsg(nil))
}

// Restore implements consensus.StateMachine.
func (s *state) Restore(_ uint64, data []byte) error {
	var (
		n   news
		t   *cluster.Topology
		err error
	)
	if len(data) > 0 {
		err = decode(data, &n)
		if err == nil && len(n.Topology) > 0 {
			t, err = cluster.DecodeTopology(n.Topology)
		}
		if err != nil {
			return fmt.Errorf("restore the control group: %w", err)
		}
		if len(n.Labeled) > 0 && len(n.Labeled) != len(n.Cut) {
			return fmt.Errorf("restore the control group: a cut of %d groups has label indexes for %d", len(n.Cut), len(n.Labeled))
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.audited.Forget()
	s.cut, s.labeled, s.moves, s.roll = n.Cut, n.Labeled, moveLog{}, rollCall{}
	s.terms = make([]uint64, len(s.cut))
	copy(s.terms, n.Terms)
	if len(s.labeled) == 0 {
		s.labeled = s.cut // in a new or overridden cluster, any entry may have brought a label
	}
	s.setTopology(t, n.Topology)
	return nil
}

// news returns the state for a node that has a version of the topology, and a cut with a clock: see request.
func (s *state) news(version, clock uint64) *news {
	s.mu.Lock()
	defer s.mu.Unlock()
	n := &news{Cut: s.cut, Labeled: s.labeled}
	if clock != 0 {
		if s.moves.note(cutState{s.cut, s.labeled}); clock <= s.moves.clock {
			n = &news{Moves: s.moves.since(clock)}
		}
		n.Patch = s.formers.patch(version, s.encoded)
	}
	if s.topology != nil && s.topology.Version > version && n.Patch == nil {
		if s.packed == nil {
			s.packed = pack(s.encoded)
		}
		n.Topology = s.packed
	}
	return n
}

// layout returns the topology, and a channel that is closed when it changes.
func (s *state) layout() (*cluster.Topology, <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.topology, s.changed
}
