package gateway

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/query/wire"
)

// holderReport is what holders have said of the files of a query that may fail. Such a query stops at the first
// round that needs a lost file, but must name them all, and a holder that is up may still lack its copy.
type holderReport struct {
	mu    locks.Mutex[holderReport]
	sound map[cluster.FileID][]cluster.NodeID
}

// askHolders is called whenever some work has nowhere to go. Unless that may be a passing fault, it asks every
// holder about the query's files, without waiting for the answers.
func (q *query) askHolders(ctx context.Context) {
	now := q.gw.rt.Now()
	if now-q.began < q.timeout()/8 || now < q.nextDoubt {
		return
	}
	q.nextDoubt = now + tuning.DownAfter
	q.doubtSources()
	if q.report != nil {
		return
	}
	report, e := &holderReport{sound: map[cluster.FileID][]cluster.NodeID{}}, q.gw
	q.report = report
	var nodes []cluster.NodeID
	held := map[cluster.NodeID][]cluster.FileID{}
	for _, g := range slices.Concat(q.resolved, q.sideGroups()) {
		for _, file := range g.Files {
			for _, id := range file.Holders {
				if held[id] == nil {
					nodes = append(nodes, id)
				}
				held[id] = append(held[id], file.ID)
			}
		}
	}
	for _, id := range nodes {
		e.rt.Go(func() {
			if reply, err := wire.HasMethod.Call(ctx, e.cfg.Net, id, &wire.HasRequest{Files: held[id]}); err == nil {
				report.record(id, reply.Files)
			}
		})
	}
}

// record notes the files that a node has.
func (r *holderReport) record(node cluster.NodeID, sound []cluster.FileID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, file := range sound {
		r.sound[file] = append(r.sound[file], node)
	}
}

// holders returns the nodes that may have a file: those that said so, or all of its holders if none was asked.
func (r *holderReport) holders(file *cluster.FileRef) []cluster.NodeID {
	if r == nil {
		return file.Holders
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.sound[file.ID])
}

// doubtSources pings the nodes that have some of the query's data, and no others: in a large cluster,
// each ping may need a new connection.
func (q *query) doubtSources() {
	for _, g := range slices.Concat(q.resolved, q.sideGroups()) {
		q.gw.peers.Doubt(q.topo.Groups[g.at.Group].Members()...)
		for _, file := range g.Files {
			q.gw.peers.Doubt(file.Holders...)
		}
	}
}
