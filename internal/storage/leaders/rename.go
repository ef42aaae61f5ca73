package leaders

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/registry"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/state"
)

// A step of a rename leaves out the points that are due to expire by some clock. They count as expired under both names: before
// the step copies any point their spans are lost, and before it erases any the last of them is the new name's spared value.

// readStep is readSnapshot for a step that has the baton.
func (c *Client) readStep(ctx context.Context, baton uint64) (cluster.Cut, *cluster.Topology, error) {
	cut, t, err := c.readSnapshot(ctx)
	if err == nil && t.Has(cluster.Version7) && t.HeldBaton().Number != baton {
		err = ErrBatonLost
	}
	return cut, t, err
}

// LostOf returns the records of the series that a request picks, at a cut as for ReadLost.
func (c *Client) LostOf(ctx context.Context, cut cluster.Cut, pick SparedRequest) ([]retention.Lost, error) {
	all, err := c.ReadLost(ctx, cut, LostRequest{Selectors: pick.Selectors, Devices: pick.Devices, First: pick.First, Last: pick.Last, Clock: pick.Clock})
	return slices.DeleteFunc(all, retention.Lost.Unnamed), err
}

// SendLost comes before a step copies any point. If some that it would leave out wait for their statistics, it changes nothing,
// and returns their series. It may be repeated.
func (c *Client) SendLost(ctx context.Context, baton uint64, pick SparedRequest, renaming series.Renaming) (waiting []series.Series, _ error) {
	cut, t, err := c.readStep(ctx, baton)
	if err != nil || !t.Has(cluster.Version8) {
		return nil, err
	}
	all, err := c.LostOf(ctx, cut, pick)
	if err != nil {
		return nil, err
	}
	all = slices.DeleteFunc(all, func(l retention.Lost) bool { return keepsName(l.Series, renaming) })
	due, err := c.onlyDue(ctx, cut, pick, all)
	if err == nil {
		waiting, err = c.FindWaiting(ctx, due, pick.Clock)
	}
	if err != nil || len(waiting) > 0 {
		return waiting, err
	}
	entry := state.Bestow{Lost: due}
	for _, lost := range all {
		to, err := rename(lost.Series, renaming)
		if err != nil {
			return nil, err
		}
		entry.Lost = append(entry.Lost, retention.Lost{Series: to, Spans: lost.Spans, Sent: lost.Sent}) // no value ends until the new one is there
	}
	lineage, err := c.ReadLineage(ctx)
	if err != nil {
		return nil, err
	}
	ofSources, err := c.lostOfSources(ctx, cut, pick, renaming, lineage)
	if err != nil {
		return nil, err
	}
	imported, err := c.sentByRenaming(ctx, cut, pick, renaming, lineage)
	if entry.Lost = slices.Concat(entry.Lost, ofSources, imported); err != nil {
		return nil, err
	}
	if err := c.Bestow(ctx, entry, nil); err != nil || c.LeaveBehind == nil {
		return nil, err
	}
	return nil, c.LeaveBehind(ctx, pick, renaming)
}

// onlyDue returns those parts of a request's records that have yet to expire.
func (c *Client) onlyDue(ctx context.Context, cut cluster.Cut, pick SparedRequest, all []retention.Lost) (due []retention.Lost, _ error) {
	if pick.Clock == 0 || len(all) == 0 {
		return nil, nil
	}
	pick.Clock = 0
	expired, err := c.LostOf(ctx, cut, pick)
	known := map[series.Series]retention.Spans{}
	for _, lost := range expired {
		known[lost.Series] = lost.Spans
	}
	for _, lost := range all {
		if spans := lost.Spans.Less(known[lost.Series]); len(spans) > 0 {
			due = append(due, retention.Lost{Series: lost.Series, Spans: spans})
		}
	}
	return due, err
}

// sentByRenaming is for the series that get the name of a result, and whose sources do not come along. No rule has worked out their
// points from those of the new name's source.
func (c *Client) sentByRenaming(ctx context.Context, cut cluster.Cut, pick SparedRequest, renaming series.Renaming, lineage *rule.Lineage) (all []retention.Lost, _ error) {
	if lineage.Empty() {
		return nil, nil
	}
	selectors, err := selector.ParseAll(pick.Selectors)
	if err != nil {
		return nil, cluster.Errorf(cluster.BadRequest, "series: %v", err)
	}
	records, err := c.ReadLost(ctx, cut, LostRequest{Selectors: pick.Selectors, Devices: pick.Devices, First: pick.First, Last: pick.Last, AllSent: true})
	for _, old := range records {
		to, err := renaming.Apply(old.Series)
		if err != nil || len(old.Sent) == 0 || to == old.Series {
			continue
		}
		if sources := lineage.Sources(to); len(sources) > 0 && !slices.Equal(sources, renamed(lineage.Sources(old.Series), selectors, renaming)) {
			all = append(all, retention.Lost{Series: to, Sent: old.Sent})
		}
	}
	return all, err
}

// renamed returns the new names of some series, or nil unless the selectors pick all.
func renamed(names []series.Series, selectors []selector.Selector, renaming series.Renaming) (all []series.Series) {
	for _, name := range names {
		to, err := renaming.Apply(series.Series{Name: cmp.Or(name.Name, "any"), Device: name.Device})
		if err != nil || !slices.ContainsFunc(selectors, func(sel selector.Selector) bool { return sel.Matches(name) }) {
			return nil
		}
		if name.Name == "" { // it stands for all fields
			to.Name = ""
		}
		all = append(all, to)
	}
	slices.SortFunc(all, series.Compare)
	return all
}

// lostOfSources is for the results of rules that a step renames. They stay final if the sources of their new names have lost what
// those of the old have.
func (c *Client) lostOfSources(ctx context.Context, cut cluster.Cut, pick SparedRequest, renaming series.Renaming, lineage *rule.Lineage) (all []retention.Lost, _ error) {
	selectors, err := selector.ParseAll(pick.Selectors)
	if err != nil {
		return nil, cluster.Errorf(cluster.BadRequest, "series: %v", err)
	}
	read, resultsOn := LostRequest{First: math.MinInt64, Last: math.MaxInt64}, map[series.Device][]series.Device{}
	for _, device := range pick.Devices {
		for _, source := range lineage.SourceDevices(device) {
			read.Devices, resultsOn[source] = append(read.Devices, source), append(resultsOn[source], device)
		}
	}
	if slices.Sort(read.Devices); len(read.Devices) == 0 {
		return nil, nil
	}
	records, err := c.ReadLost(ctx, cut, read)
	for _, lost := range records {
		for _, device := range resultsOn[lost.Series.Device] {
			results := slices.DeleteFunc(lineage.Results(lost.Series, device), func(result series.Series) bool {
				return !slices.ContainsFunc(selectors, func(sel selector.Selector) bool { return sel.Matches(result) })
			})
			for _, to := range newSources(lineage, lost.Series, results, renaming) {
				all = append(all, retention.Lost{Series: to, Spans: lost.Spans})
			}
		}
	}
	return all, err
}

// newSources returns the series that take the place of a source once some of its results are renamed.
func newSources(lineage *rule.Lineage, old series.Series, results []series.Series, renaming series.Renaming) (all []series.Series) {
	for _, result := range results {
		renamed, err := renaming.Apply(result)
		if err != nil { // so it does not exist, or the rename is refused
			continue
		}
		for _, to := range lineage.Sources(renamed) {
			if to.Name == "" {
				to.Name = series.Field(old.Name)
			}
			if to.Name += strings.TrimPrefix(old.Name, series.Field(old.Name)); to != old && !slices.Contains(all, to) {
				all = append(all, to)
			}
		}
	}
	return all
}

// ReadLineage returns that of the cluster's rules.
func (c *Client) ReadLineage(ctx context.Context) (*rule.Lineage, error) {
	lineage := new(rule.Lineage)
	if !c.Control.Topology().HasRules {
		return lineage, nil
	}
	table, err := c.ReadTable(ctx, registry.Rules)
	if err == nil {
		lineage.Add(table.Items())
	}
	return lineage, err
}

// MoveSpared gives the values that a request picks to the series that a renaming names, as part of a step that has the baton.
// It returns how many they were. After an error each is under at least one name, and it may be repeated.
func (c *Client) MoveSpared(ctx context.Context, baton uint64, pick SparedRequest, renaming series.Renaming) (int, error) {
	cut, t, err := c.readStep(ctx, baton)
	if err != nil || !t.Has(cluster.Version7) {
		return 0, err
	}
	values, err := c.readSpared(ctx, cut, t, pick)
	if err != nil {
		return 0, err
	}
	copies, clearing := state.Bestow{}, state.Bestow{Mirror: true, Clock: pick.Clock}
	if pick.First > math.MinInt64 || pick.Last < math.MaxInt64 {
		clearing.Within = &retention.Span{First: pick.First, Last: pick.Last}
	}
	moved := 0 // without stale markers
	hasValue := map[series.Series]bool{}
	for _, v := range values {
		hasValue[v.Series] = true
		to, err := rename(v.Series, renaming)
		if err != nil {
			return 0, err
		}
		if to != v.Series {
			copies.Values = append(copies.Values, retention.Spared{Series: to, Value: v.Value})
			clearing.Values = append(clearing.Values, retention.Spared{Series: v.Series})
			if !series.IsStale(to.Name) {
				moved++
			}
		}
	}
	records, err := c.LostOf(ctx, cut, pick)
	if err != nil {
		return 0, err
	}
	// Once all points have moved, those that were lost and left no value follow. An alert may rest on them.
	rest := state.Bestow{Mirror: true, Within: &retention.Span{First: pick.First, Last: pick.Last}}
	for _, lost := range slices.DeleteFunc(records, func(l retention.Lost) bool { return keepsName(l.Series, renaming) }) {
		if len(pick.Devices) == 0 && len(lost.Undeleted) > 0 && !hasValue[lost.Series] {
			rest.Values = append(rest.Values, retention.Spared{Series: lost.Series})
		}
		if lost.Series, err = rename(lost.Series, renaming); err != nil {
			return 0, err
		}
		copies.Lost = append(copies.Lost, lost)
	}
	lineage, err := c.ReadLineage(ctx)
	if err != nil {
		return 0, err
	}
	sent, err := c.sentByRenaming(ctx, cut, pick, renaming, lineage) // again, so that rules compare the copies
	if err != nil {
		return 0, err
	}
	copies.Lost = append(copies.Lost, sent...)
	if err := c.Bestow(ctx, copies, cut); err != nil {
		return 0, err
	}
	if err := c.Bestow(ctx, clearing, cut); err != nil {
		return 0, err
	}
	return moved, c.Bestow(ctx, rest, cut)
}

func keepsName(from series.Series, renaming series.Renaming) bool {
	to, err := renaming.Apply(from)
	return err == nil && to == from
}

func rename(from series.Series, renaming series.Renaming) (series.Series, error) {
	to, err := renaming.Apply(from)
	if err != nil {
		return to, cluster.Errorf(cluster.BadRequest, "%.300v cannot be renamed: %v", from, err)
	}
	return to, nil
}
