package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/shardline/shardline/internal/api/admin"
)

type retentionCommand struct {
	Match  *string `env:"-" placeholder:"SELECTOR" help:"The series that the rule is for (default: all that no other rule matches)."`
	Keep   string  `env:"-" xor:"change" placeholder:"DURATION" help:"Keep their points this long, such as 90d, or forever."`
	Delete bool    `env:"-" xor:"change" help:"Delete the rule."`
	Resume bool    `env:"-" xor:"change" help:"Apply the rules that a restore has suspended."`
	Yes    bool    `env:"-" help:"Go ahead even if that deletes stored points."`
}

func (*retentionCommand) Help() string {
	return `The first rule that matches a series decides. Older points are deleted for good, and refused when written.
A change that would delete stored points says how many, and is made only with --yes.

Examples:

  shardline admin retention
  shardline admin retention --keep 1y --match 'vibration{rate="100Hz"}'
  shardline admin retention --keep 90d`
}

// change returns nil if the rules are only to be shown.
func (c *retentionCommand) change() (*admin.RetentionChange, error) {
	change := &admin.RetentionChange{Delete: c.Delete}
	if c.Match != nil {
		change.Selector = strings.TrimSpace(*c.Match)
	}
	switch {
	case c.Resume:
		change.Resume = true
		return change, nil
	case c.Match != nil && change.Selector == "":
		return nil, errors.New("--match is blank: give a selector, or leave it out to mean all series that no other rule matches")
	case c.Keep == "" && !c.Delete && c.Match != nil:
		return nil, errors.New("--match needs --keep or --delete")
	case c.Keep == "" && !c.Delete:
		return nil, nil
	case c.Delete || c.Keep == "forever":
		return change, nil
	}
	if err := (*longDuration)(&change.Keep).UnmarshalText([]byte(c.Keep)); err != nil {
		return nil, fmt.Errorf("--keep: %w", err)
	}
	return change, nil
}

// confirm says what a change would delete, and fails if that needs a --yes which was not given.
func (c *retentionCommand) confirm(ctx context.Context, node *admin.Client, change *admin.RetentionChange) error {
	loss, err := node.PreviewRetention(ctx, change)
	if refusal, ok := errors.AsType[*admin.Error](err); ok && refusal.Status == http.StatusServiceUnavailable {
		if !c.Yes {
			return fmt.Errorf("the points that this would delete could not be counted, so it needs --yes: %w", err)
		}
		fmt.Fprintln(os.Stderr, "The points that this deletes could not be counted:", err)
		return nil
	}
	switch {
	case err != nil || loss.Points == 0:
		return err
	case !c.Yes:
		return notConfirmed(describeLoss(loss.Series, loss.Points))
	}
	fmt.Println("This deletes", describeLoss(loss.Series, loss.Points))
	return nil
}

func (c *retentionCommand) Run(ctx context.Context, parent *adminCommand) error {
	change, err := c.change()
	if err != nil {
		return err
	}
	node, err := parent.connect(ctx)
	if err == nil && change != nil {
		err = c.confirm(ctx, node, change)
	}
	if err != nil {
		return err
	}
	rules, err := node.Retention(ctx, change)
	if err != nil {
		return err
	}
	inForce := slices.DeleteFunc(slices.Clone(rules), func(r admin.RetentionRule) bool { return r.Suspended })
	if n := len(inForce); n == 0 || inForce[n-1].Selector != "" {
		rules = slices.Insert(rules, n, admin.RetentionRule{})
	}
	w := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "KEEP\tSERIES")
	for _, r := range rules {
		keep := "forever"
		if r.Keep > 0 {
			keep = longDuration(r.Keep).String()
		}
		if r.Suspended {
			keep += " (suspended)"
		}
		fmt.Fprintf(w, "%s\t%s\n", keep, cmp.Or(r.Selector, "(the rest)"))
	}
	return w.Flush()
}
