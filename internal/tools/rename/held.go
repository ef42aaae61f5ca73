package rename

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/tools/importer/ask"
)

// A value holds under the new name as it did under the old, or the rename is refused before it changes anything. Besides the
// points, that depends on the field's stored hold, and on the values that retention spares while their device has points.

// anySeries is a selector that leaves none out.
const anySeries = `{__name__=~".+"}`

func (c *Change) field(name string) admin.Field {
	return cmp.Or(c.Fields[name], admin.Field{Name: name})
}

// inherit gives the new name the hold and unit of an old one, if it has neither, and no series but those that the moves go to.
// It returns what the cluster must then be told, or nil.
func (c *Change) inherit(ctx context.Context, in *client.Client, moves []*Move) (*admin.Field, error) {
	at := slices.IndexFunc(moves, func(m *Move) bool { return c.Fields[m.From.Name] != admin.Field{} })
	if c.Name == "" || at < 0 || c.Fields[c.Name] != (admin.Field{}) {
		return nil, nil
	}
	targets := map[series.Series]bool{}
	for _, m := range moves {
		targets[fieldOf(m.To)] = true
	}
	named, hasOthers := []string{"{__name__=" + series.Quote(c.Name) + "}"}, false
	err := eachExtent(ctx, in, client.Scope{Selectors: named, Type: client.All}, func(m *Move) error {
		hasOthers = hasOthers || !targets[fieldOf(m.From)]
		return nil
	})
	if err != nil {
		return nil, err
	}
	spared, err := in.ListSpared(ctx, client.SparedMove{Selectors: named})
	if err != nil || hasOthers || slices.ContainsFunc(spared, func(v client.Spared) bool { return !targets[fieldOf(v.Series)] }) {
		return nil, err
	}
	field := c.Fields[moves[at].From.Name]
	field.Name = c.Name
	c.Fields[c.Name] = field
	return &field, nil
}

func (c *Change) holdsForever(name string) bool {
	return c.field(name).Hold == chart.FormatHold(cluster.HoldForever)
}

// checkFields refuses a new name that has another hold, or that lacks the old one's unit.
func (c *Change) checkFields(moves []*Move) error {
	for _, m := range moves {
		old, next := c.field(m.From.Name), c.field(m.To.Name)
		var differ []string
		command := []string{"shardline", "field", "set", next.Name}
		if old.Hold != next.Hold {
			differ = append(differ, fmt.Sprintf("holds (%q and %q)", old.Hold, next.Hold))
			command = append(command, "--hold="+old.Hold)
		}
		if old.Unit != next.Unit && old.Unit != "" {
			differ = append(differ, fmt.Sprintf("units (%q and %q)", old.Unit, next.Unit))
			command = append(command, "--unit="+old.Unit)
		}
		if len(differ) == 0 {
			continue
		}
		if old.Hold == "" && next.Hold != "" { // no command sets a blank
			command = []string{"shardline", "field", "set", old.Name, "--hold=" + next.Hold}
		}
		return fmt.Errorf("%q and %q have different stored %s. Make them the same first, as with: %s",
			old.Name, next.Name, strings.Join(differ, " and "), ask.ShellLine(command))
	}
	return nil
}

func (c *Change) sparedMove(devices []map[string]string, dueBy int64) client.SparedMove {
	return client.SparedMove{Selectors: c.Selectors, Devices: devices, Start: c.Start, End: c.End, Name: c.Name, Labels: c.Labels, DueBy: dueBy}
}

// listSpared returns a Move with no points for each spared value.
func (c *Change) listSpared(ctx context.Context, in *client.Client) (moves []*Move, _ error) {
	if !c.Markers {
		return nil, nil
	}
	values, err := in.ListSpared(ctx, c.sparedMove(nil, 0))
	if err != nil {
		return nil, err
	}
	for _, v := range values {
		moves, err = c.appendMove(moves, moveOfSpared(v))
		if err != nil {
			return nil, err
		}
	}
	return moves, nil
}

// checkSpared refuses to leave a spared value on a device with no points, which would lose it.
func (c *Change) checkSpared(ctx context.Context, in *client.Client, moves, spared []*Move) error {
	if !c.Markers {
		return nil
	}
	gains, losses := map[series.Device]int64{}, map[series.Device]int64{}
	for _, m := range OfPoints(moves) {
		if from, to := keyOf(m.From).Device, keyOf(m.To).Device; from != to {
			losses[from] += m.Points
			gains[to] += m.Points
		}
	}
	staying, err := stayingSpared(ctx, in, slices.Sorted(maps.Keys(losses)), spared)
	if err != nil {
		return err
	}
	lives := map[series.Device]bool{}
	for _, m := range OfPoints(slices.Concat(spared, staying)) {
		device := keyOf(m.To).Device
		isUnaffected := device == keyOf(m.From).Device && losses[device] == 0
		if isUnaffected || lives[device] || gains[device] > 0 || c.holdsForever(m.To.Name) {
			continue
		}
		points, err := countPoints(ctx, in, m.To)
		if err != nil {
			return err
		}
		if points <= losses[device] {
			return fmt.Errorf("the value of %s has outlasted its point, and would be lost, as the device of %s would have no points: "+
				"rename the whole device at once, or first run: %s",
				m.From, m.To, ask.ShellLine([]string{"shardline", "field", "set", m.To.Name, "--hold=forever"}))
		}
		lives[device] = true
	}
	return nil
}

// stayingSpared returns the spared values of some devices that do not move, each as a Move to its own series.
func stayingSpared(ctx context.Context, in *client.Client, devices []series.Device, moving []*Move) (staying []*Move, _ error) {
	moves := map[series.Series]bool{}
	for _, m := range moving {
		moves[keyOf(m.From)] = true
	}
	values, err := sparedOn(ctx, in, devices)
	for _, v := range values {
		if !moves[keyOf(v.Series)] {
			staying = append(staying, &Move{From: v.Series, To: v.Series})
		}
	}
	return staying, err
}

// countPoints counts those of all fields of a series' device.
func countPoints(ctx context.Context, in *client.Client, of client.Series) (points int64, _ error) {
	device, terms := keyOf(of).Device, []string{strings.Trim(anySeries, "{}")}
	for label, value := range series.Labels(device) {
		terms = append(terms, series.QuoteLabel(label)+"="+series.Quote(value))
	}
	scope := client.Scope{Selectors: []string{"{" + strings.Join(terms, ",") + "}"}, Type: client.All}
	err := eachExtent(ctx, in, scope, func(m *Move) error {
		if keyOf(m.From).Device == device { // and not one with further labels
			points += m.Points
		}
		return nil
	})
	return points, err
}
