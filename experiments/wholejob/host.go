//go:build linux

package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/internal/tools/bench"
)

type hostCommand struct {
	Job      `embed:""`
	Setup    `embed:""`
	LoadOnly bool `help:"Stop once the history is loaded."`
}

func (c *hostCommand) Run(ctx context.Context) error {
	machines, err := c.divide()
	if err != nil {
		return err
	}
	if err := c.load(ctx, machines); err != nil || c.LoadOnly {
		return err
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	all, ctx := errgroup.WithContext(ctx)
	script := sync.OnceValue(func() *bench.Script {
		// What has passed since the loading is filled in here, so that the start can follow at once.
		m := machines[c.Nodes]
		_ = m.awaitReady(ctx) // if ctx has ended, so does the script
		began := time.Now()
		if err := m.loadHistory(ctx, bench.Part{Of: 1}); err != nil {
			all.Go(func() error { return err })
		}
		return c.script(time.Now().Add(min(time.Since(began), 15*time.Second) + 5*time.Second).Truncate(4 * time.Second))
	})
	var report reportCommand
	for _, m := range machines {
		report.Files = append(report.Files, m.recordFile(runStage))
	}
	for _, m := range machines[:c.Nodes] {
		all.Go(func() error { return m.serve(ctx, script) })
	}
	for _, m := range machines[c.Nodes:] {
		all.Go(func() error {
			cmd := m.command(ctx, self, "run", "--current", "--binary", m.Binary, "--dir", m.Dir, "--out", m.Out, "--machines", strings.Join(m.Machines, ","))
			for flag, value := range map[string]any{
				"at": script().Start.Unix(), "size": m.Size, "index": m.Index, "port": m.Port, "nodes": m.Nodes, "cores": m.Cores, "share": m.Share,
				"turbines": m.Turbines, "history": m.History, "period": m.Period, "periods": strings.Join(m.Periods, ","), "checks": m.Checks,
			} {
				cmd.Args = append(cmd.Args, fmt.Sprintf("--%s=%v", flag, value))
			}
			cmd.Stderr = os.Stderr
			return cmd.Run()
		})
	}
	if err := all.Wait(); err != nil {
		return err
	}
	return report.Run()
}

// divide deals out the cores that this program may use: first to the nodes, and what is left to the generators.
func (c *hostCommand) divide() (machines []*Machine, err error) {
	cores, err := allowedCores()
	if err != nil {
		return nil, err
	}
	size := "small"
	if len(cores) >= 32 {
		size = "host"
	}
	if err := c.complete(size); err != nil {
		return nil, err
	}
	left := len(cores) - c.Nodes*c.Cores
	if left < 2 {
		return nil, fmt.Errorf("the nodes and two generators need %d cores, and there are %d", c.Nodes*c.Cores+2, len(cores))
	}
	c.Secret = cmp.Or(c.Secret, rand.Text()+rand.Text())
	generators := max(2, left/2)
	for index, n := range append(slices.Repeat([]int{c.Cores}, c.Nodes), slices.Repeat([]int{left / generators}, generators)...) {
		m := &Machine{Job: c.Job, Setup: c.Setup, Machines: slices.Repeat([]string{"127.0.0.1"}, c.Nodes+generators), Index: index, cores: cores[:n]}
		if err := m.prepare(); err != nil {
			return nil, err
		}
		machines, cores = append(machines, m), cores[n:]
	}
	return machines, nil
}

// load does nothing if an earlier run has done it.
func (c *hostCommand) load(ctx context.Context, machines []*Machine) error {
	mark := filepath.Join(c.Dir, loadStage, "what")
	what := fmt.Sprintf("%d nodes from port %d with %d turbines over %s", c.Nodes, c.Port, c.Turbines, c.History)
	if found, err := os.ReadFile(mark); err == nil && string(found) != what {
		return fmt.Errorf("%s has %s, not %s", c.Dir, found, what)
	} else if err == nil {
		return nil
	}
	cores, err := allowedCores()
	if err != nil {
		return err
	}
	all, ctx := errgroup.WithContext(ctx)
	for _, m := range machines[:c.Nodes] {
		unpinned := *m
		unpinned.cores = cores
		all.Go(func() error { return unpinned.takeHistory(ctx) })
	}
	all.Go(func() error { return machines[c.Nodes].loadAndMark(ctx, bench.Part{Of: 1}) })
	if err := all.Wait(); err != nil {
		return err
	}
	return os.WriteFile(mark, []byte(what), 0o600)
}
