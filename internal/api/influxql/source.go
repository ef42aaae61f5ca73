package influxql

import (
	"cmp"
	"slices"

	ql "github.com/influxdata/influxql"

	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/query/plan"
)

// sourceFilter selects the series of ON and FROM.
func (s *session) sourceFilter(c clauses) (plan.Filter, error) {
	if c.subquery != nil {
		return plan.Everything, nil
	}
	database := cmp.Or(c.database, s.database)
	if len(c.from) == 0 {
		return databaseFilter(database, c.policy)
	}
	var all plan.Filter
	for _, source := range c.from {
		m, ok := source.(*ql.Measurement)
		if !ok {
			return nil, refuse("a subquery is supported only in a SELECT that is no subquery itself")
		}
		within, err := databaseFilter(cmp.Or(m.Database, database), cmp.Or(policyOf(m), c.policy))
		if err != nil {
			return nil, err
		}
		one := named(series.MeasurementLabel, m.Name)
		if m.Regex != nil {
			one = plan.Match(series.MeasurementLabel, "=~", unanchored(m.Regex.Val)).And(plan.Match(series.MeasurementLabel, "!=", ""))
			if m.Regex.Val.MatchString(plan.Unnamed) {
				one = append(one, plan.Match(series.MeasurementLabel, "=", "")...)
			}
		}
		all = append(all, within.And(one)...)
	}
	return all, nil
}

// databasesOf selects all series of the databases that a SELECT reads, as SHOW TAG KEYS does.
func (s *session) databasesOf(from ql.Sources) (all plan.Filter, _ error) {
	for _, source := range from {
		if m, ok := source.(*ql.Measurement); ok {
			within, err := databaseFilter(cmp.Or(m.Database, s.database), policyChoice{all: true})
			if err != nil {
				return nil, err
			}
			all = append(all, within...)
		}
	}
	return all, nil
}

func onlyUnnamed(from ql.Sources) bool {
	return len(from) > 0 && !slices.ContainsFunc(from, func(source ql.Source) bool {
		m, ok := source.(*ql.Measurement)
		return !ok || m.Name != plan.Unnamed
	})
}

// policyChoice is a retention policy by name, or else says which are meant where none is named.
type policyChoice struct {
	name string
	all  bool // as in SHOW; a SELECT reads the default one
}

func policyOf(m *ql.Measurement) policyChoice { return policyChoice{name: m.RetentionPolicy} }

// inPolicy matches a series.Database's policy. A series may also name the default one, by a tag or a label of its own.
func inPolicy(name string) plan.Filter {
	if name == "" {
		return plan.Match(series.PolicyLabel, "=~", "|"+series.DefaultPolicy)
	}
	return plan.Match(series.PolicyLabel, "=", name)
}

// databaseFilter takes a database by the names that a write does.
func databaseFilter(name string, policy policyChoice) (plan.Filter, error) {
	d, err := series.ParseDatabase(name, policy.name)
	if err != nil {
		return nil, refuse("database %.64q: %v", name, err)
	}
	within, hasSlash := named(series.DatabaseLabel, d.Name), d.Name != name
	if hasSlash || !policy.all {
		within = within.And(inPolicy(d.Policy))
	}
	if hasSlash { // series stored before there were policies have it in their label
		within = append(within, named(series.DatabaseLabel, name)...)
	}
	return within, nil
}
