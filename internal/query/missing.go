package query

import (
	"context"
	"slices"
	"sync"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
)

//go:generate go tool msgp -file missing.go -o missing_gen.go -io=false -tests=false -unexported
//msgp:tuple hasRequest hasReply
//msgp:ignore rollCall

var hasMethod = rpc.NewMethod[hasRequest, hasReply]("query.Has")

type hasRequest struct{ Files []cluster.FileID }

// hasReply lists those of which the node has a copy with no known damage.
type hasReply struct{ Files []cluster.FileID }

// rollCall is what holders have said of the files of a query that may fail. Such a query stops at the first
// round that needs a lost file, but must name them all, and a holder that is up may still lack its copy.
type rollCall struct {
	mu    sync.Mutex
	sound map[cluster.FileID][]cluster.NodeID
}

// callRoll is called whenever some work has nowhere to go. Unless that may be a passing fault, it asks every
// holder about the query's files, once, and without waiting for the answers.
func (q *query) callRoll(ctx context.Context) {
	if q.roll != nil || q.rt.Now()-q.began < q.timeout()/8 {
		return
	}
	roll, e := &rollCall{sound: map[cluster.FileID][]cluster.NodeID{}}, q.Engine
	q.roll = roll
	var nodes []cluster.NodeID
	requests := map[cluster.NodeID]*hasRequest{}
	for _, g := range q.resolved {
		for _, file := range g.Files {
			for _, id := range file.Holders {
				if requests[id] == nil {
					requests[id], nodes = new(hasRequest), append(nodes, id)
				}
				requests[id].Files = append(requests[id].Files, file.ID)
			}
		}
	}
	for _, id := range nodes {
		e.rt.Go(func() {
			reply, err := hasMethod.Call(ctx, e.cfg.Net, id, requests[id])
			if err != nil {
				return
			}
			roll.mu.Lock()
			defer roll.mu.Unlock()
			for _, file := range reply.Files {
				roll.sound[file] = append(roll.sound[file], id)
			}
		})
	}
}

// holders returns the nodes that may have a file: those that said so, or all of its holders if none was asked.
func (r *rollCall) holders(file *cluster.FileRef) []cluster.NodeID {
	if r == nil {
		return file.Holders
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.sound[file.ID])
}

func (e *Engine) serveHas(_ context.Context, req *hasRequest) (*hasReply, error) {
	return &hasReply{slices.DeleteFunc(req.Files, func(id cluster.FileID) bool { return !e.cfg.Store.Has(id) })}, nil
}
