package gateway

import (
	"context"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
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
	var (
		nodes []cluster.NodeID
		all   []cluster.FileID
	)
	held := map[cluster.NodeID][]cluster.FileID{}
	for _, g := range slices.Concat(q.resolved, q.sideGroups()) {
		for _, file := range g.Files {
			all = append(all, file.ID)
			for _, id := range file.Holders {
				if held[id] == nil {
					nodes = append(nodes, id)
				}
				held[id] = append(held[id], file.ID)
			}
		}
	}
	ask := func(reread, age time.Duration) {
		for _, id := range nodes {
			e.rt.Go(func() {
				req := &wire.HasRequest{Files: slices.Clone(held[id]), RereadNanos: int64(reread), AgeNanos: int64(age)}
				if reply, err := wire.HasMethod.Call(ctx, e.cfg.Net, id, req); err == nil {
					report.record(id, held[id], reply.Files)
				}
			})
		}
	}
	ask(0, 0)
	// A holder knows of damage only once it has read it. That is worth its disk's time only if the query is bound to fail.
	began, timeout := q.began, q.timeout()
	e.rt.Go(func() {
		if sched.Sleep(ctx, e.rt, timeout/8) == nil && report.lacksAny(all) {
			age := e.rt.Now() - began
			ask((timeout-age)*3/4, age)
		}
	})
}

// record replaces what a node has said of the files that it was asked about.
func (r *holderReport) record(node cluster.NodeID, asked, sound []cluster.FileID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, file := range asked {
		r.sound[file] = slices.DeleteFunc(r.sound[file], func(id cluster.NodeID) bool { return id == node })
	}
	for _, file := range sound {
		r.sound[file] = append(r.sound[file], node)
	}
}

// lacksAny reports whether no holder has said that it has one of the files.
func (r *holderReport) lacksAny(files []cluster.FileID) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.ContainsFunc(files, func(file cluster.FileID) bool { return len(r.sound[file]) == 0 })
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
