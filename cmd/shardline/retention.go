package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/shardline/shardline/internal/api/admin"
)

type retentionCommand struct {
	Match  []string `env:"-" sep:"none" placeholder:"SELECTOR" help:"The series that the rule is for (default: all that no other rule matches)."`
	Keep   *string  `env:"-" xor:"change" placeholder:"DURATION" help:"Keep their points this long, such as 90d, or forever."`
	Delete bool     `env:"-" xor:"change" help:"Delete the rule."`
	Resume bool     `env:"-" xor:"change" help:"Apply the rules that a restore or an override has suspended, or an upgrade has left unconfirmed."`
	Reset  bool     `env:"-" xor:"change" help:"Count all rules from the clocks as they are now, after those were wrong."`
	Yes    bool     `env:"-" help:"Go ahead even if that deletes stored points."`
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
		change.Selector = strings.TrimSpace(c.Match[0])
	}
	switch {
	case len(c.Match) > 1:
		return nil, errors.New("a rule has one --match: run the command for each")
	case c.Resume && c.Match != nil:
		return nil, errors.New("--resume applies all suspended rules, and takes no --match")
	case c.Reset && c.Match != nil:
		return nil, errors.New("--reset is for all rules, and takes no --match")
	case c.Keep != nil && strings.TrimSpace(*c.Keep) == "":
		return nil, errors.New("--keep is blank: give a duration, or forever")
	case c.Resume || c.Reset:
		change.Resume, change.Reset = c.Resume, c.Reset
		return change, nil
	case c.Match != nil && change.Selector == "":
		return nil, errors.New("--match is blank: give a selector, or leave it out to mean all series that no other rule matches")
	case c.Keep == nil && !c.Delete && c.Match != nil:
		return nil, errors.New("--match needs --keep or --delete")
	case c.Keep == nil && !c.Delete:
		return nil, nil
	case c.Delete || *c.Keep == "forever":
		return change, nil
	}
	if err := (*longDuration)(&change.Keep).UnmarshalText([]byte(*c.Keep)); err != nil {
		return nil, fmt.Errorf("--keep: %w", err)
	}
	return change, nil
}

// confirm says what a change would delete, and fails if that needs a --yes which was not given.
// It ties the change to the rules under which that was counted.
func (c *retentionCommand) confirm(ctx context.Context, node *admin.Client, change *admin.RetentionChange) error {
	change.Basis = ""
	loss, err := node.PreviewRetention(ctx, change)
	if refusal, ok := errors.AsType[*admin.Error](err); ok && refusal.Status == http.StatusServiceUnavailable {
		if !c.Yes {
			return fmt.Errorf("the points that this would delete could not be counted, so it needs --yes: %w", err)
		}
		fmt.Fprintln(os.Stderr, "The points that this deletes could not be counted:", err)
		return nil
	}
	change.Basis = loss.Basis
	switch {
	case err != nil || loss.Points == 0:
		return err
	case !c.Yes:
		return notConfirmed(describeLoss(loss.Series, loss.Points) + andSpared(loss.Spared))
	}
	fmt.Println("This deletes", describeLoss(loss.Series, loss.Points)+andSpared(loss.Spared))
	return nil
}

// apply makes a change, if there is one, and counts it again whenever another has come between.
func (c *retentionCommand) apply(ctx context.Context, node *admin.Client, change *admin.RetentionChange) ([]admin.RetentionRule, error) {
	for {
		if change != nil {
			if err := c.confirm(ctx, node, change); err != nil {
				return nil, err
			}
		}
		rules, err := node.Retention(ctx, change)
		if refusal, ok := errors.AsType[*admin.Error](err); !ok || refusal.Status != http.StatusConflict {
			return rules, err
		}
		fmt.Fprintln(os.Stderr, "The rules have changed meanwhile, so this change is counted again.")
	}
}

// noteUnconfirmed says if the rules keep more than they list.
func noteUnconfirmed(w io.Writer, rules []admin.RetentionRule) {
	if slices.ContainsFunc(rules, func(r admin.RetentionRule) bool { return r.Suspended }) {
		fmt.Fprintln(w, "Retention is suspended. `shardline admin retention` shows the rules, and --resume applies them.")
	} else if slices.ContainsFunc(rules, func(r admin.RetentionRule) bool { return r.Unconfirmed }) {
		fmt.Fprintln(w, "Retention still keeps all that it kept before the upgrade, which may be more than its rules say. "+
			"`shardline admin retention --resume` counts the difference, and applies them.")
	}
}

func (c *retentionCommand) Run(ctx context.Context, parent *adminCommand) error {
	change, err := c.change()
	if err != nil {
		return err
	}
	node, err := parent.connect(ctx)
	if err != nil {
		return err
	}
	rules, err := c.apply(ctx, node, change)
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
		} else if r.Unconfirmed {
			keep += " (unconfirmed)"
		}
		fmt.Fprintf(w, "%s\t%s\n", keep, cmp.Or(r.Selector, "(the rest)"))
	}
	noteUnconfirmed(w, rules)
	return w.Flush()
}
