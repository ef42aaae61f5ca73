package rules

import (
	"context"
	"math"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/leaders"
)

// Rules work between the steps of a rename, so each name may have a statistic of a part of the same window. Where the old one
// can be worked out again from points that the rename takes along, the new name's own stands, since that follows them.

// Following returns, for each of some series that a rename picks, the times at which that is so. They are none unless a rule
// stores both its old name and its new one, from sources that the rename also makes one.
func (s *Service) Following(ctx context.Context, picks []selector.Selector, renaming series.Renaming, olds []series.Series) ([]retention.Spans, error) {
	all := make([]retention.Spans, len(olds))
	if !s.Control.Topology().HasRules {
		return all, nil
	}
	c, err := s.readCatalog(ctx)
	if err != nil {
		return nil, err
	}
	var running []claimed
	for _, p := range c.programs {
		if p.isAwaited() && p.spec.IsCurrent() && p.Adopted {
			running = append(running, p.ownClaim())
		}
	}
	sources, every := make([][]series.Series, len(olds)), make([]int64, len(olds))
	read := leaders.LostRequest{First: math.MinInt64, Last: math.MaxInt64, Clock: s.Runtime.Wall().UnixNano()}
	for i, old := range olds {
		sources[i], every[i] = sourcesThatMove(running, picks, renaming, old)
		for _, source := range sources[i] {
			read.Devices = append(read.Devices, source.Device, old.Device)
		}
	}
	if slices.Sort(read.Devices); len(read.Devices) == 0 {
		return all, nil
	}
	read.Devices = slices.Compact(read.Devices)
	records, err := s.Leaders.ReadLost(ctx, nil, read)
	if err != nil {
		return nil, err
	}
	byName := map[series.Series][]retention.Lost{}
	for _, record := range records {
		byName[record.Series] = append(byName[record.Series], record)
	}
	for i, old := range olds {
		if len(sources[i]) == 0 {
			continue
		}
		var kept retention.Spans // where the old statistic may be the only record
		for _, record := range byName[old] {
			kept = kept.Union(record.Sent)
		}
		for _, source := range sources[i] {
			for _, record := range slices.Concat(byName[source], byName[series.Series{}]) {
				unrecorded := retention.NewPolicy(record.Rules, nil)
				if kept = kept.Union(record.Spans); len(unrecorded) > 0 {
					kept = kept.Union(retention.Before(unrecorded.OpenFrom(unrecorded.Place(source, 0))))
				}
			}
		}
		all[i] = retention.Spans{{First: math.MinInt64, Last: math.MaxInt64}}
		for _, final := range finalTimes(kept, every[i], 0) {
			all[i] = all[i].Without(final.From, final.To-1)
		}
	}
	return all, nil
}

// ownClaim returns that of a rule's present definition and scope.
func (p *program) ownClaim() claimed {
	return compileClaim(p.Name, rule.Claim{Store: *p.Store, Scope: scopeOf(&p.Owner)})
}

// sourcesThatMove returns those of a statistic, and the length of its windows, if a rename makes them the sources of its new name.
func sourcesThatMove(running []claimed, picks []selector.Selector, renaming series.Renaming, old series.Series) (sources []series.Series, every int64) {
	next, err := renaming.Apply(old)
	from := slices.IndexFunc(running, func(c claimed) bool { return c.has(old) })
	to := slices.IndexFunc(running, func(c claimed) bool { return c.has(next) })
	if err != nil || from < 0 || to < 0 || running[from].Every != running[to].Every || next.Name != old.Name {
		return nil, 0
	}
	for _, f := range running[from].Functions {
		field, isOf := strings.CutSuffix(old.Name, "_"+f)
		if !isOf {
			continue
		}
		source := series.Series{Name: field, Device: movedTo(running[from].Measurement, old.Device)}
		moved, err := renaming.Apply(source)
		if err != nil || moved != (series.Series{Name: field, Device: movedTo(running[to].Measurement, next.Device)}) ||
			!slices.ContainsFunc(picks, func(sel selector.Selector) bool { return sel.Matches(source) }) {
			return nil, 0
		}
		sources = append(sources, source)
	}
	return sources, running[from].Every
}
