package source

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/query/plan"
	"github.com/shardline/shardline/internal/sql/value"
)

// databaseName is the same for all the ways in which one database may be stored or asked for.
func databaseName(name, policy string) string {
	d, err := series.ParseDatabase(cmp.Or(name, plan.Unnamed), policy)
	if err != nil { // no write's parameters could give these labels
		d = series.Database{Name: name, Policy: policy}
	}
	if d.Policy == "" {
		return d.Name
	}
	return d.Name + "/" + d.Policy
}

func inDatabase(m client.Measurement) plan.Filter {
	return plan.Match(series.DatabaseLabel, "=", m.Database).And(plan.Match(series.PolicyLabel, "=", m.Policy))
}

// anySpelling selects at least the series whose labels give a databaseName.
func anySpelling(database string) plan.Filter {
	name, policy, _ := strings.Cut(database, "/")
	names, policies := []string{name}, []string{policy}
	if name == plan.Unnamed {
		names = append(names, "")
	}
	if policy == "" {
		policies = append(policies, series.DefaultPolicy)
	}
	all := plan.Match(series.DatabaseLabel, "=~", regexp.QuoteMeta(name)+"/(?s:.*)") // only a write of bare labels stores these
	for _, name := range names {
		for _, policy := range policies {
			all = append(all, inDatabase(client.Measurement{Database: name, Policy: policy})...)
		}
	}
	return all
}

// choose fixes the snapshot, and returns the statement's database. If that is the one named, no other is looked at.
func (s *Snapshot) choose(ctx context.Context) (name string, _ []client.Measurement, _ error) {
	name, s.token = databaseName(s.Database, ""), ""
	found, err := s.measurements(ctx, anySpelling(name))
	if len(found[name]) > 0 {
		s.Found.Store(true)
	}
	if err != nil || s.Found.Load() {
		return name, found[name], err
	}
	found, err = s.measurements(ctx, nil)
	known := slices.Sorted(maps.Keys(found))
	if tooWide := err; errors.Is(tooWide, client.OverBudget) {
		if known, err = s.listDatabases(ctx); err == nil && len(known) < 2 {
			err = tooWide
		}
	}
	switch s.databases = known; {
	case err != nil || len(known) == 0:
		return name, nil, err
	case len(known) == 1:
		return known[0], found[known[0]], nil
	}
	const shown = 20
	return "", nil, value.Errorf(value.InvalidCatalogName, "database %q does not exist: name one such as %s",
		s.Database, strings.Join(known[:min(len(known), shown)], ", "))
}

// measurements returns those of some series, or of all, by database.
func (s *Snapshot) measurements(ctx context.Context, of plan.Filter) (map[string][]client.Measurement, error) {
	schema, err := s.Client.Schema(ctx, client.Filter{Selectors: of.Selectors(), Snapshot: s.token})
	if err != nil {
		return nil, err
	}
	s.token = schema.Snapshot
	byDatabase := map[string][]client.Measurement{}
	for _, m := range schema.Measurements {
		name := databaseName(m.Database, m.Policy)
		byDatabase[name] = append(byDatabase[name], m)
	}
	return byDatabase, nil
}

// Databases returns the names of all that the token can read.
func (s *Snapshot) Databases(ctx context.Context) ([]string, error) {
	err := s.Take(ctx)
	if err == nil && s.databases == nil {
		s.databases, err = s.listDatabases(ctx)
	}
	return s.databases, err
}

// listDatabases asks only for the values of two labels, however many fields there are.
func (s *Snapshot) listDatabases(ctx context.Context) (all []string, _ error) {
	policies, err := s.labelValues(ctx, series.PolicyLabel, plan.Match(series.NameLabel, "!=", ""))
	if err != nil {
		return nil, err
	}
	for _, policy := range policies {
		names, err := s.labelValues(ctx, series.DatabaseLabel, plan.Match(series.PolicyLabel, "=", policy))
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			all = append(all, databaseName(name, policy))
		}
	}
	return sortedSet(all), nil
}

// labelValues includes the empty one, if some of the series lack the label.
func (s *Snapshot) labelValues(ctx context.Context, label string, of plan.Filter) (values []string, _ error) {
	const listedAtOnce = 100_000
	f := client.Filter{Selectors: of.And(plan.Match(label, "=", "")).Selectors(), Type: client.All, Snapshot: s.token, Limit: 1}
	without, err := s.Client.Series(ctx, f)
	if err != nil {
		return nil, err
	}
	if len(without.Series) > 0 {
		values = append(values, "")
	}
	for f.Selectors, f.Limit = of.Selectors(), listedAtOnce; ; f.After = values[len(values)-1] {
		found, err := s.Client.LabelValues(ctx, label, f)
		if err != nil {
			return nil, err
		}
		if values = append(values, found.Names...); !found.Truncated || len(found.Names) == 0 {
			return values, nil
		}
	}
}
