package rules

import (
	"context"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/leaders"
)

// What a rule has stored stays final when the rule changes.

// formerFields returns the other fields that an alert's earlier conditions named. Its episodes stay final where those had lost points.
func (p *program) formerFields() []string {
	if p.Alert == nil || p.Alert.IsSilence() || p.Episodes == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(p.Episodes.Fields), func(field string) bool { return slices.Contains(p.fields, field) })
}

// hasFinalResults reports whether some statistics have a point that is final, or would be with windows of another length.
func (s *Service) hasFinalResults(ctx context.Context, old *rule.Store, every int64) (has bool, _ error) {
	lost, err := s.Leaders.ReadLost(ctx, nil, leaders.LostRequest{Selectors: old.Series, First: math.MinInt64, Last: math.MaxInt64})
	if err != nil {
		return false, err
	}
	if t := s.Control.Topology(); !t.Has(cluster.Version8) { // nothing is recorded
		lost = []retention.Lost{{Spans: retention.Before(math.MaxInt64)}}
	}
	var (
		probes  []probe
		ends    []int64
		unnamed rule.Span
	)
	for _, one := range lost {
		for _, final := range timesOf(slices.Concat(finalTimes(one.Spans, old.Every, 0), finalTimes(one.Spans, every, 0))) {
			if one.Unnamed() {
				unnamed = unnamed.Join(final)
			}
			for i := 0; i < len(old.Functions) && !one.Unnamed(); i++ {
				name := series.Series{Name: one.Series.Name + "_" + old.Functions[i], Device: movedTo(old.Into, one.Series.Device)}
				if series.Field(one.Series.Name) == one.Series.Name && len(name.Name) <= series.MaxNameBytes {
					probes, ends = append(probes, probe{name, final.From}), append(ends, final.To)
				}
			}
		}
	}
	e := evaluator{Service: s, program: &program{Rule: rule.Rule{Store: old}}}
	for from := 0; from < len(probes); from += batchSeries {
		firsts, err := e.nearest(ctx, access.Unlimited, probes[from:min(len(probes), from+batchSeries)], chart.First)
		for i, first := range firsts {
			has = has || first != nil && first.T < ends[from+i]
		}
		if err != nil || has {
			return has, err
		}
	}
	if unnamed.Empty() {
		return false, nil
	}
	claim := compileClaim("", rule.Claim{Store: *old, Scope: []string{chart.EverySeries}})
	err = s.eachPage(access.With(ctx, access.Unlimited), chart.Scope{Selectors: claim.selectors(), Start: unnamed.From, End: unnamed.To}, func(page []series.Series) (bool, error) {
		has = slices.ContainsFunc(page, claim.has)
		return !has, nil
	})
	return has, err
}
