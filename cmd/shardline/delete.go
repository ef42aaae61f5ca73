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
	// An unset variable in a script must not widen the range.
	if c.Start.blank || c.End.blank {
		return errors.New("--start or --end is blank: give a time, or leave it out to delete all points on that side")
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
	switch {
	case err != nil && c.Yes && (refusal == nil || refusal.Code == client.Unavailable || refusal.Code == client.Overloaded):
		return fmt.Errorf("%w\nSome devices may have lost their points. To do the others, run this again with --id %s", explain(err), id)
	case err != nil:
		return explain(err)
	case !c.Yes:
		return notConfirmed(done.Series, done.Points)
	}
	fmt.Println("Deleted", describeLoss(done.Series, done.Points))
	return nil
}

func describeLoss(series, points int64) string {
	return quantity(points, "point") + " of " + humanize.Comma(series) + " series"
}

func notConfirmed(series, points int64) error {
	fmt.Println("This would delete", describeLoss(series, points))
	return errors.New("nothing was changed: add --yes to go ahead")
}
