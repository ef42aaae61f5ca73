package home

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/control"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/replication/route"
)

func (s *Service) serveIndexes(context.Context, *route.Question) (*control.IndexReport, error) {
	report := &control.IndexReport{Memory: indexPart(s.HeadBytes)}
	for _, r := range s.allReplicas() {
		report.Indexes = append(report.Indexes, control.IndexSize{Group: r.group, Bytes: r.state.PromisedBytes()})
	}
	return report, nil
}

// shareLag outlasts the time from the end of a move until pulses have told of the shares that it freed.
const shareLag = 10 * time.Second

// unsettled is the latest topology that was placement.Unsettled.
type unsettled struct {
	topology *cluster.Topology
	seenAt   time.Duration
}

func (s *Service) noteUnsettled() {
	if t := s.Control.Topology(); t != nil && placement.Unsettled(t) {
		s.unsettled.Store(&unsettled{t, s.Runtime.Now()})
	}
}

// spreadMakesRoom reports whether more of a part's new series will fit once dead members are back, and replicas are spread evenly.
func (r *replica) spreadMakesRoom(part []byte, room *roomFound) bool {
	r.svc.noteUnsettled()
	last := r.svc.unsettled.Load()
	if last == nil || r.svc.Runtime.Now()-last.seenAt > shareLag || int(r.group) >= len(last.topology.Groups) {
		return false
	}
	most := 0
	for _, n := range last.topology.Group(r.group).Members() {
		most = max(most, placement.HomeReplicasOn(last.topology, n))
	}
	limit := room.limit * int64(most+1) / int64(placement.EvenLoad(last.topology)+1)
	return limit > room.limit && r.state.NewSeries(part, limit).Fitting > r.state.NewSeries(part, room.limit).Fitting
}
