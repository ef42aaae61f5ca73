//go:build linux

package main

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/check/affinity"
	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/experiments/compare/rig"
	"github.com/shardline/shardline/internal/node/local"
	"github.com/shardline/shardline/internal/tools/bench"
)

// build is the running cluster of one program.
type build struct {
	*bench.Target
	gateways []*client.Client
	asked    int
}

// spent is what some dashboards took.
type spent struct {
	cpu, wall                        time.Duration
	dashboards, rounds, calls, moved int64
	reads, read                      int64
}

func (s *spent) add(o spent) {
	*s = spent{s.cpu + o.cpu, s.wall + o.wall, s.dashboards + o.dashboards, s.rounds + o.rounds, s.calls + o.calls, s.moved + o.moved, s.reads + o.reads, s.read + o.read}
}

func (s *spent) each(total int64) float64 { return float64(total) / float64(s.dashboards) }

// startAll returns the builds that must be closed, also with an error.
func (c *command) startAll(ctx context.Context) ([]*build, error) {
	builds := make([]*build, len(c.Binaries))
	var group errgroup.Group
	for i, binary := range c.Binaries {
		opts := local.Options{Binary: binary, Nodes: c.Nodes, Dir: filepath.Join(c.Dir, filepath.Base(binary)), Memory: c.Memory << 30}
		if c.Port > 0 {
			opts.Port = c.Port + 2*c.Nodes*i
		}
		if len(c.Pin) > 0 {
			opts.Args = []string{"--cores", "1"}
		}
		if c.Cache != "" {
			opts.Args = append(opts.Args, "--cache", c.Cache)
		}
		target, err := bench.Start(ctx, opts)
		if err != nil {
			group.Go(func() error { return err })
			break
		}
		builds[i] = &build{Target: target}
		group.Go(func() error { return c.prepare(ctx, builds[i]) })
	}
	err := group.Wait()
	return slices.DeleteFunc(builds, func(b *build) bool { return b == nil }), err
}

func (c *command) prepare(ctx context.Context, b *build) error {
	load := bench.DefaultOptions()
	load.Fleet, load.History, load.End, load.LoadOnly = c.fleet, c.History, rig.End, true
	if _, err := bench.Run(ctx, b.Target, load); err != nil {
		return err
	}
	err := rig.WaitFinished(ctx, b.Target)
	if c.Cache == "" {
		err = errors.Join(err, b.Warm())
	}
	for i, node := range b.Local.Nodes() {
		gateway, failed := client.New(client.Config{URLs: []string{node.URL()}})
		b.gateways, err = append(b.gateways, gateway), errors.Join(err, failed)
		if len(c.Pin) > 0 {
			err = errors.Join(err, affinity.Pin(node.PID, c.Pin[i:i+1]))
		}
	}
	return err
}

type asker func(context.Context, *client.Client, *client.ChartRequest) (client.Cost, error)

// answer sends the requests to the nodes in turn.
func (b *build) answer(ctx context.Context, ask asker, requests []client.ChartRequest, atOnce int) (spent, error) {
	var all spent
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(atOnce)
	usage := b.Meter(ctx)
	before, err := rig.CPUTime(b.Target)
	began := time.Now()
	for _, req := range requests {
		gateway := b.gateways[b.asked%len(b.gateways)]
		b.asked++
		group.Go(func() error {
			cost, err := ask(ctx, gateway, &req)
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				all.add(spent{dashboards: 1, rounds: cost.Rounds, calls: cost.Requests, moved: cost.MovedBytes})
			}
			return err
		})
	}
	err = errors.Join(err, group.Wait())
	all.wall = time.Since(began)
	after, failed := rig.CPUTime(b.Target)
	used := usage()
	all.cpu, all.reads, all.read = after-before, int64(used.Reads), int64(used.ReadBytes)
	return all, errors.Join(err, failed)
}
