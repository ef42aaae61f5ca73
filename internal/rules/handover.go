package rules

import (
	"context"
	"maps"
	"reflect"
	"slices"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/replication/route"
	"github.com/shardline/shardline/internal/storage/state"
)

// A group that gains a device evaluates all its points anew. That cannot show what was deleted, nor which alerts were open,
// so the giver keeps its marks and alerts until the taker has logged them. The spans of stored results take the same way.

const handedAtOnce = 1024

var handOverMethod = rpc.NewMethod[handOverRequest, rpc.Empty]("rules.HandOver")

// handOver sends some of them. It comes between the giver's rounds, so the taker evaluates after the giver's last write.
// While such a write may still land, only the alerts go.
func (r *round) handOver(ctx context.Context) {
	homes, sent := r.Control.Topology().Homes(), &r.task.handed
	given := r.watch.Given[:min(len(r.watch.Given), handedAtOnce)]
	if len(given) > 0 && (!r.inDoubt || !slices.ContainsFunc(given, func(g rule.Given) bool { return !g.Stored })) {
		if sent.id != r.spec.ID || sent.homes != homes || len(sent.given) == 0 || !reflect.DeepEqual(sent.given, given[:min(len(given), len(sent.given))]) {
			*sent = handed{r.spec.ID, homes, given, map[cluster.GroupID]bool{}}
		}
		if r.sendGiven(ctx, r.program, homes, sent.given, sent.takers) {
			r.report.HandedOver, *sent = len(sent.given), handed{}
			return
		}
	}
	var alerts []rule.Given
	for _, g := range r.watch.Given {
		if g.Holding.Open && homes.Of(g.Device) != r.group.Group && len(alerts) < handedAtOnce && r.spec.IsCurrent() {
			alerts = append(alerts, rule.Given{Device: g.Device, Names: g.Names, Holding: g.Holding})
		}
	}
	if r.sendGiven(ctx, r.program, homes, alerts, map[cluster.GroupID]bool{}) {
		for _, g := range alerts {
			r.report.Released = append(r.report.Released, g.Device)
		}
	}
}

// handed remembers who has logged a hand-over that is not complete. Each repeat would have them evaluate it all again.
type handed struct {
	id     uint64
	homes  cluster.Homes
	given  []rule.Given
	takers map[cluster.GroupID]bool
}

// sendGiven adds to the takers that have logged theirs, and reports whether that is all. If not, a later round tries again.
func (s *Service) sendGiven(ctx context.Context, p *program, homes cluster.Homes, given []rule.Given, takers map[cluster.GroupID]bool) bool {
	byGroup := map[cluster.GroupID][]rule.Given{}
	for _, g := range given {
		if to := homes.Of(g.Device); !takers[to] {
			byGroup[to] = append(byGroup[to], g)
		}
	}
	if len(byGroup) == 0 {
		return true
	}
	ctx, cancel := s.Runtime.WithTimeout(ctx, tick)
	defer cancel()
	groups, isLogged := slices.Sorted(maps.Keys(byGroup)), make([]bool, len(byGroup))
	_ = sched.Each(s.Runtime, len(groups), surveyWidth, func(i int) error {
		req := &handOverRequest{Group: groups[i], Rule: p.Name, Devices: byGroup[groups[i]]}
		if slices.ContainsFunc(req.Devices, func(g rule.Given) bool { return g.Stored }) { // a rule that begins anew would drop them
			req.ID, req.Adopt = p.spec.ID, !p.Adopted && p.Alert != nil
		}
		_, err := route.Call(ctx, s.Control.Router(), req.Group, handOverMethod, req)
		isLogged[i] = err == nil
		return nil
	})
	for i, to := range groups {
		takers[to] = isLogged[i]
	}
	return !slices.Contains(isLogged, false)
}

func (s *Service) serveHandOver(ctx context.Context, req *handOverRequest) (*rpc.Empty, error) {
	w, err := s.watcher(req.Group, false)
	if err != nil {
		return nil, err
	}
	entry := &state.HandOver{Checked: w.State.Stats().Applied, Name: req.Rule, Devices: req.Devices, ID: req.ID}
	if _, err := s.Control.ReadCut(ctx); err != nil { // brings the latest topology
		return nil, err
	}
	homes := s.Control.Topology().Homes()
	if slices.ContainsFunc(req.Devices, func(g rule.Given) bool { return homes.Of(g.Device) != req.Group }) {
		return nil, cluster.Errorf(cluster.BadRequest, "the devices have moved on")
	}
	if req.Adopt {
		if err := s.adoptEpisodes(ctx, w, req); err != nil {
			return nil, err
		}
	}
	return new(rpc.Empty), w.Commit(ctx, entry)
}
