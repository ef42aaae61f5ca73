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

// Rules work between the steps of a rename. Under the old name they erase the results whose points have moved, and under the new
// they may store their own.

// Moving is what a rename must know of a series that may be a result.
type Moving struct {
	// Ahead is not zero if it must move before its points, since no rule would work it out again. The highest go first.
	Ahead int
	// Following has the times at which it is a statistic that rests only on points which the rename takes along.
	Following retention.Spans
	// Every is the length of its windows, if it is a statistic of points that the rename picks.
	Every int64
	// Alerts names those whose conditions read it, and will not under its new name.
	Alerts []string
}

// Moving returns that for each of some series that a rename picks.
func (s *Service) Moving(ctx context.Context, picks []selector.Selector, renaming series.Renaming, olds []series.Series) ([]Moving, error) {
	all := make([]Moving, len(olds))
	if !s.Control.Topology().HasRules {
		return all, nil
	}
	c, err := s.readCatalog(ctx)
	if err != nil {
		return nil, err
	}
	running := c.runningClaims()
	sources, every := make([][]series.Series, len(olds)), make([]int64, len(olds))
	read := leaders.LostRequest{First: math.MinInt64, Last: math.MaxInt64, Clock: s.Runtime.Wall().UnixNano()}
	for i, old := range olds {
		all[i].Alerts = c.alertsLeftBy(renaming, old)
		var follows bool
		if sources[i], every[i], follows = sourcesThatMove(running, picks, renaming, old); len(sources[i]) > 0 && !follows {
			all[i].Ahead = levelOf(running, old)
		}
		if len(sources[i]) > 0 {
			all[i].Every = every[i]
		}
		if p := c.named(old.Name); p != nil && p.Alert != nil && !p.Deleted && old.ValueOf(series.MeasurementLabel) == rule.EpisodeMeasurement {
			all[i].Ahead = len(running) + 1 // it may rest on any statistic
		}
		for _, source := range sources[i] {
			read.Devices = append(read.Devices, source.Device, old.Device)
		}
	}
	if slices.Sort(read.Devices); len(read.Devices) == 0 || slices.ContainsFunc(c.programs, func(p *program) bool { return p.Store != nil && p.isAdopting() }) {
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
				if kept = kept.Union(record.Undeleted).Union(withoutLeaving(record, running)); len(unrecorded) > 0 {
					kept = kept.Union(retention.Before(unrecorded.OpenFrom(unrecorded.Place(source, 0))))
				}
			}
		}
		all[i].Following = retention.Spans{{First: math.MinInt64, Last: math.MaxInt64}}
		for _, final := range finalTimes(kept, every[i], 0) {
			all[i].Following = all[i].Following.Without(final.From, final.To-1)
		}
	}
	return all, nil
}

// alertsLeftBy returns the names of the alerts whose conditions lose a series because its field is renamed.
func (c *catalog) alertsLeftBy(renaming series.Renaming, old series.Series) (names []string) {
	for _, p := range c.programs {
		if p.Deleted || renaming.Name == "" || !slices.Contains(p.fields, old.Name) || slices.Contains(p.fields, renaming.Name) {
			continue
		}
		reads, _ := selector.ParseAll(p.reads) // a rule that cannot run reads nothing
		if slices.ContainsFunc(reads, func(sel selector.Selector) bool { return sel.Matches(old) }) {
			names = append(names, p.Name)
		}
	}
	return names
}

// runningClaims returns those of the present definitions and scopes of the rules that store statistics.
func (c *catalog) runningClaims() (all []claimed) {
	for _, p := range c.programs {
		if p.isAwaited() {
			all = append(all, compileClaim(p.Name, rule.Claim{Store: *p.Store, Scope: scopeOf(&p.Owner)}))
		}
	}
	return all
}

// sourcesThatMove returns those of a statistic, and the length of its windows, if a rename picks them. It reports whether a rule then
// works it out under its new name.
func sourcesThatMove(running []claimed, picks []selector.Selector, renaming series.Renaming, old series.Series) (sources []series.Series, every int64, follows bool) {
	from := slices.IndexFunc(running, func(c claimed) bool { return c.has(old) })
	next, err := renaming.Apply(old)
	if from < 0 || err != nil {
		return nil, 0, false
	}
	to := slices.IndexFunc(running, func(c claimed) bool { return c.has(next) })
	follows = to >= 0 && running[from].Every == running[to].Every && next.Name == old.Name
	for _, f := range running[from].Functions {
		field, isOf := strings.CutSuffix(old.Name, "_"+f)
		source := series.Series{Name: field, Device: movedTo(running[from].Measurement, old.Device)}
		if !isOf {
			continue
		}
		if !slices.ContainsFunc(picks, func(sel selector.Selector) bool { return sel.Matches(source) }) {
			follows = false
			continue
		}
		moved, err := renaming.Apply(source)
		follows = follows && err == nil && moved == series.Series{Name: field, Device: movedTo(running[to].Measurement, next.Device)}
		sources = append(sources, source)
	}
	return sources, running[from].Every, follows
}

// levelOf returns through how many rules a statistic has come. No rule feeds on its own output.
func levelOf(running []claimed, statistic series.Series) (level int) {
	for ; level < len(running); level++ {
		at := slices.IndexFunc(running, func(c claimed) bool { return c.has(statistic) })
		if at < 0 {
			break
		}
		c := &running[at]
		f := slices.IndexFunc(c.Functions, func(f string) bool { return strings.HasSuffix(statistic.Name, "_"+f) })
		statistic = series.Series{Name: strings.TrimSuffix(statistic.Name, "_"+c.Functions[f]), Device: movedTo(c.Measurement, statistic.Device)}
	}
	return level
}
