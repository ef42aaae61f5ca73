package gateway

import (
	"cmp"
	"errors"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
	"github.com/shardline/shardline/internal/net/scatter"
)

// unavailable returns the error for some unreachable ranges, which it sorts and joins.
func unavailable(message string, gaps []cluster.Gap) error {
	slices.SortFunc(gaps, func(a, b cluster.Gap) int {
		return cmp.Or(cmp.Compare(a.Series, b.Series), cmp.Compare(a.Start, b.Start))
	})
	err := &cluster.Error{Code: cluster.Unavailable, Message: message}
	for _, gap := range gaps {
		if n := len(err.Unreachable) - 1; n >= 0 && err.Unreachable[n].Series == gap.Series && gap.Start <= err.Unreachable[n].End {
			err.Unreachable[n].End = max(err.Unreachable[n].End, gap.End)
		} else {
			err.Unreachable = append(err.Unreachable, gap)
		}
	}
	return err
}

// alsoNaming adds to an unavailable error the ranges of work that its query did not come to. It leaves others alone.
func alsoNaming(err error, more func() []cluster.Gap) error {
	e, ok := errors.AsType[*cluster.Error](err)
	if !ok || e.Code != cluster.Unavailable {
		return err
	}
	return unavailable(e.Message, append(e.Unreachable, more()...))
}

// splitAt cuts an error's ranges at some ascending times, so that a chart's own are told from its neighbours'.
func splitAt(err error, edges ...int64) error {
	e, ok := errors.AsType[*cluster.Error](err)
	if !ok || len(e.Unreachable) == 0 {
		return err
	}
	split := *e
	split.Unreachable = nil
	for _, gap := range e.Unreachable {
		for _, edge := range edges {
			if gap.Start < edge && edge < gap.End {
				split.Unreachable = append(split.Unreachable, cluster.Gap{Series: gap.Series, Start: gap.Start, End: edge})
				gap.Start = edge
			}
		}
		split.Unreachable = append(split.Unreachable, gap)
	}
	return &split
}

func (q *query) wholeScope() []cluster.Gap { return q.scope.Whole() }

// unanswered names the pieces whose steps did not come back.
func (s *steps) unanswered(tasks []scatter.Task) (gaps []cluster.Gap) {
	for i := range tasks {
		if p := s.owners[i].plan; !tasks[i].Done() {
			pc := p.pieceOf(&s.round.Steps[i])
			gaps = append(gaps, cluster.Gap{Series: p.Series.String(), Start: pc.first, End: pc.last + 1})
		}
	}
	return gaps
}

// outOfReach names the segments that need nodes which are all down or lack the file. A query that stops at one
// round has not asked for all of them. Neighbours are joined, since the series has no points between them.
func (q *query) outOfReach(plans []plan) (gaps []cluster.Gap) {
	q.nodes.Refresh()
	allDown := func(nodes []cluster.NodeID) bool { return q.nodes.BestHealth(nodes) >= liveness.Quiet }
	for i := range plans {
		p, joined := &plans[i], false
		runs := p.Runs
		for _, s := range p.Segments {
			lost := s.AtHome && allDown(p.group.replicas.Nodes) ||
				slices.ContainsFunc(runs[:s.Runs], func(run uint32) bool { return allDown(q.report.holders(&p.group.Files[run])) })
			runs = runs[s.Runs:]
			switch {
			case lost && joined:
				gaps[len(gaps)-1].End = max(s.Last, s.Last+1)
			case lost:
				gaps = append(gaps, cluster.Gap{Series: p.Series.String(), Start: s.First, End: max(s.Last, s.Last+1)})
			}
			joined = lost
		}
	}
	return gaps
}
