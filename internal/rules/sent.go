package rules

import (
	"context"
	"encoding/json"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/registry"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/replication/route"
	"github.com/shardline/shardline/internal/storage/leaders"
	"github.com/shardline/shardline/internal/storage/state"
)

// A result that no rule has worked out from its present source counts as sent, from the entry that brings it until a rule finds
// points for it. A rule erases none that is sent.

// findSent tells some results where their stored points were sent. It comes after those were read, so it knows of all.
// The times that have points leave that record, whether or not anything differs, and before anything is stored there.
func (r *round) findSent(ctx context.Context, results []result, stored map[series.Series][]chart.Point) error {
	var (
		names  []series.Series
		within rule.Span
	)
	asked := map[series.Series]*result{}
	for i := range results {
		res := &results[i]
		if res.sent = nil; len(stored[res.series])+len(res.points) > 0 {
			asked[res.series], names, within = res, append(names, res.series), within.Join(res.open())
		}
	}
	if len(names) == 0 || !r.spec.IsCurrent() {
		return nil
	}
	records, err := r.Leaders.ReadLost(ctx, nil, leaders.LostRequest{Exact: names, First: within.From, Last: within.To - 1})
	if err != nil {
		return err
	}
	reclaimed := state.Bestow{Reclaims: true}
	for _, record := range records {
		res := asked[record.Series]
		if res == nil || len(record.Sent) == 0 {
			continue
		}
		own := r.timesWithPoints(res, record.Sent)
		if len(own) > 0 {
			reclaimed.Lost = append(reclaimed.Lost, retention.Lost{Series: res.series, Sent: own})
		}
		res.sent = finalTimes(record.Sent.Less(own), 0, 0)
	}
	return r.Leaders.Bestow(ctx, reclaimed, nil)
}

// timesWithPoints returns the windows of a result that have points and meet some times. For episodes it is all from the first point on.
func (r *round) timesWithPoints(res *result, sent retention.Spans) (own retention.Spans) {
	if r.Alert != nil {
		points := r.group.State.WatchedExtent(r.Name, res.source.device)
		if span := res.source.Meet(rule.Span{From: points.From, To: math.MaxInt64}); !points.Empty() && !span.Empty() {
			return sent.Within(span.From, span.To-1)
		}
		return nil
	}
	for _, p := range res.points {
		if last := rule.Shift(p.T, r.spec.Every-1); sent.Meets(p.T, last) {
			own = append(own, retention.Span{First: p.T, Last: last})
		}
	}
	return retention.Spans(nil).Union(own)
}

// outputsOf returns where some rules have stored statistics, under any of their definitions.
func outputsOf(programs ...*program) (all []rule.Spec) {
	for _, p := range programs {
		for _, c := range claims(p) {
			all = append(all, rule.Spec{Every: c.Every, Writes: &rule.Output{Into: c.Into, Functions: c.Functions}})
		}
	}
	return all
}

// Announce comes before a restore or a standby stores some changes of the registry. It is backup.Config.AnnounceRules.
func (s *Service) Announce(ctx context.Context, puts []*registry.Put) error {
	var programs []*program
	for _, put := range puts {
		for i := 0; i < len(put.Changes) && put.Space == registry.Rules; i++ {
			if p := new(program); json.Unmarshal(put.Changes[i].Value, &p.Rule) == nil { // or else it is no rule
				programs = append(programs, p)
			}
		}
	}
	return s.announce(ctx, programs)
}

// announce has all groups record from now on what clients send to the series of some rules, which are yet to be stored.
func (s *Service) announce(ctx context.Context, programs []*program) error {
	outputs := outputsOf(programs...)
	if len(outputs) == 0 || !s.Control.Topology().Has(cluster.Version8) {
		return nil
	}
	for told := 0; ; { // a group may split before it is told
		cut, err := s.Control.ReadCut(ctx)
		if err != nil || len(cut) <= told {
			return err
		}
		err = sched.Each(s.Runtime, len(cut)-told, surveyWidth, func(i int) error {
			req := &watchRequest{Group: cluster.GroupID(told + i), Claims: outputs}
			_, err := route.Call(ctx, s.Control.Router(), req.Group, watchMethod, req)
			return err
		})
		if told = len(cut); err != nil {
			return err
		}
	}
}

// unannounced returns the rules of a file whose statistics may be new, and that are not among some others.
func unannounced(programs []*program, results []rule.Applied, announced []*program) (all []*program) {
	for i, p := range programs {
		if p.Store != nil && results[i].Change != unchanged && !slices.ContainsFunc(announced, func(q *program) bool { return q.Name == p.Name }) {
			all = append(all, p)
		}
	}
	return all
}
