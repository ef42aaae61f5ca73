package api

import (
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
)

// narrow leaves those series of a scope that a valid selector matches. That is how a client asks for one page of an answer.
func narrow(scope *chart.Scope, within string) error {
	set, err := selector.NewSet([]string{within})
	if sel, _ := selector.Parse(within); err == nil && sel.NamesEpisodes() {
		scope.Unspelled, err = unspelled(scope.Selectors, set)
	}
	if err == nil {
		scope.Selectors, err = set.Narrow(scope.Selectors)
	}
	if err == nil && len(scope.Derived) > 0 {
		err = narrowDerived(scope, within)
	}
	if err != nil {
		return cluster.Errorf(cluster.OverBudget, "within: joined with each selector, it is refused: %v", err)
	}
	if scope.Exact = slices.DeleteFunc(scope.Exact, func(s series.Series) bool { return !set.Has(s) }); scope.Empty() {
		scope.Selectors = []string{`{__name__="_",__name__!="_"}`} // the answer is empty, and no error
	}
	return nil
}

// unspelled returns those selectors of a page that name the measurement of episodes only because the page does.
func unspelled(selectors []string, page *selector.Set) ([]string, error) {
	var named, others []string
	for _, text := range selectors {
		if sel, _ := selector.Parse(text); sel.NamesEpisodes() {
			named = append(named, text)
		} else {
			others = append(others, text)
		}
	}
	named, err := page.Narrow(named)
	if err == nil {
		others, err = page.Narrow(others)
	}
	return slices.DeleteFunc(others, func(text string) bool { return slices.Contains(named, text) }), err
}

// narrowDerived holds the selector against the formulas' results, and not against their inputs.
func narrowDerived(scope *chart.Scope, within string) error {
	sel, _ := selector.Parse(within)
	scope.Derived = slices.DeleteFunc(scope.Derived, func(d chart.Derived) bool {
		return slices.ContainsFunc(sel, func(m selector.Matcher) bool { return m.Label == series.NameLabel && !m.Matches(d.Name) })
	})
	labels, err := selector.Fields(within, nil)
	if err != nil || labels == "{}" {
		return err
	}
	set, err := selector.NewSet([]string{labels})
	if err != nil {
		return err
	}
	devices := make([]string, len(scope.Derived))
	for i := range devices {
		devices[i] = scope.Derived[i].Devices
	}
	devices, err = set.Narrow(devices)
	for i, narrowed := range devices {
		scope.Derived[i].Devices = narrowed
	}
	return err
}

// narrow prices and checks the selector, which may be empty, and then applies it.
func (l *selectorList) narrow(within string) error {
	if within == "" {
		return l.compile()
	}
	if err := l.price(within, "within"); err != nil {
		return err
	}
	if err := l.compile(); err != nil {
		return err
	}
	if l.bytes+len(within)*len(l.texts) > 2*maxSelectorBytes {
		return cluster.Errorf(cluster.OverBudget, "within: it is too long to be joined with %d selectors", len(l.texts)-1)
	}
	return narrow(l.scope, within)
}
