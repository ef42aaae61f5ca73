package membership

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/control"
	"github.com/shardline/shardline/internal/replication/raftlog"
)

const maxPeers = 8

// errWrongDirectory is wrapped by the errors that waiting does not mend.
var errWrongDirectory = errors.New("give this node its own directory, or an empty one")

// belongings is what a directory said of its owner when the process started.
type belongings struct {
	dir      string
	id       cluster.NodeID
	topology *cluster.Topology // nil if the file is missing or damaged
	damage   error             // of that file
	runs     *record           // nil if the file is missing or damaged, or is all that is left
	hasLog   bool
}

func (b *belongings) read(cfg *Config) (err error) {
	b.dir = cfg.Dir
	b.id, b.topology, err = control.LoadTopology(cfg.FS, cfg.path(control.TopologyFile))
	if errors.Is(err, control.ErrDamaged) {
		b.damage = err
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	log, err := cfg.FS.List(cfg.path(cfg.LogDir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	b.hasLog = len(log) > 0
	if b.topology == nil && b.damage == nil && !b.hasLog {
		return nil
	}
	b.runs, err = readRecord(cfg.FS, cfg.path(runsFile))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, errDamaged) {
		// A release that has no runs opens its log before it saves a topology, and may have been killed in between.
		if b.topology == nil && b.damage == nil && raftlog.Blank(cfg.FS, cfg.path(cfg.LogDir)) {
			b.hasLog = false
		}
		return nil
	}
	return err
}

// member returns the ID in t of a directory that has no topology, or zero if it should join as a new member. name is
// what the operator gave, if anything.
func (b *belongings) member(t *cluster.Topology, name, addr string) (cluster.NodeID, error) {
	if b.runs != nil {
		if b.runs.ClusterID != t.ClusterID {
			return 0, fmt.Errorf("%s has data of cluster %x, and the seeds are in cluster %x; %w", b.dir, b.runs.ClusterID, t.ClusterID, errWrongDirectory)
		}
		if id := b.runs.Own.Node; int(id) > len(t.Nodes) {
			return 0, fmt.Errorf("the seed has yet to hear of the node with ID %d", id)
		}
		return b.runs.Own.Node, nil
	}
	if b.hasLog && b.damage == nil {
		return 0, fmt.Errorf("%s has a log, but no file that says whose it is; %w", b.dir, errWrongDirectory)
	}
	known, _ := t.Named(name)
	if name == "" {
		known = namelessAt(t, addr)
	}
	if known.ID == 0 && b.hasLog {
		return 0, fmt.Errorf("%w, and no member has this node's name or address: pass its name as --name, or %w", b.damage, errWrongDirectory)
	}
	return known.ID, nil
}

// namelessAt returns the member that is at addr, if it was named for an address. A dead one may share it with a later one.
func namelessAt(t *cluster.Topology, addr string) (found cluster.Node) {
	for _, n := range t.Nodes {
		_, _, err := net.SplitHostPort(n.Name)
		if err == nil && n.Addr == addr && n.State != cluster.Removed && (found.ID == 0 || found.State == cluster.Dead) {
			found = n
		}
	}
	return found
}

// peers returns the addresses of a few other members, for a node that may be its own only seed.
func (b *belongings) peers() (addrs []string) {
	if b.runs != nil {
		for _, r := range slices.Backward(b.runs.Highest) {
			if r.Node != b.runs.Own.Node && len(addrs) < maxPeers {
				addrs = append(addrs, r.Addr)
			}
		}
	}
	return addrs
}

// record returns the directory's runs, if they are those of the given member.
func (b *belongings) record(clusterID uint64, id cluster.NodeID) *record {
	saved := record{ClusterID: clusterID}
	if b.runs != nil && b.runs.ClusterID == clusterID && b.runs.Own.Node == id {
		saved = *b.runs
	}
	if saved.Site == 0 && b.topology != nil { // the file is lost, or is from a release that did not note this
		saved.WasAlone = control.MayHaveBeenAlone(b.topology, id)
	}
	return &saved
}
