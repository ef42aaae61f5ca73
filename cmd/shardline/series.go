package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"os"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/tools/render"
)

type seriesCommand struct {
	Selectors []string `arg:"" optional:"" name:"selector" help:"Which series (default: all)."`
	connectFlags
	rangeFlags
	Labels bool   `xor:"what" help:"List the series' label names instead."`
	Values string `xor:"what" placeholder:"LABEL" help:"List this label's values instead. __name__ lists the series' names."`
	Limit  int    `placeholder:"N" help:"List at most this many."`
	JSON   bool   `name:"json" help:"Print JSON."`
}

func (*seriesCommand) Help() string {
	return `Each series is printed as a selector that query and export accept.

Examples:

  shardline series '{turbine="T7"}'
  shardline series power --values turbine --start now-1h`
}

func (c *seriesCommand) Run(ctx context.Context) error {
	cluster, err := c.dialToLookUp(ctx)
	if err != nil {
		return err
	}
	defer cluster.Close()
	found, asJSON, err := c.look(ctx, cluster)
	if err != nil {
		return explain(err)
	}
	if found.Truncated {
		defer fmt.Fprintln(os.Stderr, "The list is cut short: narrow the selector, or raise --limit.")
	}
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(asJSON)
	}
	out := bufio.NewWriter(os.Stdout)
	for _, line := range found.Names {
		fmt.Fprintln(out, render.Plain(line))
	}
	return out.Flush()
}

func (c *seriesCommand) look(ctx context.Context, cluster *client.Client) (found *client.Names, asJSON any, err error) {
	filter := client.Filter{Selectors: c.Selectors, Start: c.Start.Time, End: c.End.Time, Limit: c.Limit, Type: client.All}
	switch {
	case c.Labels:
		found, err = cluster.Labels(ctx, filter)
		return found, found, err
	case c.Values != "":
		found, err = cluster.LabelValues(ctx, c.Values, filter)
		return found, found, err
	}
	list, err := cluster.Series(ctx, filter)
	if err != nil {
		return nil, nil, err
	}
	found = &client.Names{Truncated: list.Truncated}
	for _, s := range list.Series {
		line := s.String()
		if s.Type == client.Text {
			line += " # text"
		}
		found.Names = append(found.Names, line)
	}
	return found, list, nil
}
