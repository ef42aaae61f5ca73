package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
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
	formulaFlags
	Output   string      `short:"o" placeholder:"FILE" help:"Where to write (default: standard output). The file appears only once it is whole."`
	Format   string      `short:"f" enum:",arrow-zstd,arrow,csv,parquet" default:"" env:"-" help:"arrow-zstd, arrow, csv or parquet (default: what the end of FILE says, or else arrow-zstd)."`
	Snapshot string      `placeholder:"TOKEN" help:"Read the snapshot of an answer from the last 30 seconds, to check that answer."`
	Type     client.Type `enum:"all,number,text" default:"all" env:"-" help:"Which series of a field: all, number or text."`
}

func (*exportCommand) Help() string {
	return `Writes raw points, all at one snapshot. import restores any form exactly. Only arrow-zstd and parquet have checksums.

Examples:

  shardline export -o points.arrows.zst
  shardline export 'power{turbine="T7"}' --start now-7d -o power.csv
  shardline export --url http://old:8400 | shardline import - --url http://new:8400`
}

// exportEndings holds the format that a file's name promises. One that export cannot write has none.
var exportEndings = map[string]exporter.Format{
	".csv": exporter.CSV, ".parquet": exporter.Parquet, ".pq": exporter.Parquet, ".arrow": exporter.Arrow, ".arrows": exporter.Arrow,
	".csv.zst": "", ".parquet.zst": "", ".gz": "", ".zip": "", ".json": "", ".jsonl": "", ".tsv": "", ".txt": "", ".lp": "", ".xlsx": "", ".feather": "",
}

func (c *exportCommand) format() (exporter.Format, error) {
	if c.Format != "" {
		return exporter.Format(c.Format), nil
	}
	for ending, format := range exportEndings {
		switch {
		case !strings.HasSuffix(strings.ToLower(c.Output), ending):
		case format == "":
			return "", fmt.Errorf("export cannot write a %s file: end the name in .csv, .parquet, .arrows or .arrows.zst, or pass --format", ending)
		default:
			return format, nil
		}
	}
	return exporter.ArrowZstd, nil
}

func (c *exportCommand) Run(ctx context.Context) error {
	format, err := c.format()
	if err != nil {
		return err
	}
	toStdout := c.Output == "" || c.Output == "-"
	if toStdout && format != exporter.CSV && term.IsTerminal(int(os.Stdout.Fd())) {
		return errors.New("an export is binary: pass -o FILE, redirect it, or pass --format csv")
	}
	cluster, err := c.dialChecked(ctx)
	if err != nil {
		return explain(err)
	}
	defer cluster.Close()
	cluster.FindGateways(ctx)
	scope := client.Scope{Selectors: c.Selectors, Start: c.Start.Time, End: c.End.Time, Snapshot: c.Snapshot, Type: c.Type}
	if len(scope.Selectors) == 0 {
		scope.Selectors = []string{`{__name__!=""}`}
	}
	if err := c.apply(&scope); err != nil {
		return err
	}
	began := time.Now()
	var totals exporter.Totals
	write := func(w io.Writer) error {
		var bar transferBar
		defer bar.clear()
		totals, err = exporter.Write(ctx, cluster, scope, format, w, func(t exporter.Totals) {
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
