package cluster

// Version numbers the sets of calls, log entries and file formats that releases know. A cluster uses those up to
// its own version, which rises only when every member can read the next.
type Version uint16

// The numbers are stored. Whatever an older node could not read gets a new one, and waits for Topology.Has.
// Until then, a field that was added to a log entry or a checkpoint must stay zero.
const (
	FirstVersion Version = iota + 1
	SliceFormat2         // every release that has versions reads that format, so nothing waits for this one
	Version3             // the calls, log entries and files that came with 0.4.0
	Version4             // those that came with 0.5.0
	Version5             // those that came with 0.6.0
	Version6             // those that came with 0.6.1
	Version7             // those that came with 0.7.0
	Version8             // those that came with 0.8.0

	// NewestVersion is the newest cluster version that this build knows.
	NewestVersion Version = iota
)

// OldestVersion is the oldest cluster version at which this build works beside older releases. It takes all that came
// up to it for granted, and raises an older cluster to it at once.
const OldestVersion = Version6

// ReleasesApart ends a node's refusal of a connection from a release that it cannot run beside. Older releases give only these words.
const ReleasesApart = "these releases cannot run in one cluster; see Upgrading in the operations guide"

// LeastPeer returns the version that another process must know, to share a cluster at v with this build.
func (v Version) LeastPeer() Version {
	if v < OldestVersion { // no earlier release takes as much for granted, so such an upgrade does not roll
		return OldestVersion + 1
	}
	return v
}

// CheckRolls fails for a cluster whose older nodes cannot run beside this build.
func (t *Topology) CheckRolls() error {
	if t.Has(OldestVersion) {
		return nil
	}
	return Errorf(BadRequest, "the cluster is at version %d, and this release runs beside older ones only from version %d on. "+
		"That is so even if they run release 0.6.1 under a hold. To upgrade, stop all nodes, and start them all with this program: "+
		"see Upgrading in the operations guide", t.InUse(), OldestVersion)
}

// InUse returns the cluster's version. One from before there were versions has the first.
func (t *Topology) InUse() Version { return max(t.ClusterVersion, FirstVersion) }

// Has reports whether every member can read what came with v. Once it is true, it stays so.
func (t *Topology) Has(v Version) bool { return t.InUse() >= v }

// Common returns the newest version that all members know.
func (t *Topology) Common() Version {
	common := ^Version(0)
	for _, n := range t.Nodes {
		if n.State != Removed {
			common = min(common, n.Newest)
		}
	}
	return max(common, t.InUse())
}
