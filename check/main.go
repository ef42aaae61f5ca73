// Command check holds a running cluster to its promises from the outside. It records every request and
// answer under load and faults, and then judges the record. See docs/internals/history-check.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/shardline/shardline/check/history"
	"github.com/shardline/shardline/check/load"
	"github.com/shardline/shardline/check/verify"
)

// recovery is how long a cluster has, after the last fault, to be ready and answer the final reads.
const recovery = 2 * time.Minute

var errBroken = errors.New("a promise was broken")

func main() {
	var cli struct {
		Local  localCmd  `cmd:"" help:"Start a cluster on this machine, and check it under faults."`
		Remote remoteCmd `cmd:"" help:"Check a running cluster, while faults come from elsewhere."`
		Soak   soakCmd   `cmd:"" help:"Start a cluster on this machine, and look for hangs and leaks under hours of heavy use."`
		Verify verifyCmd `cmd:"" help:"Judge a record again."`
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	command := kong.Parse(&cli, kong.Name("check"), kong.BindTo(ctx, (*context.Context)(nil)))
	command.FatalIfErrorf(command.Run())
}

type remoteCmd struct {
	URL     []string      `required:"" help:"Every node's address. The check leaves its points in the cluster."`
	Token   string        `env:"SHARDLINE_ADMIN_TOKEN" help:"The admin token."`
	CACert  string        `name:"ca-cert" env:"SHARDLINE_CA_CERT" help:"Trust this certificate."`
	For     time.Duration `default:"1m" help:"How long to keep up the load. Ctrl-C ends it sooner."`
	Rate    int           `default:"100" help:"Writes a second."`
	History string        `default:"history.jsonl.zst" help:"File for the record."`
}

func (c *remoteCmd) Run(ctx context.Context) error {
	trust, err := load.Trust(c.CACert)
	if err != nil {
		return err
	}
	record, err := history.Create(c.History)
	if err != nil {
		return err
	}
	client := &load.Client{Record: record, TLS: trust}
	client.SetToken(c.Token)
	for _, url := range c.URL {
		client.Add(url)
	}
	loading, stop := context.WithTimeout(ctx, c.For)
	defer stop()
	unfinished := finish(context.WithoutCancel(ctx), load.Run(loading, client, c.Rate))
	if err := record.Close(); err != nil {
		return err
	}
	return errors.Join(unfinished, (&verifyCmd{History: c.History, FaultsUnknown: true}).Run())
}

func finish(ctx context.Context, l *load.Load) error {
	limited, cancel := context.WithTimeout(ctx, recovery)
	defer cancel()
	if err := l.Finish(limited); err != nil {
		return err
	}
	return l.FinishRules(ctx)
}

type verifyCmd struct {
	History       string `arg:"" help:"The record."`
	Faults        string `help:"A JSON list of the faults that came from elsewhere: Kind, Nodes, and From and To in Unix nanoseconds."`
	FaultsUnknown bool   `help:"Do not judge failed requests, because the faults are not listed."`
}

func (c *verifyCmd) Run() error {
	h, err := history.Read(c.History)
	if err != nil {
		return err
	}
	if c.Faults != "" {
		list, err := os.ReadFile(c.Faults)
		if err != nil {
			return err
		}
		if err := json.Unmarshal(list, &h.Faults); err != nil {
			return fmt.Errorf("read %s: %w", c.Faults, err)
		}
	}
	report := verify.History(h, !c.FaultsUnknown)
	fmt.Print(report, logsAround(filepath.Dir(c.History), report.Failed))
	if !report.Passed() {
		return errBroken
	}
	return nil
}
