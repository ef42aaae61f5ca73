package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/shardline/shardline/internal/model/backups"
)

type restoreCommand struct {
	From   string   `env:"-" placeholder:"DEST" help:"The store: file:///DIR, which all nodes must share, or s3://BUCKET/PREFIX."`
	Backup string   `env:"-" placeholder:"ID" help:"Which backup (default: the newest, unless it is in doubt which cluster's is meant)."`
	Match  []string `env:"-" sep:"none" placeholder:"SELECTOR" help:"Bring back only these series, into a live cluster, overwriting nothing."`
	rangeFlags
	Tokens  bool  `env:"-" help:"Also bring back the named tokens and groups, though some may have been revoked since the backup."`
	Notify  *bool `env:"-" negatable:"" help:"Whether the backup's alerts page through their Alertmanagers: yes if this cluster replaces that of the backup, and no for a drill or a copy."`
	Abandon bool  `env:"-" help:"Give up a restore that is unfinished. The cluster keeps the points that it has."`
	storeFlags
}

func (*restoreCommand) Help() string {
	return `The cluster may have any size. A restore that was cut short goes on when it is run again.

Examples:

  shardline restore --from s3://backups/shardline
  shardline restore --from file:///mnt/backups --match 'power{turbine="T7"}' --start 2026-03-01 --end 2026-03-02`
}

func (c *restoreCommand) Run(ctx context.Context) error {
	if (c.From == "") != c.Abandon {
		return errors.New("give either --from or --abandon")
	}
	if err := c.checkBounds(); err != nil {
		return err
	}
	began := time.Now()
	result, err := c.act(ctx, c.From, backups.Request{
		Action: backups.Restore, Backup: c.Backup, Selectors: c.Match, Start: c.Start.bound(), End: c.End.bound(), Abandon: c.Abandon,
		Tokens: c.Tokens, Notify: c.Notify, Attempt: rand.Text(), // so that the counts go on, however soon the first node fails
	})
	if err != nil || c.Abandon {
		return err
	}
	if len(c.Match) > 0 && result.Range != nil {
		fmt.Printf("Read backup %s %s.\n", result.Backups[0].ID, result.Range)
	}
	if p := result.Points; len(c.Match) > 0 || p.Different > 0 {
		fmt.Printf("Brought back %s. %s were there already, and %s have other values now, which stay.\n",
			quantity(p.Restored, "point"), humanize.Comma(p.Present), humanize.Comma(p.Different))
	}
	if len(c.Match) > 0 {
		return problemsOf(result, "all other points are back")
	}
	if err := problemsOf(result, "all other points are restored. Mend that and run this again, or keep what is there with --abandon"); err != nil {
		return err
	}
	fmt.Printf("Restored backup %s: %s.\n", result.Backups[0].ID, moved(result, began))
	return nil
}
