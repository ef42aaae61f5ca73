package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/shardline/shardline/internal/model/access"
)

type auditCommand struct {
	operatorFlags

	Since time.Duration `env:"-" placeholder:"DURATION" help:"Only what is this recent, such as 7d."`
	Who   string        `env:"-" placeholder:"NAME" help:"Only what this token or user did."`
	JSON  bool          `env:"-" name:"json" help:"Print JSON."`
}

func (c *auditCommand) Run(ctx context.Context) error {
	node, err := c.connect(ctx)
	if err != nil {
		return err
	}
	events, err := node.Audit(ctx)
	if err != nil {
		return err
	}
	events = slices.DeleteFunc(events, func(e access.Event) bool {
		return c.Since > 0 && time.Since(e.At) > c.Since || c.Who != "" && e.Who != c.Who
	})
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(events)
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "TIME\tWHO\tFROM\tWHAT\tDETAIL AND OUTCOME")
	for _, e := range events {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", e.At.Format(time.RFC3339), printable(e.Who), e.From, e.What, printable(e.Detail+": "+e.Outcome))
	}
	return table.Flush()
}
