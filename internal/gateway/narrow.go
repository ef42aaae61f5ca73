package gateway

import (
	"context"
	"maps"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
)

// narrow returns selectors for what those of a request mean to its caller. Each round that sends selectors to the home groups
// begins with it, and byHome asks no group about an unreadable series. So to the rest of a query, the others do not exist.
func (q *query) narrow(ctx context.Context, selectors []string) ([]string, error) {
	selectors, err := q.hideNamesakes(ctx, selectors)
	if err != nil {
		return nil, err
	}
	return q.narrowToScope(selectors)
}

func (q *query) narrowToScope(selectors []string) ([]string, error) {
	if q.readable == nil {
		return selectors, nil
	}
	alerts, _ := q.alerts()
	narrowed, err := q.readable.NarrowReads(selectors, alerts)
	if err != nil {
		return nil, cluster.Errorf(cluster.BadRequest, "series, with the token's scope: %v", err)
	}
	return narrowed, nil
}

func (q *query) alerts() (all []selector.Alert, complete bool) {
	if q.gw.cfg.Alerts == nil {
		return nil, true
	}
	return q.gw.cfg.Alerts()
}

// mostProbes is how many of a request's selectors are asked about. For more, it is cheaper to ask about the alerts' names.
const mostProbes = 16

// hideNamesakes leaves out the episodes that bear a field's name, unless a selector names their measurement. That takes a
// round or two, which the names of the alerts spare nearly all queries.
func (q *query) hideNamesakes(ctx context.Context, selectors []string) ([]string, error) {
	alerts, complete := q.alerts()
	if complete && len(alerts) == 0 || q.withNamesakes {
		return selectors, nil
	}
	var (
		doubtful []int
		probes   []string
	)
	for i, text := range selectors {
		sel, _ := selector.Parse(text) // begin has checked it
		if !sel.MayPickEpisodes() || sel.NamesEpisodes() && !slices.Contains(q.scope.Unspelled, text) {
			continue
		}
		if !complete || slices.ContainsFunc(alerts, func(a selector.Alert) bool { return sel.Allows(series.NameLabel, a.Name) }) {
			doubtful, probes = append(doubtful, i), append(probes, text)
		}
	}
	if len(doubtful) == 0 {
		return selectors, nil
	}
	var known []string // nil if any name may be an alert's
	for i := 0; i < len(alerts) && complete; i++ {
		known = append(known, alerts[i].Name)
	}
	if complete && len(probes) > mostProbes {
		probes = selector.Named("{}", known)
	}
	hidden, err := q.findNamesakes(ctx, probes, known)
	if err != nil || len(hidden) == 0 {
		return selectors, err
	}
	selectors = slices.Clone(selectors)
	for _, i := range doubtful {
		sel, _ := selector.Parse(selectors[i])
		if names := sel.ListedNames(); names == nil || slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(hidden, name) }) {
			selectors = append(selectors, selector.EpisodesBut(selectors[i], hidden))
		}
		selectors[i] = selector.WithoutEpisodes(selectors[i])
	}
	return selectors, nil
}

// findNamesakes returns the names of those episodes of some selectors that a field has too, on any readable device.
// If the alerts are known, only their names count.
func (q *query) findNamesakes(ctx context.Context, selectors, known []string) ([]string, error) {
	var episodes, others []string
	for _, text := range selectors {
		episodes, others = append(episodes, selector.OnlyEpisodes(text)), append(others, selector.WithoutEpisodes(text))
	}
	left, err := q.listNames(ctx, episodes)
	left = slices.DeleteFunc(left, func(name string) bool { return known != nil && !slices.Contains(known, name) })
	namesakes := map[string]bool{}
	// The request's own series come first. They mostly settle it, with no group that the request does not need.
	for _, among := range [][]string{others, {selector.WithoutEpisodes("{}")}} {
		if err != nil || len(left) == 0 {
			break
		}
		var probes, found []string
		for _, text := range among {
			probes = append(probes, selector.Named(text, left)...)
		}
		found, err = q.listNames(ctx, probes)
		for _, name := range found {
			namesakes[name] = true
		}
		left = slices.DeleteFunc(left, func(name string) bool { return namesakes[name] })
	}
	return slices.Sorted(maps.Keys(namesakes)), err
}

// listNames returns those of the series that some selectors pick, whatever the times of their points.
func (q *query) listNames(ctx context.Context, selectors []string) (names []string, _ error) {
	aside := *q
	aside.withNamesakes, aside.homes = true, nil
	found, err := aside.listBetween(ctx, selectors, math.MinInt64, math.MaxInt64-1, series.NumbersAndText, chart.Reduction{Others: chart.DropOthers}, math.MaxInt32)
	q.used, q.diskUsed = aside.used, aside.diskUsed
	for _, s := range found {
		names = append(names, series.Field(s.Name))
	}
	return slices.Compact(names), err
}
