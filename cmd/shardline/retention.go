package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"text/tabwriter"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
)

type retentionCommand struct {
	Match  string `env:"-" placeholder:"SELECTOR" help:"The series that the rule is for (default: all that no other rule matches)."`
	Keep   string `env:"-" xor:"change" placeholder:"DURATION" help:"Keep their points this long, such as 90d, or forever."`
	Delete bool   `env:"-" xor:"change" help:"Delete the rule."`
}

func (*retentionCommand) Help() string {
	return `The first rule that matches a series decides. Older points are deleted for good, and refused when written.

Examples:

  shardline admin retention
  shardline admin retention --keep 1y --match 'vibration{rate="100Hz"}'
  shardline admin retention --keep 90d`
}

func (c *retentionCommand) Run(ctx context.Context, parent *adminCommand) error {
	var change *admin.RetentionChange
	if c.Keep != "" || c.Delete {
		var keep longDuration
		if c.Keep != "" && c.Keep != "forever" {
			if err := keep.UnmarshalText([]byte(c.Keep)); err != nil {
				return fmt.Errorf("--keep: %w", err)
			}
		}
		change = &admin.RetentionChange{RetentionRule: admin.RetentionRule{Selector: c.Match, Keep: time.Duration(keep)}, Delete: c.Delete}
	} else if c.Match != "" {
		return errors.New("--match needs --keep or --delete")
	}
	node, err := parent.connect(ctx)
	if err != nil {
		return err
	}
	rules, err := node.Retention(ctx, change)
	if err != nil {
		return err
	}
	if len(rules) == 0 || rules[len(rules)-1].Selector != "" {
		rules = append(rules, admin.RetentionRule{})
	}
	w := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "KEEP\tSERIES")
	for _, r := range rules {
		keep := "forever"
		if r.Keep > 0 {
			keep = longDuration(r.Keep).String()
		}
		fmt.Fprintf(w, "%s\t%s\n", keep, cmp.Or(r.Selector, "(the rest)"))
	}
	return w.Flush()
}
