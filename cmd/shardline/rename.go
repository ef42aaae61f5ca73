package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/model/chart"
	versions "github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/tools/rename"
	"github.com/shardline/shardline/internal/tools/render"
)

type renameCommand struct {
	Selectors []string          `arg:"" name:"selector" help:"Which series."`
	Name      *string           `env:"-" placeholder:"NAME" help:"Their new name."`
	Label     map[string]string `env:"-" mapsep:"none" placeholder:"NAME=VALUE" help:"A label to add or change. Repeatable."`
	DropLabel []string          `env:"-" sep:"none" placeholder:"NAME" help:"A label to remove. Repeatable."`
	rangeFlags
	Merge bool `env:"-" help:"Go on although a new series already has other points among those that it gets."`
	Yes   bool `env:"-" help:"Move the points. Without this they are only counted."`
}

func (*renameCommand) Help() string {
	return `Points are copied to the new series and then erased from the old, some at a time. Nothing is lost if it is interrupted,
or if points are written meanwhile. Run it again to go on.

Examples:

  shardline admin rename 'brg_temp{site="north"}' --name bearing_temp --yes
  shardline admin rename '{turbine="T7"}' --label site=south --start 2026-03-01 --yes`
}

// change refuses a blank, which may be an unset variable.
func (c *renameCommand) change() (*rename.Change, error) {
	change := &rename.Change{Selectors: c.Selectors, Labels: map[string]string{}, Merge: c.Merge}
	if c.Name != nil {
		change.Name = *c.Name
	}
	if change.Name == "" && (c.Name != nil || len(c.Label)+len(c.DropLabel) == 0) {
		return nil, errors.New("give a --name that is not blank, a --label or a --drop-label")
	}
	for _, text := range c.Selectors {
		if sel, err := selector.Parse(text); err == nil && !slices.ContainsFunc(sel, func(m selector.Matcher) bool { return !slices.Equal(m.OneOf, []string{""}) }) {
			return nil, fmt.Errorf(`%q has no name and no value. To rename all series, use {__name__=~".+"}`, text)
		}
	}
	for _, name := range c.DropLabel {
		change.Labels[name] = ""
	}
	for name, value := range c.Label {
		if change.Labels[name] = value; value == "" || slices.Contains(c.DropLabel, name) {
			return nil, fmt.Errorf("give %q either a value with --label, or none with --drop-label", name)
		}
	}
	times, err := chart.ParseRange(c.Start.bound(), c.End.bound(), time.Now()) // once, so that now holds still
	if err != nil {
		return nil, fmt.Errorf("--%w", err)
	}
	change.Start, change.End = client.Nanos(times.Start), client.Nanos(times.End)
	return change, nil
}

func (c *renameCommand) Run(ctx context.Context, parent *adminCommand) error {
	change, err := c.change()
	if err != nil {
		return err
	}
	cluster, err := (&connectFlags{URL: parent.URL, Token: parent.Token, CACert: parent.CACert}).dialChecked(ctx)
	if err != nil {
		return explain(err)
	}
	defer cluster.Close()
	if _, err := cluster.Replace(ctx, &client.Replacement{DryRun: true}); err != nil { // or the first points would be copied, and not erased
		return explain(err)
	}
	node, err := parent.connect(ctx)
	if err != nil {
		return err
	}
	if change.Retention, err = node.Retention(ctx, nil); err != nil {
		return err
	}
	version, err := node.Version(ctx, nil)
	if err != nil {
		return err
	}
	change.Markers = version.InUse >= int(versions.Version7)
	moves, err := change.Plan(ctx, cluster)
	switch {
	case err != nil:
		return fmt.Errorf("%w (nothing was changed)", explain(err))
	case len(moves) == 0 && !c.Yes:
		fmt.Println("No points are left to move")
		return nil
	case !c.Yes:
		fmt.Println("This would move", describeMoves(moves))
		moves = ofPoints(moves)
		for _, m := range moves[:min(len(moves), 3)] {
			fmt.Println("  " + render.Plain(fmt.Sprint(m.From, " to ", m.To)))
		}
		return errNotConfirmed
	}
	return moveAll(ctx, cluster, change, moves)
}

func moveAll(ctx context.Context, cluster *client.Client, change *rename.Change, moves []*rename.Move) error {
	whole, told := describeMoves(moves), time.Now()
	job := &rename.Job{Cluster: cluster, Change: change, Progress: func(points int64) {
		if time.Since(told) >= 2*time.Second {
			told = time.Now()
			fmt.Fprintf(os.Stderr, "Moving %s: %s so far\n", whole, quantity(points, "point"))
		}
	}}
	if err := job.Run(ctx, moves); err != nil {
		return fmt.Errorf("%w\nNothing is lost, but some points may be under both names. Run the same command again to go on", explain(err))
	}
	switch {
	case len(moves) > 0:
		fmt.Println("Moved", describeLoss(int64(len(ofPoints(moves))), job.Moved))
	case job.Spared > 0:
		fmt.Println("Moved", quantity(int64(job.Spared), "value"), "that retention had spared")
	default:
		fmt.Println("No points are left to move")
	}
	change.Merge = true
	left, err := change.Plan(ctx, cluster)
	if len(left) > 0 {
		return fmt.Errorf("%s came under the old names meanwhile: have their senders use the new ones, and run this again", describeMoves(left))
	}
	return explain(err)
}

// ofPoints leaves out the moves of stale markers.
func ofPoints(moves []*rename.Move) []*rename.Move {
	return slices.DeleteFunc(slices.Clone(moves), (*rename.Move).IsOfMarkers)
}

func describeMoves(moves []*rename.Move) string {
	moves = ofPoints(moves)
	var points int64
	for _, m := range moves {
		points += m.Points
	}
	return describeLoss(int64(len(moves)), points)
}
