// Package consensus runs all the Raft replicas of one node over one log.
package consensus

import (
	"context"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardline/shardline/internal/cluster"
	"github.com/shardline/shardline/internal/rpc"
	"github.com/shardline/shardline/internal/sched"
)

// StateMachine is the replicated state of one group. Its methods are called one at a time, off the
// path of heartbeats and of other groups.
type StateMachine interface {
	// Apply is called for every committed entry, in order. data is empty for Raft's own entries, and never
	// changes afterwards. The result goes to the proposer.
	Apply(index, term uint64, data []byte) any
	// Snapshot encodes the state after the last Apply.
	Snapshot() []byte
	// Restore replaces the state with a snapshot that was taken at index. Empty data is the initial state.
	Restore(index uint64, data []byte) error
}

// Config is what a Host runs on.
type Config struct {
	Runtime sched.Runtime
	Net     rpc.Network
	FS      vfs.FS
	Dir     string
	Log     *slog.Logger
	Metrics prometheus.Registerer
}

// Status is a replica's view of its group.
type Status struct {
	Running          bool
	Leader           cluster.NodeID // zero if unknown
	Leading          bool           // this replica leads, and has applied an entry of its own term
	Term             uint64
	Commit, Applied  uint64
	Voters, Learners []cluster.NodeID
	CaughtUp         bool // it has applied all that was committed before it started
}

// Host is the replicas of one node.
type Host struct{}

// Open reads the node's log.
func Open(cfg Config) (*Host, error) { panic("todo") }

// Run drives the replicas until ctx ends or the disk fails, and then closes the log.
func (h *Host) Run(ctx context.Context) error { panic("todo") }

// Create durably stores the first state of a new group, before Start. Every voter must get the same
// arguments. Only the explicit creation of a cluster may call it.
func (h *Host) Create(group cluster.GroupID, voters []cluster.NodeID, snapshot []byte) error {
	panic("todo")
}

// Start runs a replica from what is stored, which may be old or nothing. It is silent until the group's
// other members, found through peers, have told it how far it must catch up.
func (h *Host) Start(group cluster.GroupID, sm StateMachine, peers []cluster.NodeID) error {
	panic("todo")
}

// SetMembers names the nodes that the group should run on, the preferred leader first. While this replica
// leads, it moves the membership and the lead there in safe steps. Others are nodes that may still be members.
func (h *Host) SetMembers(group cluster.GroupID, want, others []cluster.NodeID) { panic("todo") }

// Remove stops a replica that is no longer a member, and deletes its data.
func (h *Host) Remove(group cluster.GroupID) error { panic("todo") }

// Override makes this replica the group's only voter, accepting that entries may be lost, and moves its
// log past minIndex. It is the operator's way out of a lost majority.
func (h *Host) Override(ctx context.Context, group cluster.GroupID, minIndex uint64) error {
	panic("todo")
}

// Propose commits and applies data, and returns its index and Apply's result. On a follower it fails
// with cluster.NotLeader. After any error the entry may or may not commit.
func (h *Host) Propose(ctx context.Context, group cluster.GroupID, data []byte) (uint64, any, error) {
	panic("todo")
}

// ReadBarrier returns, on the leader, once the state machine holds all that was committed before the call.
func (h *Host) ReadBarrier(ctx context.Context, group cluster.GroupID) error { panic("todo") }

// WaitApplied returns once this replica has applied the committed entry at index.
func (h *Host) WaitApplied(ctx context.Context, group cluster.GroupID, index uint64) error {
	panic("todo")
}

// Status is cheap, and never waits for the disk.
func (h *Host) Status(group cluster.GroupID) Status { panic("todo") }

// Silent reports whether a node that shares a group with this one has stopped answering.
func (h *Host) Silent(node cluster.NodeID) bool { panic("todo") }
