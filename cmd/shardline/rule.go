package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
)

type ruleCommand struct {
	operatorFlags

	Apply  ruleApplyCommand  `cmd:"" help:"Store or replace each rule of a file, by its name."`
	List   ruleListCommand   `cmd:"" help:"Show each rule's state and lag."`
	Delete ruleDeleteCommand `cmd:"" help:"End a rule. What it has stored stays."`
}

func (*ruleCommand) Help() string {
	return `A rule has the scope of the token that applies it, which need not be an admin's. A file looks like this:

  rules:
    - name: hot_bearing
      alert: {devices: '{site="north"}', when: "bearing - ambient > 50", for: 10m}
      notify: http://alertmanager:9093
    - name: silent
      alert: {series: power, silent_for: 15m}
    - name: ten_minutes
      store: {series: ['{_measurement="scada"}'], every: 10m, functions: [mean, max], into: scada_10m}

Examples:

  shardline rule apply rules.yaml --dry-run
  shardline rule apply rules.yaml
  shardline rule list
  shardline rule delete silent`
}

type ruleApplyCommand struct {
	File   string `arg:"" help:"The file, or - for standard input."`
	DryRun bool   `env:"-" help:"Change nothing, and show what each rule would have done since yesterday began, in UTC."`
}

func (c *ruleApplyCommand) Run(ctx context.Context, parent *ruleCommand) error {
	read := func() ([]byte, error) { return os.ReadFile(c.File) }
	if c.File == "-" {
		read = func() ([]byte, error) { return io.ReadAll(os.Stdin) }
	}
	text, err := read()
	if err != nil {
		return err
	}
	node, err := parent.connect(ctx)
	if err != nil {
		return err
	}
	applied, err := node.ApplyRules(ctx, &rule.Application{File: string(text), DryRun: c.DryRun})
	if err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	for _, a := range applied {
		if a.Trial == nil {
			fmt.Printf("%s: %s\n", a.Name, a.Change)
		} else {
			printTrial(a.Name, a.Trial)
		}
	}
	return nil
}

func printTrial(name string, t *rule.Trial) {
	at := func(nanos int64) string { return time.Unix(0, nanos).UTC().Format(time.RFC3339) }
	done := fmt.Sprintf("stored %d points in %d series", t.Points, t.Series)
	if t.Kind == rule.AlertKind {
		done = fmt.Sprintf("had %d episodes", t.EpisodeCount)
	}
	fmt.Printf("%s: would have %s on %d devices, from %s to %s\n", name, done, t.Devices, at(t.Start), at(t.End))
	for _, e := range t.Episodes {
		fmt.Printf("  %s to %s  %v\n", at(e.Start), at(e.End), series.Series{Name: name, Device: series.NewDevice(e.Labels)})
	}
	if more := t.EpisodeCount - len(t.Episodes); more > 0 {
		fmt.Printf("  and %d more\n", more)
	}
	if t.Partial {
		fmt.Println("  The rule reads more than a dry run has time for, so this is only a part.")
	}
}

type ruleListCommand struct{}

func (*ruleListCommand) Run(ctx context.Context, parent *ruleCommand) error {
	node, err := parent.connect(ctx)
	if err != nil {
		return err
	}
	all, err := node.Rules(ctx)
	if err != nil {
		return err
	}
	w := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	hasLeftOut := slices.ContainsFunc(all, func(r rule.Status) bool { return r.LeftOut > 0 })
	ifLeftOut := func(cell any) string {
		if hasLeftOut {
			return fmt.Sprint(cell, "\t")
		}
		return ""
	}
	fmt.Fprintf(w, "RULE\tKIND\tOWNER\tOPEN\tLAG\t%sSTATE\n", ifLeftOut("LEFT OUT"))
	for _, r := range all {
		open := "-"
		if r.Kind == rule.AlertKind {
			open = fmt.Sprint(r.Open)
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%v\t%s%s\n", r.Name, r.Kind, r.Owner, open, r.Lag.Round(time.Second), ifLeftOut(r.LeftOut),
			strings.TrimSuffix(r.State+": "+r.Reason, ": "))
	}
	return w.Flush()
}

type ruleDeleteCommand struct {
	Name string `arg:"" help:"The rule."`
}

func (c *ruleDeleteCommand) Run(ctx context.Context, parent *ruleCommand) error {
	node, err := parent.connect(ctx)
	if err == nil {
		err = node.DeleteRule(ctx, c.Name)
	}
	if err == nil {
		fmt.Printf("%s: deleted\n", c.Name)
	}
	return err
}
