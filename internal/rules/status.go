package rules

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/replication/route"
	"github.com/shardline/shardline/internal/storage/home"
	"github.com/shardline/shardline/internal/storage/state"
)

const (
	// mostLag is how far behind a rule may be before it counts as not evaluated.
	mostLag     = time.Minute
	surveyLimit = 2 * time.Second
	surveyWidth = 64
)

var (
	progressMethod = rpc.NewMethod[progressRequest, progressReply]("rules.Progress")
	bestFirst      = []string{rule.OK, rule.CatchingUp, rule.CannotNotify, rule.CannotEvaluate}
)

func (s *Service) serveProgress(_ context.Context, req *progressRequest) (*progressReply, error) {
	w, err := s.watcher(req.Group, req.AnyReplica)
	if err != nil {
		return nil, err
	}
	watches := w.State.Watches()
	reply := &progressReply{s.progressIn(w, watches)}
	for i := 0; i < len(reply.Rules) && req.Alerts; i++ {
		p := &reply.Rules[i]
		open, given, _ := w.State.Alerts(p.Name)
		for _, h := range append(open, given...) {
			h.Since = shownSince(&watches[i].Spec, h.Since)
			p.Alerts = append(p.Alerts, openAlert{h, w.State.WatchedNames(p.Name, h.Device)})
		}
	}
	return reply, nil
}

// progressIn returns what a local replica knows of each rule.
func (s *Service) progressIn(w home.Watcher, watches []state.WatchSummary) (all []progress) {
	now := s.Runtime.Wall()
	for _, sum := range watches {
		p := progress{Name: sum.Spec.Name, ID: sum.Spec.ID, State: rule.OK, Open: sum.Open, LeftOut: sum.LeftOut, LagNanos: lagOf(&sum, now.UnixNano())}
		if sum.Spec.Every == 0 && sum.Round > 0 {
			p.Until = sum.Due
		}
		isBehind, failure, unsent := s.group(w.Group).troubles(p.Name)
		if c := s.catalog.Load(); c != nil && c.named(p.Name) != nil {
			failure = cmp.Or(s.obstacle(c, c.named(p.Name), now), failure)
			if _, err := s.addressOf(c.named(p.Name)); err != nil && sum.Spec.Every == 0 {
				unsent = err
			}
		}
		switch lag := time.Duration(p.LagNanos); {
		case failure != nil:
			p.State, p.Reason = rule.CannotEvaluate, fmt.Sprintf("%.600v", failure)
		case !w.HasLeader():
			p.State, p.Reason = rule.CannotEvaluate, fmt.Sprintf("group %d has no leader", w.Group)
		case lag > mostLag:
			p.State, p.Reason = rule.CannotEvaluate, fmt.Sprintf("group %d is %v behind", w.Group, lag.Round(time.Second))
		case unsent != nil:
			p.State, p.Reason = rule.CannotNotify, fmt.Sprintf("%.300v", unsent)
		case sum.Round == 0 || sum.Backlog+sum.Given+sum.Failed > 0 || sum.Spec.Every > 0 && sum.Fresh+sum.Taken > 0,
			isBehind || lag > promisedLag(sum.Spec.Every):
			p.State = rule.CatchingUp
		}
		all = append(all, p)
	}
	return all
}

// lagOf returns the age of the oldest time that has not been evaluated. For statistics that is the end of a window.
func lagOf(sum *state.WatchSummary, now int64) int64 {
	if sum.Round == 0 {
		return 0
	}
	return max(0, now-sum.Due-sum.Spec.Every)
}

// promisedLag is the most that a rule has while it keeps its times: two ticks and as long to log a round, and what windows wait for.
func promisedLag(every int64) time.Duration {
	return 4*tick + time.Duration(graceOf(every)) + min(mostSpread, time.Duration(every/2))
}

// troubles returns whether a rule has work left, why it was not evaluated, and why its alerts were not sent. The group may be nil.
func (g *group) troubles(name string) (isBehind bool, evaluating, notifying error) {
	if g == nil {
		return false, nil, nil
	}
	g.lock.Lock()
	defer g.lock.Unlock()
	t := cmp.Or(g.tasks[name], new(task))
	return t.isBehind, cmp.Or(g.err, t.err), t.notifyErr
}

// survey asks each group's leader, or failing that another replica. A group's reply is nil if none answers.
func (s *Service) survey(ctx context.Context, alerts bool) (replies []*progressReply, led []bool) {
	t := s.Control.Topology()
	replies, led = make([]*progressReply, len(t.Groups)), make([]bool, len(t.Groups))
	_ = sched.Each(s.Runtime, len(t.Groups), surveyWidth, func(i int) (err error) {
		req := &progressRequest{Group: cluster.GroupID(i), Alerts: alerts}
		brief, cancel := s.Runtime.WithTimeout(ctx, surveyLimit)
		reply, err := route.Call(brief, s.Control.Router(), req.Group, progressMethod, req)
		cancel()
		led[i], req.AnyReplica = err == nil, true
		members := slices.Clone(t.Groups[i].Members())
		if at := slices.Index(members, s.Control.Router().Network().Self()); at > 0 {
			members[0], members[at] = members[at], members[0]
		}
		for k := 0; k < len(members) && err != nil; k++ {
			brief, cancel := s.Runtime.WithTimeout(ctx, surveyLimit)
			reply, err = progressMethod.Call(brief, s.Control.Router().Network(), members[k], req)
			cancel()
		}
		if err == nil {
			replies[i] = reply
		}
		return nil
	})
	return replies, led
}

// latestCatalog falls back on the last that was read, so that rules can be seen while the cluster is in trouble.
func (s *Service) latestCatalog(ctx context.Context) (*catalog, error) {
	ctx, cancel := s.Runtime.WithTimeout(ctx, surveyLimit)
	defer cancel()
	c, err := s.readCatalog(ctx)
	if known := s.catalog.Load(); err != nil && known != nil {
		return known, nil
	} else if err != nil {
		return nil, cluster.Errorf(cluster.Unavailable, "the rules cannot be read, so this node cannot evaluate any: %v", err)
	}
	return c, nil
}

// List returns the rules that the caller may know of, each in its worst state in any group.
func (s *Service) List(ctx context.Context) ([]rule.Status, error) {
	all, err := s.list(ctx)
	for i := range all {
		if c := s.catalog.Load(); all[i].State == rule.OK && c != nil && c.named(all[i].Name).isAdopting() {
			all[i].State = rule.CatchingUp
		}
	}
	return all, err
}

func (s *Service) list(ctx context.Context) ([]rule.Status, error) {
	caller, err := access.From(ctx)
	if err != nil {
		return nil, err
	}
	c, err := s.latestCatalog(ctx)
	if err != nil {
		return nil, err
	}
	var (
		all     = []rule.Status{}
		replies []*progressReply
		led     []bool
	)
	for _, p := range c.programs {
		if p.Deleted || !mayKnow(caller, p) {
			continue
		}
		status := rule.Status{Name: p.Name, Kind: p.Kind(), Owner: p.Owner.Name, State: rule.OK}
		if s.isIdle() {
			status.State = rule.Idle
		} else if replies == nil {
			replies, led = s.survey(ctx, false)
		}
		for g, reply := range replies {
			in := progressOf(p, g, reply, led[g])
			if slices.Index(bestFirst, in.State) > slices.Index(bestFirst, status.State) {
				status.State, status.Reason = in.State, in.Reason
			}
			status.Lag, status.Open = max(status.Lag, time.Duration(in.LagNanos)), status.Open+in.Open
			status.LeftOut += in.LeftOut
		}
		if _, err := s.addressOf(p); err != nil && p.Alert != nil && status.Reason == "" { // a standby says so before it is needed
			status.State, status.Reason = rule.CannotNotify, err.Error()
		}
		if err := s.obstacle(c, p, s.Runtime.Wall()); err != nil && !s.isIdle() {
			status.State, status.Reason = rule.CannotEvaluate, err.Error()
		}
		all = append(all, status)
	}
	return all, nil
}

func progressOf(p *program, group int, reply *progressReply, isLed bool) progress {
	in := progress{State: rule.CatchingUp}
	if reply != nil {
		if at := slices.IndexFunc(reply.Rules, func(in progress) bool { return in.Name == p.Name && in.ID == p.spec.ID }); at >= 0 {
			in = reply.Rules[at]
		}
	}
	if !isLed {
		in.State, in.Reason = rule.CannotEvaluate, fmt.Sprintf("group %d has no leader", group)
	}
	return in
}

// Problems returns what a cluster's status says of its rules.
func (s *Service) Problems(ctx context.Context) (problems []string) {
	if !s.Control.Topology().HasRules {
		return nil
	}
	all, err := s.List(access.With(ctx, access.Unlimited))
	if err != nil {
		return []string{cluster.AsError(err).Message}
	}
	for _, r := range all {
		if r.Reason != "" {
			problems = append(problems, fmt.Sprintf("rule %s: %s: %s", r.Name, r.State, r.Reason))
		}
	}
	return problems
}

// Alerts returns those that are open on devices where the caller may read all that the rule does. It fails rather than leave any out.
func (s *Service) Alerts(ctx context.Context) (*rule.Alerts, error) {
	caller, err := access.From(ctx)
	if err != nil {
		return nil, err
	}
	all := &rule.Alerts{Open: []rule.Open{}}
	brief, cancel := s.Runtime.WithTimeout(ctx, surveyLimit)
	defer cancel()
	_, err = s.readCatalog(brief)
	if t := s.Control.Topology(); err == nil && !t.HasRules || !t.Has(cluster.Version7) {
		return all, nil
	}
	c := cmp.Or(s.catalog.Load(), new(catalog))
	type found struct {
		Name string
		openAlert
	}
	var open []found
	replies, led := s.survey(ctx, true)
	all.Unevaluated = err != nil
	s.noteUnevaluated(all, c, caller, replies, led)
	for g, reply := range replies {
		if reply == nil || !led[g] && !slices.ContainsFunc(reply.Rules, func(in progress) bool { return in.Until != 0 }) {
			return nil, cluster.Errorf(cluster.Unavailable, "no replica of group %d that knows its alerts answers", g)
		}
		for _, in := range reply.Rules {
			if !led[g] && in.Until != 0 {
				all.Until = min(in.Until, cmp.Or(all.Until, in.Until))
			}
			for _, a := range in.Alerts {
				if p := c.named(in.Name); (p == nil || !p.Deleted && p.Alert != nil) && mayRead(caller, a) {
					open = append(open, found{in.Name, a})
				}
			}
		}
	}
	order := func(a, b found) int {
		return series.Compare(series.Series{Name: a.Name, Device: a.Holding.Device}, series.Series{Name: b.Name, Device: b.Holding.Device})
	}
	slices.SortStableFunc(open, order)
	for _, a := range slices.CompactFunc(open, func(a, b found) bool { return order(a, b) == 0 }) { // a device that moves is in two groups
		fields := []string{}
		for _, name := range a.Fields {
			fields = append(fields, series.Field(name))
		}
		slices.Sort(fields)
		all.Open = append(all.Open, rule.Open{Rule: a.Name, Labels: labelsOf(a.Holding.Device), Since: a.Holding.Since, Fields: slices.Compact(fields)})
	}
	return all, nil
}

func mayRead(c *access.Caller, a openAlert) bool {
	return c.Readable == nil || len(a.Fields) > 0 && !slices.ContainsFunc(a.Fields, func(name string) bool {
		return !c.Readable.Has(series.Series{Name: series.Field(name), Device: a.Holding.Device})
	})
}
