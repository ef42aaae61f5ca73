package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"os"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/render"
)

type seriesCommand struct {
	Selectors []string `arg:"" optional:"" name:"selector" help:"Which series (default: all)."`
	connectFlags
	rangeFlags
	Labels bool   `xor:"what" help:"List the series' label names instead."`
	Values string `xor:"what" placeholder:"LABEL" help:"List this label's values instead. __name__ lists the series' names."`
	Limit  int    `placeholder:"N" help:"List at most this many series."`
	JSON   bool   `name:"json" help:"Print JSON."`
}

func (*seriesCommand) Help() string {
	return `Each series is printed as a selector that query and export accept.

Examples:

  shardline series '{turbine="T7"}'
  shardline series power --values turbine --start now-1h`
}

func (c *seriesCommand) Run(ctx context.Context) error {
	cluster, err := c.dial(lookupRetry)
	if err != nil {
		return err
	}
	defer cluster.Close()
	lines, asJSON, err := c.look(ctx, cluster)
	if err != nil {
		return explain(err)
	}
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(asJSON)
	}
	out := bufio.NewWriter(os.Stdout)
	for _, line := range lines {
		fmt.Fprintln(out, render.Plain(line))
	}
	return out.Flush()
}

func (c *seriesCommand) look(ctx context.Context, cluster *client.Client) (lines []string, asJSON any, err error) {
	filter := client.Filter{Selectors: c.Selectors, Start: c.Start.Time, End: c.End.Time, Limit: c.Limit}
	switch {
	case c.Labels:
		lines, err = cluster.Labels(ctx, filter)
		return lines, lines, err
	case c.Values != "":
		lines, err = cluster.LabelValues(ctx, c.Values, filter)
		return lines, lines, err
	}
	list, err := cluster.Series(ctx, filter)
	if err != nil {
		return nil, nil, err
	}
	for _, s := range list.Series {
		lines = append(lines, s.String())
	}
	if list.Truncated {
		fmt.Fprintf(os.Stderr, "Only the first %d series are listed: narrow the selector, or raise --limit.\n", len(lines))
	}
	return lines, list, nil
}
