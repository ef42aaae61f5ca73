package rules

import (
	"context"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/replication/route"
	"github.com/shardline/shardline/internal/storage/state"
)

// A group that gains a device evaluates all its points anew. That cannot show what was deleted, nor which alerts were open,
// so the giver keeps its marks and alerts until the taker has logged them.

const handedAtOnce = 1024

var handOverMethod = rpc.NewMethod[handOverRequest, rpc.Empty]("rules.HandOver")

// handOver sends some of them. It comes between the giver's rounds, so the taker evaluates after the giver's last write.
// While such a write may still land, only the alerts go.
func (r *round) handOver(ctx context.Context) {
	homes := r.Control.Topology().Homes()
	if !r.inDoubt {
		if given := r.watch.Given[:min(len(r.watch.Given), handedAtOnce)]; r.sendGiven(ctx, homes, given) {
			r.report.HandedOver = len(given)
		}
		return
	}
	var alerts []rule.Given
	for _, g := range r.watch.Given {
		if g.Holding.Open && homes.Of(g.Device) != r.group.Group && len(alerts) < handedAtOnce {
			alerts = append(alerts, rule.Given{Device: g.Device, Names: g.Names, Holding: g.Holding})
		}
	}
	if r.sendGiven(ctx, homes, alerts) {
		for _, g := range alerts {
			r.report.Released = append(r.report.Released, g.Device)
		}
	}
}

// sendGiven reports whether all takers have logged theirs. If not, a later round tries again.
func (r *round) sendGiven(ctx context.Context, homes cluster.Homes, given []rule.Given) bool {
	if len(given) == 0 {
		return true
	}
	ctx, cancel := r.Runtime.WithTimeout(ctx, tick)
	defer cancel()
	byGroup := map[cluster.GroupID][]rule.Given{}
	for _, g := range given {
		byGroup[homes.Of(g.Device)] = append(byGroup[homes.Of(g.Device)], g)
	}
	for _, to := range slices.Sorted(maps.Keys(byGroup)) {
		if _, err := route.Call(ctx, r.Control.Router(), to, handOverMethod, &handOverRequest{to, r.Name, byGroup[to]}); err != nil {
			return false
		}
	}
	return true
}

func (s *Service) serveHandOver(ctx context.Context, req *handOverRequest) (*rpc.Empty, error) {
	w, err := s.watcher(req.Group, false)
	if err != nil {
		return nil, err
	}
	entry := &state.HandOver{Checked: w.State.Stats().Applied, Name: req.Rule, Devices: req.Devices}
	if _, err := s.Control.ReadCut(ctx); err != nil { // brings the latest topology
		return nil, err
	}
	homes := s.Control.Topology().Homes()
	if slices.ContainsFunc(req.Devices, func(g rule.Given) bool { return homes.Of(g.Device) != req.Group }) {
		return nil, cluster.Errorf(cluster.BadRequest, "the devices have moved on")
	}
	if g := s.group(req.Group); g != nil {
		g.tookOver.Store(int64(s.Runtime.Now()))
	}
	return new(rpc.Empty), w.Commit(ctx, entry)
}
