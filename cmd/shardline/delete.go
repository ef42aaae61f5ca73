package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/model/chart"
)

type deleteCommand struct {
	Selectors []string `arg:"" name:"selector" help:"Which series."`
	rangeFlags
	Yes bool   `env:"-" help:"Delete the points. Without this they are only counted."`
	ID  string `name:"id" env:"-" help:"Go on with a delete that was cut short. One ID deletes from each device at most once."`
}

func (*deleteCommand) Help() string {
	return `Points are deleted for good, and their times can then be written again.

Examples:

  shardline admin delete '{_measurement="trial"}'
  shardline admin delete 'power{turbine="T7"}' --start 2026-03-01 --end 2026-03-02 --yes`
}

func (c *deleteCommand) Run(ctx context.Context, parent *adminCommand) error {
	if err := c.checkBounds(); err != nil {
		return err
	}
	cluster, err := (&connectFlags{URL: parent.URL, Token: parent.Token, CACert: parent.CACert}).dialChecked(ctx)
	if err != nil {
		return explain(err)
	}
	defer cluster.Close()
	verb, id := "Counting", cmp.Or(c.ID, rand.Text())
	if c.Yes {
		verb = "Deleting"
	}
	var told time.Time
	done, err := cluster.Delete(ctx, client.Deletion{
		Selectors: c.Selectors, Start: c.Start.Time, End: c.End.Time, DryRun: !c.Yes, ID: id,
		Progress: func(so client.Deleted, fraction float64) {
			if time.Since(told) >= 2*time.Second {
				told = time.Now()
				fmt.Fprintf(os.Stderr, "%s: %.0f%%, %s\n", verb, 100*fraction, describeLoss(so.Series, so.Points))
			}
		},
	})
	refusal, _ := errors.AsType[*client.Error](err)
	loss := fmt.Sprint(describeLoss(done.Series, done.Points), andSpared(done.Spared), ", ", chart.Range{Start: done.Start, End: done.End})
	switch {
	case err != nil && c.Yes && (refusal == nil || refusal.Code == client.Unavailable || refusal.Code == client.Overloaded):
		return fmt.Errorf("%w\nSome devices may have lost their points. To do the others, run this again with --id %s", explain(err), id)
	case err != nil:
		return explain(err)
	case !c.Yes:
		defer warnOfRules(ctx, parent)
		return notConfirmed(loss)
	}
	fmt.Println("Deleted", loss)
	return nil
}

// warnOfRules follows the preview of a delete, which counts only the points that it names.
func warnOfRules(ctx context.Context, parent *adminCommand) {
	node, err := parent.connect(ctx)
	if err != nil {
		return
	}
	if rules, _ := node.Rules(ctx); len(rules) > 0 {
		fmt.Println("Any statistics and episodes that rules have stored of those points would go too. A shorter retention keeps them.")
	}
}

// checkBounds refuses a slip, such as an unset variable, in a command that changes stored points.
func (f *rangeFlags) checkBounds() error {
	_, err := chart.ParseRange(f.Start.bound(), f.End.bound(), time.Now())
	if err == nil || errors.Is(err, chart.ErrEmptyRange) { // the node's clock decides that
		return nil
	}
	return fmt.Errorf("--%w", err)
}

func (t *timeFlag) bound() chart.Bound {
	return chart.Bound{Text: string(t.Time), Given: t.blank || t.Time != ""}
}

func describeLoss(series, points int64) string {
	return quantity(points, "point") + " of " + humanize.Comma(series) + " series"
}

// andSpared goes on from describeLoss.
func andSpared(values int64) string {
	if values == 0 {
		return ""
	}
	return " and " + quantity(values, "held value") + " that retention has spared"
}

func notConfirmed(loss string) error {
	fmt.Println("This would delete", loss)
	return errNotConfirmed
}

var errNotConfirmed = errors.New("nothing was changed: add --yes to go ahead")
