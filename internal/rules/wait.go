package rules

import (
	"context"
	"maps"
	"math"
	"reflect"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/replication/route"
	"github.com/shardline/shardline/internal/storage/home"
	"github.com/shardline/shardline/internal/storage/state"
)

// A group's own marks cannot tell it of points that are still to come: the statistics that a rule will feed to the next in a chain,
// and the copies of a rename. So before each expiry its leader finds out, and logs waits.

const (
	// mostAwaitedDevices is how many a wait lists. If more are behind, all wait for them.
	mostAwaitedDevices = 256
	// surveyLife lets the groups that a node leads share a survey.
	surveyLife = 2 * time.Second
)

var (
	unstoredMethod = rpc.NewMethod[unstoredRequest, unstoredReply]("rules.Unstored")
	watchMethod    = rpc.NewMethod[watchRequest, rpc.Empty]("rules.Watch")
)

// isAwaited reports whether points wait for a rule.
func (p *program) isAwaited() bool { return p.Store != nil && !p.Deleted && !p.Lapsed }

// feeds reports whether a rule may write what another reads.
func (p *program) feeds(other *program) bool {
	return p.isAwaited() && other.isAwaited() && p.Store.Into == other.Store.Measurement
}

func (c *catalog) isFed(p *program) bool {
	return slices.ContainsFunc(c.programs, func(other *program) bool { return other.feeds(p) })
}

func (c *catalog) isRead(p *program) bool { return slices.ContainsFunc(c.programs, p.feeds) }

// logWaits brings a group's waits up to date.
func (s *Service) logWaits(ctx context.Context, w home.Watcher, c *catalog) error {
	t := s.Control.Topology()
	if s.isIdle() || len(t.Retention) == 0 {
		return nil
	}
	entry, isRenaming := &state.Await{Version: c.version}, len(t.Renames) > 0 && t.HeldBaton().Number != 0
	for _, p := range c.programs {
		if !p.isAwaited() || !p.spec.IsCurrent() {
			continue
		}
		switch isFed := c.isFed(p); {
		case isRenaming:
			entry.Waits = append(entry.Waits, rule.Wait{Name: p.Name, From: math.MinInt64, Fed: isFed})
		case isFed:
			entry.Waits = append(entry.Waits, waitOf(p, c, s.surveyUnstored(ctx, c)))
		}
	}
	if logged := w.State.Waits(); len(logged.Waits)+len(entry.Waits) == 0 || reflect.DeepEqual(&logged, entry) {
		return nil
	}
	return w.Commit(ctx, entry)
}

// waitOf returns that of a rule which others feed.
func waitOf(p *program, c *catalog, unstored []rule.Wait) rule.Wait {
	wait := rule.Wait{Name: p.Name, From: math.MaxInt64, Fed: true}
	for _, feeder := range c.programs {
		if !feeder.feeds(p) {
			continue
		}
		var further []rule.Wait
		from, devices := int64(math.MaxInt64), map[series.Device]int64{}
		for _, w := range unstored {
			if w.Name != feeder.Name {
				continue
			}
			from, further = min(from, w.From), rule.JoinFeeders(further, w.Feeders)
			for _, m := range w.Devices {
				device := movedTo(p.Store.Measurement, m.Device)
				if earliest, has := devices[device]; !has || m.Span.From < earliest {
					devices[device] = m.Span.From
				}
			}
		}
		own := newWait(feeder.Name, from, devices)
		wait.Feeders = append(wait.Feeders, rule.Feeder(own.Name, own.From, feeder.Store.Every, further))
		wait.Devices = append(wait.Devices, own.Devices...)
	}
	return wait
}

func newWait(name string, from int64, devices map[series.Device]int64) rule.Wait {
	wait := rule.Wait{Name: name, From: from}
	if len(devices) > mostAwaitedDevices {
		wait.From = min(from, slices.Min(slices.Collect(maps.Values(devices))))
	}
	for _, device := range slices.Sorted(maps.Keys(devices)) {
		if devices[device] < wait.From {
			wait.Devices = append(wait.Devices, rule.Mark{Device: device, Span: rule.Span{From: devices[device], To: wait.From}})
		}
	}
	return wait
}

// unstoredSurvey has what each group's rules have yet to feed to others.
type unstoredSurvey struct {
	catalog *catalog
	version uint64 // of the topology, so that a change of retention waits for all points that came before it
	began   time.Duration
	waits   []rule.Wait
}

// surveyUnstored takes a group that does not answer to have stored nothing.
func (s *Service) surveyUnstored(ctx context.Context, c *catalog) []rule.Wait {
	survey := &unstoredSurvey{catalog: c, version: s.Control.Topology().Version, began: s.Runtime.Now()}
	if last := s.unstored.Load(); last != nil && last.catalog == c && last.version == survey.version && survey.began < last.began+surveyLife {
		return last.waits
	}
	var (
		asked   []feeder
		unknown []rule.Wait
	)
	for _, p := range c.programs {
		if c.isRead(p) {
			asked, unknown = append(asked, feeder{p.Name, p.spec.ID, c.isFed(p)}), append(unknown, rule.Wait{Name: p.Name, From: math.MinInt64})
		}
	}
	ctx, cancel := s.Runtime.WithTimeout(ctx, surveyLimit)
	defer cancel()
	before := s.Control.Topology().Homes()
	replies := make([][]rule.Wait, before.Count)
	_ = sched.Each(s.Runtime, len(replies), surveyWidth, func(i int) error {
		req := &unstoredRequest{Group: cluster.GroupID(i), Version: c.version, Groups: before.Count, Rules: asked}
		replies[i] = unknown
		if reply, err := route.Call(ctx, s.Control.Router(), req.Group, unstoredMethod, req); err == nil {
			replies[i] = reply.Waits
		}
		return nil
	})
	survey.waits = slices.Concat(replies...)
	s.unstored.Store(survey)
	return survey.waits
}

func (s *Service) serveUnstored(_ context.Context, req *unstoredRequest) (*unstoredReply, error) {
	w, err := s.watcher(req.Group, false)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(w.State.Children(), func(split cluster.Split) bool { return int(split.Child) >= req.Groups }) {
		return nil, cluster.Errorf(cluster.BadRequest, "group %d has split", req.Group)
	}
	reply := new(unstoredReply)
	for _, f := range req.Rules {
		var fedAt uint64
		if f.IsFed {
			fedAt = req.Version
		}
		from, devices, feeders := w.State.Unstored(f.Name, f.ID, fedAt)
		wait := newWait(f.Name, from, devices)
		wait.Feeders = feeders
		reply.Waits = append(reply.Waits, wait)
	}
	return reply, nil
}

// awaitReaders comes before statistics are written that another rule reads. Their groups must know of that one, or they would
// refuse those that are older than their own retention.
func (r *round) awaitReaders(ctx context.Context, results []result) error {
	c, t, told := r.catalog.Load(), r.Control.Topology(), &r.task.readers
	if !r.spec.IsCurrent() || len(t.Retention) == 0 || !c.isRead(r.program) {
		return nil
	}
	if told.version != c.version || told.groups == nil {
		*told = readers{c.version, map[cluster.GroupID]bool{}}
	}
	var groups []cluster.GroupID
	homes := t.Homes()
	for i, res := range results {
		if len(res.points) > 0 && (i == 0 || res.series.Device != results[i-1].series.Device || len(results[i-1].points) == 0) {
			groups = append(groups, homes.Of(res.series.Device))
		}
	}
	slices.Sort(groups)
	groups = slices.DeleteFunc(slices.Compact(groups), func(g cluster.GroupID) bool { return told.groups[g] })
	err := sched.Each(r.Runtime, len(groups), surveyWidth, func(i int) error {
		_, err := route.Call(ctx, r.Control.Router(), groups[i], watchMethod, &watchRequest{Group: groups[i]})
		return err
	})
	for i := 0; i < len(groups) && err == nil; i++ {
		told.groups[groups[i]] = true
	}
	return err
}

// readers has the groups that have logged the rules of some version, with their waits.
type readers struct {
	version uint64
	groups  map[cluster.GroupID]bool
}

func (s *Service) serveWatch(ctx context.Context, req *watchRequest) (*rpc.Empty, error) {
	w, err := s.watcher(req.Group, false)
	if err != nil {
		return nil, err
	}
	if len(req.Claims) == 0 {
		return new(rpc.Empty), s.Watch(ctx, w)
	}
	if err := w.KeepLosses(ctx); err != nil || w.State.HasClaims(req.Claims) {
		return new(rpc.Empty), err
	}
	return new(rpc.Empty), w.Commit(ctx, &state.Watch{Claims: req.Claims, OnlyClaims: true})
}
