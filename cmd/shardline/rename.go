package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/chart"
	versions "github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/tools/importer/ask"
	"github.com/shardline/shardline/internal/tools/rename"
	"github.com/shardline/shardline/internal/tools/render"
)

type renameCommand struct {
	Selectors []string          `arg:"" name:"selector" help:"Which series."`
	Name      *string           `env:"-" placeholder:"NAME" help:"Their new name."`
	Label     map[string]string `env:"-" mapsep:"none" placeholder:"NAME=VALUE" help:"A label to add or change. Repeatable."`
	DropLabel []string          `env:"-" sep:"none" placeholder:"NAME" help:"A label to remove. Repeatable."`
	rangeFlags
	Abandon bool `env:"-" xor:"end" help:"Give up this rename, which is unfinished, so that status no longer fails. No point is changed."`
	Merge   bool `env:"-" help:"Go on although a new series already has other points among those that it gets."`
	Yes     bool `env:"-" xor:"end" help:"Move the points. Without this they are only counted."`
}

func (*renameCommand) Help() string {
	return `Points are copied to the new series and then erased from the old, some at a time. Nothing is lost if it is interrupted,
or if points are written meanwhile. Run it again to go on. Until it has ended, status fails and prints that command.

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
	// These are dates, since small nanoseconds would be refused as a slip.
	change.Start, change.End = client.At(time.Unix(0, times.Start)), client.At(time.Unix(0, times.End))
	if times.Start > math.MinInt64 {
		change.CutAtStart = &times.Start
	}
	if times.End < math.MaxInt64 {
		change.CutAtEnd = &times.End
	}
	return change, nil
}

// spell returns a command line that is the same for all ways of giving the change, and that means the same at any time.
func (c *renameCommand) spell(change *rename.Change) string {
	args := append([]string{"shardline", "admin", "rename"}, slices.Compact(slices.Sorted(slices.Values(change.Selectors)))...)
	if change.Name != "" {
		args = append(args, "--name="+change.Name)
	}
	for _, name := range slices.Sorted(maps.Keys(change.Labels)) {
		if value := change.Labels[name]; value == "" {
			args = append(args, "--drop-label="+name)
		} else {
			args = append(args, "--label="+name+"="+value)
		}
	}
	if c.Start.bound().Given {
		args = append(args, "--start="+string(change.Start))
	}
	if c.End.bound().Given {
		args = append(args, "--end="+string(change.End))
	}
	return ask.ShellLine(args)
}

// learn tells the change what it must know of the cluster.
func learn(ctx context.Context, node *admin.Client, change *rename.Change, command string) error {
	rules, err := node.Retention(ctx, nil)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(rules, func(r admin.RetentionRule) bool { return r.Keep > 0 && !r.Suspended }) {
		change.Retention = node.LookUpRetention
	}
	version, err := node.Version(ctx, nil)
	if err != nil || version.InUse < int(versions.Version7) {
		return err
	}
	unfinished, err := node.Renames(ctx)
	if err != nil {
		return err
	}
	change.Markers, change.Fresh = true, !slices.Contains(unfinished, command)
	if change.Losses = version.InUse >= int(versions.Version8); change.Losses {
		change.Following = node.LookUpFollowing
	}
	fields, err := node.Fields(ctx)
	change.Fields = map[string]admin.Field{}
	for _, f := range fields {
		change.Fields[f.Name] = f
	}
	return err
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
	run := &renameRun{cluster: cluster, node: node, change: change, command: c.spell(change)}
	if err := learn(ctx, node, change, run.command); err != nil {
		return err
	}
	if c.Abandon {
		return run.abandon(ctx)
	}
	plan, err := change.Plan(ctx, cluster)
	if err != nil {
		return fmt.Errorf("%w (nothing was changed)", explain(err))
	}
	alerts, err := change.AlertsLeft(ctx, plan.Moves)
	if err != nil {
		return fmt.Errorf("%w (nothing was changed)", explain(err))
	}
	if len(alerts) > 0 {
		return fmt.Errorf("alerts read the old name, and would erase their episodes of these points: %s. "+
			"Run `shardline rule delete` for each, which keeps its episodes, and apply it again after the rename (nothing was changed)", strings.Join(alerts, ", "))
	}
	if !c.Yes {
		return previewRename(plan)
	}
	if f := plan.Field; f != nil {
		inherited := admin.FieldChange{Name: f.Name, Hold: &f.Hold, Unit: &f.Unit}
		if _, err := node.ChangeFields(ctx, &admin.FieldChanges{Fields: []admin.FieldChange{inherited}}); err != nil {
			return err
		}
	}
	return run.moveAll(ctx, plan.Moves)
}

func previewRename(plan *rename.Plan) error {
	if len(plan.Moves) == 0 && plan.Spared == 0 {
		fmt.Println("No points are left to move")
		return nil
	}
	fmt.Println("This would move", describeMoves(plan.Moves))
	moves := rename.OfPoints(plan.Moves)
	for _, m := range moves[:min(len(moves), 3)] {
		fmt.Println("  " + render.Plain(fmt.Sprint(m.From, " to ", m.To)))
	}
	if plan.Field != nil {
		fmt.Println("The new name would get the old one's stored hold and unit")
	}
	if plan.Spared > 0 {
		fmt.Println("It would also move", quantity(int64(plan.Spared), "value"), "that retention has spared")
	}
	return errNotConfirmed
}

// renameRun carries out a change, and keeps the cluster's record of it.
type renameRun struct {
	cluster *client.Client
	node    *admin.Client
	change  *rename.Change
	command string
}

// record does nothing until an upgrade is complete.
func (r *renameRun) record(ctx context.Context, ended bool) error {
	if !r.change.Markers {
		return nil
	}
	return r.node.ChangeRename(ctx, admin.RenameChange{Command: r.command, Merge: r.change.Merge, Ended: ended, SendsLost: r.change.Losses})
}

func (r *renameRun) abandon(ctx context.Context) error {
	if r.change.Fresh || !r.change.Markers {
		return errors.New("no such rename is unfinished: `shardline status` prints the commands of those that are")
	}
	if err := r.record(ctx, true); err != nil {
		return err
	}
	fmt.Println("Gave up the rename. Its points stay where they are, and some may be under both names")
	return nil
}

func (r *renameRun) moveAll(ctx context.Context, moves []*rename.Move) error {
	if err := r.record(ctx, false); err != nil {
		return err
	}
	whole, told := describeMoves(moves), time.Now()
	job := &rename.Job{Cluster: r.cluster, Change: r.change, Progress: func(points int64) {
		if time.Since(told) >= 2*time.Second {
			told = time.Now()
			fmt.Fprintf(os.Stderr, "Moving %s: %s so far\n", whole, quantity(points, "point"))
		}
	}}
	if err := job.Run(ctx, moves); err != nil {
		return fmt.Errorf("%w\nNothing is lost, but some points may be under both names. %s", explain(err), r.howToGoOn())
	}
	switch {
	case len(moves) > 0:
		fmt.Println("Moved", describeLoss(int64(len(rename.OfPoints(moves))), job.Moved))
	case job.Spared > 0:
		fmt.Println("Moved", quantity(int64(job.Spared), "value"), "that retention had spared")
	default:
		fmt.Println("No points are left to move")
	}
	left, err := r.change.Left(ctx, r.cluster)
	if err != nil {
		return fmt.Errorf("%w\n%s", explain(err), r.howToGoOn())
	}
	if len(left) > 0 {
		return fmt.Errorf("the old names still have %s: have their senders use the new ones. %s", describeMoves(left), r.howToGoOn())
	}
	return r.record(ctx, true)
}

func (r *renameRun) howToGoOn() string {
	if r.change.Merge {
		return "To go on, run: " + r.command + " --merge --yes"
	}
	return "To go on, run: " + r.command + " --yes"
}

func describeMoves(moves []*rename.Move) string {
	moves = rename.OfPoints(moves)
	var points int64
	for _, m := range moves {
		points += m.Points
	}
	return describeLoss(int64(len(moves)), points)
}
