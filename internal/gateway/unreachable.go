package gateway

import (
	"errors"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
	"github.com/shardline/shardline/internal/net/scatter"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

// unavailable returns the error for some unreachable ranges, which it sorts and joins.
func unavailable(message string, gaps []cluster.Gap) error {
	return &cluster.Error{Code: cluster.Unavailable, Message: message, Unreachable: chart.JoinGaps(gaps)}
}

// alsoNaming adds to an unavailable error the ranges of work that its query did not come to. It leaves others alone.
func alsoNaming(err error, more func() []cluster.Gap) error {
	e, ok := errors.AsType[*cluster.Error](err)
	if !ok || e.Code != cluster.Unavailable {
		return err
	}
	return unavailable(e.Message, append(e.Unreachable, more()...))
}

// alsoNamingControl adds the whole scope while the control group has no majority. A snapshot's token does without that
// group, but a client that asks afresh for what the error left out would fail.
func (q *query) alsoNamingControl(err error) error {
	if q.scope.Snapshot == "" || !cluster.Is(err, cluster.Unavailable) {
		return err
	}
	voters := q.topo.Control.Replicas
	if silent := len(q.gw.peers.Silent(voters)); silent == 0 || 2*silent < len(voters) {
		return err
	}
	return splitAt(alsoNaming(err, q.wholeScope), q.scope.Start, q.scope.End)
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

// noteFinished finds the plans of a failed round that have got all their answers, and need no more. It spoils their jobs.
func (s *steps) noteFinished(plans []plan, tasks []scatter.Task) {
	waiting := map[*plan]bool{}
	for i := range tasks {
		if !tasks[i].Done() {
			waiting[s.owners[i].plan] = true
		}
	}
	for i := range plans {
		if p := &plans[i]; !waiting[p] && !p.resplit && !p.stale {
			var next stitch.Round
			for _, job := range p.active {
				job.Ask(&next)
			}
			p.finished = len(next.Steps) == 0
		}
	}
	s.q.itemized = true
}

// noteUnchecked is for a plan of a query that has failed.
func (q *query) noteUnchecked(p *plan) {
	if !p.finished && slices.ContainsFunc(p.Segments, func(s wire.Segment) bool { return s.AtHome || s.Runs > 0 }) {
		first, last := p.Segments[0].First, p.Segments[len(p.Segments)-1].Last
		q.unchecked = append(q.unchecked, cluster.Gap{Series: p.Series.String(), Start: first, End: max(last, last+1)})
	}
}

// withUnchecked completes the error of a query that failed after it had planned every series.
func (q *query) withUnchecked(err error) error {
	e, ok := errors.AsType[*cluster.Error](err)
	if !ok || e.Code != cluster.Unavailable || !q.itemized {
		return err
	}
	whole := *e
	whole.Unchecked = append([]cluster.Gap{}, q.unchecked...)
	if q.neighbours && len(q.unchecked) > chart.MostUnchecked { // the scope would leave out the sides
		whole.Unchecked = q.allTime()
	}
	return &whole
}

// outOfReach names the segments that need nodes which are all down or lack the file. A query that stops at one
// round has not asked for all of them. Neighbours are joined, since the series has no points between them.
// It notes the rest of each unfinished plan as unchecked.
func (q *query) outOfReach(plans []plan) (gaps []cluster.Gap) {
	q.nodes.Refresh()
	allDown := func(nodes []cluster.NodeID) bool { return q.nodes.BestHealth(nodes) >= liveness.Quiet }
	for i := range plans {
		p, joined := &plans[i], false
		q.noteUnchecked(p)
		runs := p.Runs
		for _, s := range p.Segments {
			lost := s.AtHome && allDown(p.group.replicas.Nodes) ||
				slices.ContainsFunc(runs[:s.Runs], func(run uint32) bool { return allDown(q.suppliers(&p.group.Files[run])) })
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
