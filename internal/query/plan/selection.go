package plan

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// Selection is the points that a statement is about.
type Selection struct {
	Labels     Filter
	Start, End int64
	Sources    Filter // labels, without WHERE
	Where      Condition
	Over       *Subquery // nil for the store
	Unnamed    bool      // FROM names only that measurement
	Spared     bool      // a listing counts the values that retention has spared as points
}

// scope returns nil if the selection can hold no points.
func (s *Session) scope(sel Selection) (*chart.Scope, error) {
	if len(sel.Labels) > maxAlternatives {
		return nil, refuse("FROM and WHERE expand to over %d alternatives: use a regular expression in place of OR", maxAlternatives)
	}
	if len(sel.Labels) == 0 || sel.Start >= sel.End {
		return nil, nil
	}
	scope := &chart.Scope{Start: sel.Start, End: sel.End, Timeout: chart.DefaultTimeout, Client: s.client, Namesakes: true}
	var budget selector.Budget
	for _, text := range sel.Labels.Selectors() {
		if err := budget.AddSelectors(text); err != nil {
			return nil, refuse("FROM and WHERE: %v", err)
		}
		scope.Selectors = append(scope.Selectors, text)
	}
	return scope, nil
}

// MaxListed bounds the rows that a SHOW statement finds, before its OFFSET and LIMIT.
var MaxListed = 100_000

// List returns the reductions of all the selected series, or an error if they are too many.
func (s *Session) List(ctx context.Context, sel Selection, reduce chart.Reduction) ([]series.Series, error) {
	scope, err := s.scope(sel)
	if scope == nil {
		return nil, err
	}
	if sel.Over != nil {
		return sel.Over.list(ctx, scope, reduce)
	}
	scope.Reduce, scope.Kinds, scope.Spared = reduce, series.NumbersAndText, sel.Spared
	found, err := s.store.names(ctx, scope, MaxListed+1)
	if len(found) > MaxListed {
		return nil, refuse("over %d rows match: narrow the statement with FROM or WHERE", MaxListed)
	}
	return found, err
}

// OnlyLabels reduces series to some labels.
func OnlyLabels(labels ...string) chart.Reduction {
	return chart.Reduction{DropName: true, Keep: labels, Others: chart.DropOthers}
}

// Page applies OFFSET and LIMIT, where a limit of 0 is none.
func Page[T any](items []T, offset, limit int) []T {
	items = items[min(offset, len(items)):]
	if limit > 0 {
		items = items[:min(limit, len(items))]
	}
	return items
}

// groupLabels returns the labels that make the groups of some tags. The measurement unnamed has two spellings, which merge if it stands alone.
func (sel Selection) groupLabels(keys []string) []string {
	if sel.Unnamed {
		return slices.Clone(keys)
	}
	return append([]string{series.MeasurementLabel}, keys...)
}

// refuseTwoUnnamed fails if a field has been folded apart for the two spellings, since their results cannot be merged.
func refuseTwoUnnamed(rows []fold.Row) error {
	spelling := map[string]string{}
	for _, row := range rows {
		if label := series.Value(row.Series.Device, series.MeasurementLabel); label == "" || label == Unnamed {
			if other, seen := spelling[row.Series.Name]; seen && other != label {
				return refuse("%q is both written to the measurement %s and stored without one: name %[2]s alone in FROM", row.Series.Name, Unnamed)
			}
			spelling[row.Series.Name] = label
		}
	}
	return nil
}
