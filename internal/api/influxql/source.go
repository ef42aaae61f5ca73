package influxql

import (
	"cmp"
	"slices"

	ql "github.com/influxdata/influxql"

	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// sourceFilter selects the series of ON and FROM.
func (s *session) sourceFilter(c clauses) (filter, error) {
	if c.subquery != nil {
		return everything, nil
	}
	database := cmp.Or(c.database, s.database)
	if len(c.from) == 0 {
		return databaseFilter(database, c.policy)
	}
	var all filter
	for _, source := range c.from {
		m, ok := source.(*ql.Measurement)
		if !ok {
			return nil, refuse("a subquery is supported only in a SELECT that is no subquery itself")
		}
		within, err := databaseFilter(cmp.Or(m.Database, database), cmp.Or(policyOf(m), c.policy))
		if err != nil {
			return nil, err
		}
		one := named(measurementLabel, m.Name)
		if m.Regex != nil {
			one = matcher(measurementLabel, "=~", unanchored(m.Regex.Val)).and(matcher(measurementLabel, "!=", ""))
			if m.Regex.Val.MatchString(unnamed) {
				one = append(one, matcher(measurementLabel, "=", "")...)
			}
		}
		all = append(all, within.and(one)...)
	}
	return all, nil
}

func onlyUnnamed(from ql.Sources) bool {
	return len(from) > 0 && !slices.ContainsFunc(from, func(source ql.Source) bool {
		m, ok := source.(*ql.Measurement)
		return !ok || m.Name != unnamed
	})
}

// groupLabels returns the labels that make the groups of some tags. The measurement unnamed has two spellings, which merge if it stands alone.
func (sel selection) groupLabels(keys []string) []string {
	if sel.unnamed {
		return slices.Clone(keys)
	}
	return append([]string{measurementLabel}, keys...)
}

// refuseTwoUnnamed fails if a field has been folded apart for the two spellings, since their results cannot be merged.
func refuseTwoUnnamed(rows []fold.Row) error {
	spelling := map[string]string{}
	for _, row := range rows {
		if label := series.Value(row.Series.Device, measurementLabel); label == "" || label == unnamed {
			if other, seen := spelling[row.Series.Name]; seen && other != label {
				return refuse("%q is both written to the measurement %s and stored without one: name %[2]s alone in FROM", row.Series.Name, unnamed)
			}
			spelling[row.Series.Name] = label
		}
	}
	return nil
}

// policyChoice is a retention policy by name, or else says which are meant where none is named.
type policyChoice struct {
	name string
	all  bool // as in SHOW; a SELECT reads the default one
}

func policyOf(m *ql.Measurement) policyChoice { return policyChoice{name: m.RetentionPolicy} }

// databaseFilter takes a database by the names that a write does.
func databaseFilter(name string, policy policyChoice) (filter, error) {
	d, err := series.ParseDatabase(name, policy.name)
	if err != nil {
		return nil, refuse("database %.64q: %v", name, err)
	}
	within, hasSlash := named(databaseLabel, d.Name), d.Name != name
	if hasSlash || !policy.all {
		within = within.and(matcher(series.PolicyLabel, "=", d.Policy))
	}
	if hasSlash { // series stored before there were policies have it in their label
		within = append(within, named(databaseLabel, name)...)
	}
	return within, nil
}
