// Package cluster holds the names that all nodes share: who the members are, where groups and files
// live, what a snapshot is, and how a request can fail.
package cluster

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
)

//go:generate go tool msgp -file . -o cluster_gen.go -io=false -tests=false

// NodeID names a node for the life of the cluster. Zero is no node.
type NodeID uint32

// GroupID names a Raft group. Home groups count from zero.
type GroupID uint32

// ControlGroup is the group that keeps the topology and the cuts.
const ControlGroup GroupID = 1<<16 - 1

// Copies is how many nodes keep each replica set and file, if the cluster has that many.
const Copies = 3

// NodeState says whether a node should be given data.
type NodeState uint8

// Only an Active node is given replicas and files.
const (
	Active   NodeState = iota
	Dead               // silent for so long that its copies are rebuilt elsewhere
	Draining           // an operator is moving its copies away
	Removed
)

func (s NodeState) String() string { return [...]string{"active", "dead", "draining", "removed"}[s] }

// Node is one member.
type Node struct {
	ID      NodeID
	Name    string // how a node with an empty disk finds its ID
	Addr    string // for other nodes
	HTTP    string // for clients
	Domain  string // copies go to different domains
	State   NodeState
	Newest  Version // that its program knew when it last reported
	Awaited bool    // read it with IsAwaited
	// VoterOnly says that it may vote in the control group, and gets no home replica and no slice. It is fixed at the join.
	VoterOnly bool `msg:",omitempty"`
}

// Stores reports whether the node should be given home replicas and slices.
func (n Node) Stores() bool { return n.State == Active && !n.VoterOnly }

// Gone reports whether nothing should wait for the node.
func (n Node) Gone() bool { return n.State == Dead || n.State == Removed }

// IsAwaited reports whether the node is dead, and its slices still wait for it to come back.
func (n Node) IsAwaited() bool { return n.State == Dead && n.Awaited }

// Group says where a Raft group should run. Its real membership follows within moments.
type Group struct {
	Replicas []NodeID // the first is the preferred leader
	Leaving  []NodeID // former replicas that may still be members
}

// Topology is the cluster's layout. A published Topology never changes.
type Topology struct {
	ClusterID  uint64
	Version    uint64
	SliceNanos int64  // the length of a window
	Nodes      []Node // Nodes[i].ID is i+1
	Control    Group
	Groups     []Group
	Retention  []RetentionRule
	Exceptions []Exception // by group and window; replace the list rather than change it

	ClusterVersion Version // read it with InUse or Has
	// RaisedFrom is the version that the cluster had before it reached Version8, if it ever had an earlier one.
	RaisedFrom  Version `msg:",omitempty"`
	HoldVersion bool    // an operator keeps it from rising, so that nodes can go back to an older release

	Suspended  []RetentionRule // by a restore or an override, until an operator resumes them
	Restore    Restore
	LastBackup int64 // the Unix time of the latest whole backup's snapshot

	// RestoredRules are the suspended rules that came from a backup, and not from this cluster's operator.
	RestoredRules []RetentionRule `msg:",omitempty"`
	// RuleOriginsKnown says that RestoredRules lacks none.
	RuleOriginsKnown bool `msg:",omitempty"`

	// RestoreEndedBy is a hash of a Restore and of the attempt that ended it.
	RestoreEndedBy uint64 `msg:",omitempty"`

	// SharedBefore has, for each group, the first window that must have holders of its own. Those from 1970 until then
	// share theirs. Replace the list rather than change it. It is empty from Version7 on.
	SharedBefore []int64

	FirstGroups int  // how many the cluster was born with; zero if an older release made it and none has split
	FixedGroups bool // an operator chose their number, so none splits
	Splitting   bool // the last group is being born: see Newborn

	Cells *Cells `msg:",omitempty"` // nil unless an operator has named a label

	// FormerRetention is the version that the rules in force were upgraded from, until an operator confirms their new meaning.
	FormerRetention Version
	// RetentionResets is how often an operator has had the cut-offs count from the clocks anew.
	RetentionResets uint64 `msg:",omitempty"`

	// Revocations changes whenever a grant is taken back, and each node then brings its copy of them up to date.
	Revocations uint64 `msg:",omitempty"`
	// SuspendedGrants is the index of the registry up to which grants allow nothing, until an operator resumes them. It needs Version8.
	SuspendedGrants uint64 `msg:",omitempty"`

	// A copy of a cluster's directories has its ID. These tell the backups of the two apart.
	OwnBackups  []string `msg:",omitempty"` // the latest that release 0.5.0 made, sorted
	BackupLine  uint32   `msg:",omitempty"` // stores take clusters that differ in this for different ones
	BackupAddrs []string `msg:",omitempty"` // only release 0.5.0 reads them

	StoreTokens []StoreToken `msg:",omitempty"` // show which stores the cluster owns; replace the list rather than change it

	Offload *Offload `msg:",omitempty"`
	// YieldedAt is the site for which OffloadStore.Yielded holds. A copy of the cluster has another, and must speak for itself.
	YieldedAt uint64 `msg:",omitempty"`

	Standby *Standby `msg:",omitempty"`
	// LeftBehind says what the promotion that made this a cluster of its own could not copy, and why.
	LeftBehind string   `msg:",omitempty"`
	Lockout    *Lockout `msg:",omitempty"` // replace it rather than change it

	Baton *Baton `msg:",omitempty"` // read it with HeldBaton; replace it rather than change it
	// BlindBaton is the number of the last whose step began with no word from some node.
	BlindBaton uint64 `msg:",omitempty"`
	StepClock  uint64 `msg:",omitempty"` // the Cut.Clock at which the last step of all began
	// Renames have begun and not ended. Replace the list rather than change it. It needs Version7.
	Renames []Rename `msg:",omitempty"`

	Reigns []Reign `msg:",omitempty"` // by group, of those that have had one; see Reign and SetReign
	// OverrideClock is the Cut.Clock after the last override, which unlike a reign may lose entries.
	OverrideClock uint64 `msg:",omitempty"`

	Metadata *Metadata `msg:",omitempty"` // nil until an operator changes it; replace it rather than change it; it needs Version7

	// HasRules is set for good before the registry gets its first rule. Until then nothing looks for any. It needs Version7.
	HasRules bool `msg:",omitempty"`

	foreign []byte // the encoding that it came from, if another release wrote that; see Encode
}

// Restore is the latest restore of a whole backup.
type Restore struct {
	Backup     string
	Run        uint64 // the version of the topology that began it
	Unfinished bool
}

// Group returns the layout of a home group or of the control group.
func (t *Topology) Group(id GroupID) Group {
	if id == ControlGroup {
		return t.Control
	}
	return t.Groups[id]
}

// GroupIDs lists the control group and then the home groups.
func (t *Topology) GroupIDs() []GroupID {
	ids := append(make([]GroupID, 0, len(t.Groups)+1), ControlGroup)
	for g := range t.Groups {
		ids = append(ids, GroupID(g))
	}
	return ids
}

// SetGroup changes the layout of a group, in a topology that is not yet published.
func (t *Topology) SetGroup(id GroupID, g Group) {
	if id == ControlGroup {
		t.Control = g
	} else {
		t.Groups[id] = g
	}
}

// Node returns a member. One that is newer than the topology counts as Dead, and has no address.
func (t *Topology) Node(id NodeID) Node {
	if id == 0 || int(id) > len(t.Nodes) {
		return Node{ID: id, State: Dead}
	}
	return t.Nodes[id-1]
}

// Name returns what messages call a node. Operators know nodes by name, and would misread an ID: node-2 often has the ID 3.
func (t *Topology) Name(id NodeID) string {
	if t == nil || t.Node(id).Name == "" {
		return fmt.Sprint("the node with ID ", id)
	}
	return t.Node(id).Name
}

// Named finds the member of that name. A removed node's name is free again.
func (t *Topology) Named(name string) (Node, bool) {
	for _, n := range t.Nodes {
		if n.Name == name && n.State != Removed {
			return n, true
		}
	}
	return Node{}, false
}

// Next returns a copy with the next version, to be changed and then published.
// Its groups still share their lists with t, so replace those rather than change them.
func (t *Topology) Next() *Topology {
	next := *t
	next.Version++
	next.Nodes, next.Groups, next.Retention = slices.Clone(t.Nodes), slices.Clone(t.Groups), slices.Clone(t.Retention)
	if t.Cells != nil {
		next.Cells = new(*t.Cells)
	}
	if t.Standby != nil {
		next.Standby = new(*t.Standby)
	}
	return &next
}

// Members returns every node that may hold a replica of the group.
func (g Group) Members() []NodeID {
	return append(g.Replicas[:len(g.Replicas):len(g.Replicas)], g.Leaving...)
}

// Without returns the layout in which one of the replicas is leaving.
func (g Group) Without(node NodeID) Group {
	rest := slices.DeleteFunc(slices.Clone(g.Replicas), func(n NodeID) bool { return n == node })
	return Group{Replicas: rest, Leaving: append(slices.Clone(g.Leaving), node)}
}

// HomeOf returns the group that owns a device, if all groups have that modulus: see Homes. Stored data depends on this function.
func HomeOf(device string, groups int) GroupID {
	return GroupID(xxhash.Sum64String(device) % uint64(groups))
}

// WindowOf returns the number of the window that holds time t.
func WindowOf(t, sliceNanos int64) int64 {
	w := t / sliceNanos
	if t%sliceNanos < 0 {
		w--
	}
	return w
}

// Position is a committed log index of a home group.
type Position struct {
	Group GroupID
	Index uint64
	// Quiet is how many entries, counting back from Index, are known to have given the group no new label.
	Quiet uint64
	// Split is the group's latest up to Index, if it has had one. A cut must have both of its groups or neither.
	Split *Split `msg:",omitempty"`
	// Term is that of a committed entry at Index or later, in the same reign. It is zero if unknown.
	Term uint64 `msg:",omitempty"`
}

// OverrideLeap puts an overridden log's term and index beyond any that a lost replica can have reached.
const OverrideLeap = 1 << 24

// Cut is a snapshot of the whole cluster: one committed log index for each home group. A later cut may be longer: see Homes.
type Cut []uint64

// Covers reports whether the cut includes all the positions.
func (c Cut) Covers(positions []Position) bool {
	for _, p := range positions {
		if int(p.Group) >= len(c) || c[p.Group] < p.Index || p.Split != nil && int(p.Split.Child) >= len(c) {
			return false
		}
	}
	return true
}

// Union returns the least cut that covers both.
func (c Cut) Union(other Cut) Cut {
	union := append(slices.Clone(c), other[min(len(c), len(other)):]...)
	for g, index := range other {
		union[g] = max(union[g], index)
	}
	return union
}

// Clock puts cuts in order: a later one that differs has a higher number. It is never zero.
func (c Cut) Clock() uint64 {
	sum := uint64(1)
	for _, index := range c {
		sum += index
	}
	return sum
}
