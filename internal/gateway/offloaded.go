package gateway

import (
	"slices"

	"github.com/shardline/shardline/internal/admission/limiter"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/scatter"
)

// Queries of offloaded slices have a limiter of their own. They may wait seconds for a store, and would otherwise keep
// the places and the memory that other queries need.

// farShare divides the memory for queries into what those may hold besides.
const farShare = 2

func (q *query) limiter() *limiter.Limiter {
	if q.far {
		return q.gw.farLimiter
	}
	return q.gw.limiter
}

// mayBeFar is known before the query is planned.
func (q *query) mayBeFar() bool {
	offload := q.gw.cfg.Control.Topology().Offload
	return offload != nil && offload.Reaches(q.scope.Start, q.gw.rt.Wall().UnixNano())
}

// isFar reports whether the query's plan has an offloaded slice.
func (q *query) isFar() bool {
	return !allDrawn(q.resolved) && slices.ContainsFunc(q.resolved, hasOffloaded) || slices.ContainsFunc(q.sideGroups(), hasOffloaded)
}

func hasOffloaded(g *groupPlan) bool { return cluster.AnyOffloaded(g.Files) }

// suppliers returns the nodes that may have been able to read a file for a query that has failed.
func (q *query) suppliers(file *cluster.FileRef) []cluster.NodeID {
	switch {
	case !file.Offloaded():
		return q.report.holders(file)
	case q.storeLost:
		return nil
	}
	return file.Holders
}

// awaitsStore reports whether a step that did not come back needs an offloaded slice.
func (s *steps) awaitsStore(tasks []scatter.Task) bool {
	for i := range tasks {
		if tasks[i].Done() {
			continue
		}
		p := s.owners[i].plan
		pc, runs := p.pieceOf(&s.round.Steps[i]), p.Runs
		for _, segment := range p.Segments {
			offloaded := slices.ContainsFunc(runs[:segment.Runs], func(run uint32) bool { return p.group.Files[run].Offloaded() })
			if runs = runs[segment.Runs:]; offloaded && segment.First <= pc.last && pc.first <= segment.Last {
				return true
			}
		}
	}
	return false
}

// far reports whether the last request of some kind was.
func (c *costs) far(kind uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	k, _ := c.kinds.Peek(kind)
	return k.far
}

func (c *costs) noteFar(kind uint64, far bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	k, _ := c.kinds.Peek(kind)
	k.far = far
	c.kinds.Add(kind, k)
}
