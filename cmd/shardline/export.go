package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/term"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/tools/exporter"
)

type exportCommand struct {
	Selectors []string `arg:"" optional:"" name:"selector" help:"Which series (default: all)."`
	connectFlags
	rangeFlags
	Output   string `short:"o" placeholder:"FILE" help:"Where to write (default: standard output). The file appears only once it is whole."`
	Format   string `short:"f" enum:",arrow-zstd,arrow,csv" default:"" env:"-" help:"arrow-zstd, arrow or csv (default: arrow-zstd, unless FILE ends in .arrow, .arrows or .csv)."`
	Snapshot string `placeholder:"TOKEN" help:"Read the snapshot of an answer from the last 30 seconds, to check that answer."`
}

func (*exportCommand) Help() string {
	return `Writes raw points, all at one snapshot. import restores either Arrow form exactly. Keep backups as arrow-zstd, which has a checksum.

Examples:

  shardline export -o backup.arrows.zst
  shardline export 'power{turbine="T7"}' --start now-7d -o power.csv
  shardline export --url http://old:8400 | shardline import - --url http://new:8400`
}

func (c *exportCommand) format() exporter.Format {
	switch ext := filepath.Ext(c.Output); {
	case c.Format != "":
		return exporter.Format(c.Format)
	case ext == ".csv":
		return exporter.CSV
	case ext == ".arrow" || ext == ".arrows":
		return exporter.Arrow
	}
	return exporter.ArrowZstd
}

func (c *exportCommand) Run(ctx context.Context) error {
	toStdout := c.Output == "" || c.Output == "-"
	if toStdout && c.format() != exporter.CSV && term.IsTerminal(int(os.Stdout.Fd())) {
		return errors.New("an export is binary: pass -o FILE, redirect it, or pass --format csv")
	}
	cluster, err := c.dialChecked(ctx)
	if err != nil {
		return explain(err)
	}
	defer cluster.Close()
	scope := client.Scope{Selectors: c.Selectors, Start: c.Start.Time, End: c.End.Time, Snapshot: c.Snapshot}
	if len(scope.Selectors) == 0 {
		scope.Selectors = []string{`{__name__!=""}`}
	}
	began := time.Now()
	var totals exporter.Totals
	write := func(w io.Writer) error {
		var bar transferBar
		defer bar.clear()
		totals, err = exporter.Write(ctx, cluster, scope, c.format(), w, func(t exporter.Totals) {
			if !toStdout { // the points may be going to the same terminal
				bar.show("exporting", t.Bytes, -1)
			}
		})
		return err
	}
	if toStdout {
		err = write(os.Stdout)
	} else {
		err = exporter.ToFile(c.Output, write)
	}
	if err != nil {
		return fmt.Errorf("the export is not complete: %w", explain(err))
	}
	fmt.Fprintf(os.Stderr, "exported %s of %s series, %s, in %v\n", quantity(totals.Points, "point"),
		humanize.Comma(totals.Series), humanize.Bytes(uint64(totals.Bytes)), time.Since(began).Round(time.Millisecond))
	return nil
}
