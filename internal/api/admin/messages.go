package admin

import "time"

// Creation asks for a new cluster. A zero Slice or Groups is the default.
type Creation struct {
	Nodes  int           `json:"nodes"` // wait for this many
	Slice  time.Duration `json:"slice_ns"`
	Groups int           `json:"groups"`

	PlaceBy string `json:"place_by,omitempty"` // see Placement
}

// Layout is what is fixed when a cluster is created.
type Layout struct {
	ClusterID string        `json:"cluster_id"`
	Slice     time.Duration `json:"slice_ns"`
	Groups    int           `json:"groups"`
}

// Status is the state of a whole cluster.
type Status struct {
	Layout
	Version   uint64          `json:"topology_version"`
	Nodes     []NodeStatus    `json:"nodes"`
	Replicas  []GroupStatus   `json:"group_list"` // the control group comes first
	Retention []RetentionRule `json:"retention"`

	ClusterVersion ClusterVersion `json:"cluster_version"`
	Standby        *Standby       `json:"standby,omitempty"`
	Offload        *Offload       `json:"offload,omitempty"`
	// Problems is empty when every node answers, every group has a leader and everything has all its copies.
	Problems []string `json:"problems"`
	// UnfinishedBytes is the size of the files that have yet to be rewritten in the newest format, with tiers.
	UnfinishedBytes int64 `json:"unfinished_bytes"`
	// UnsummedFiles counts the slice files whose levels for the grid have yet to be built.
	UnsummedFiles int64 `json:"unsummed_files"`
	// WantedGroups is more than Groups while the groups are splitting.
	WantedGroups int       `json:"wanted_groups"`
	Placement    Placement `json:"placement"`
	// Moving counts the replicas and files that are on their way to other nodes.
	Moving int64 `json:"moving"`
	// CertificateExpires is of the node that answers, if it serves HTTPS.
	CertificateExpires time.Time `json:"certificate_expires,omitzero"`
}

// NodeStatus is one member. Removed nodes are left out.
type NodeStatus struct {
	ID       uint32        `json:"id"`
	Name     string        `json:"name"`
	HTTP     string        `json:"http"`
	Addr     string        `json:"addr"`
	Domain   string        `json:"failure_domain"`
	State    string        `json:"state"`      // "silent" is for an active node that does not answer
	Awaited  bool          `json:"awaited"`    // it is dead, and its slices still wait for it
	Silence  time.Duration `json:"silence_ns"` // since its last heartbeat or, if the control group is down, its last answer to the node that was asked
	Replicas int           `json:"replicas"`
	Leads    int           `json:"leads"`
	Lag      uint64        `json:"lag_entries"` // of its replica that is furthest behind
	Bytes    int64         `json:"slice_bytes"`
	Cell     int           `json:"cell,omitempty"` // counting from one
}

// GroupStatus is one Raft group. Its sizes are zero if Counted is false.
type GroupStatus struct {
	Name     string   `json:"name"`
	Leader   string   `json:"leader"`
	Replicas []string `json:"replicas"`
	Leaving  []string `json:"leaving"`
	Running  int      `json:"running"` // replicas that answer and have caught up

	Counted        bool  `json:"counted"`
	Series         int64 `json:"series"`
	HeadPoints     int64 `json:"head_points"`
	SealedPoints   int64 `json:"sealed_points"`
	Files          int64 `json:"files"`
	FileBytes      int64 `json:"file_bytes"`
	ShortFiles     int64 `json:"short_files"`
	MisplacedFiles int64 `json:"misplaced_files"`
}

// NodeAction is something to do to a member.
type NodeAction string

// Remove is refused with the status 409 until the node is drained.
const (
	Drain   NodeAction = "drain"
	Undrain NodeAction = "undrain"
	Remove  NodeAction = "remove"
)

// NodeChange asks for an action on the member of that name.
type NodeChange struct {
	Name   string     `json:"name"`
	Action NodeAction `json:"action"`
}

// Override asks to go on without nodes that are lost for good, although they may have the only copies of some writes.
type Override struct {
	Lost []string `json:"lost"`
}

// Overridden says which groups were restarted from a single replica.
type Overridden struct {
	Groups []string `json:"groups"`
	// Stayed is the named nodes, if they all answer. They are then not removed, and Groups finish an interrupted override.
	Stayed []string `json:"stayed,omitempty"`
	// RetentionSuspended says that some rules wait until an operator resumes them.
	RetentionSuspended bool `json:"retention_suspended,omitempty"`
	// TokensSuspended says the same of named tokens and groups.
	TokensSuspended bool `json:"tokens_suspended,omitempty"`
}
