//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/shardline/shardline/check/affinity"
	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/experiments/compare/rig"
	"github.com/shardline/shardline/internal/node/local"
	"github.com/shardline/shardline/internal/tools/bench"
	"github.com/shardline/shardline/internal/tools/fleet"
)

// cluster is a set-up that runs, with its history loaded.
type cluster struct {
	setup
	*bench.Target // its gateways

	gatewayURLs []string
	backlog     bool
	dir         string
	pids        []int
	cores       int // of all nodes
	loaded      bench.Options
	stopEvict   func()
	roles       []role // to trace
}

func (c *command) start(ctx context.Context) (*cluster, error) {
	s := setups[c.Setup]
	s.nodes, s.devices, s.writers, s.cacheMiB = cmp.Or(c.Nodes, s.nodes), cmp.Or(c.Devices, s.devices), cmp.Or(c.Writers, s.writers), cmp.Or(c.Cache, s.cacheMiB)
	s.gateways = min(s.nodes, cmp.Or(c.Gateways, s.gateways))
	cores := affinity.Cores()
	shared := len(cores) - c.OwnCores
	if shared < 1 || s.pinned && shared < s.nodes {
		return nil, fmt.Errorf("%d cores are too few", len(cores))
	}
	flags := []string{"--cores", "1"}
	if s.cacheMiB > 0 && !c.PageCache {
		flags = append(flags, "--cache", fmt.Sprint(s.cacheMiB, "MiB"))
	}
	nodes, err := local.Start(ctx, local.Options{
		Binary: c.Binary, Nodes: s.nodes, Dir: filepath.Join(c.Dir, "nodes"), Port: c.Port, Groups: c.Groups, Memory: s.memoryMiB << 20, Args: flags,
	})
	if err != nil {
		return nil, err
	}
	cl := &cluster{setup: s, gatewayURLs: nodes.URLs()[s.nodes-s.gateways:], backlog: c.Backlog, dir: c.Dir, cores: shared, stopEvict: func() {}}
	if cl.Target, err = bench.Connect(client.Config{URLs: cl.gatewayURLs, OnlyURLs: true}); err != nil {
		nodes.Stop()
		return nil, err
	}
	cl.Local = nodes
	if err = cl.load(ctx); err == nil && c.Trace {
		cl.roles, err = cl.findRoles(ctx)
	}
	for i, n := range nodes.Nodes() {
		cl.pids = append(cl.pids, n.PID)
		if s.pinned {
			cl.cores, err = s.nodes, errors.Join(err, affinity.Pin(n.PID, cores[i:i+1]))
		} else {
			err = errors.Join(err, affinity.Pin(n.PID, cores[:shared]))
		}
	}
	if c.OwnCores > 0 {
		err = errors.Join(err, affinity.Pin(os.Getpid(), cores[shared:]))
	}
	if err != nil {
		cl.Close()
		return nil, err
	}
	runtime.GOMAXPROCS(c.OwnCores)
	if c.PageCache {
		cl.stopEvict = limitPageCache(ctx, cl.pids, 2*s.cacheMiB<<20)
	}
	return cl, nil
}

func (c *cluster) Close() {
	c.stopEvict()
	c.Target.Close()
}

// load returns once the history's files have their tiers and side files.
func (c *cluster) load(ctx context.Context) (err error) {
	c.loaded = bench.DefaultOptions()
	o := &c.loaded
	o.History, o.End, o.Uniform, o.Checks = length(c.history), rig.End, true, 1
	if o.Fleet, err = fleet.New(c.fleet, c.devices, o.Seed); err != nil {
		return err
	}
	load := *o
	load.LoadOnly, o.NoLoad = true, true
	if _, err := bench.Run(ctx, c.Target, load); err != nil {
		return err
	}
	for {
		status, err := c.Local.Admin(0).Status(ctx)
		if err != nil || status.UnfinishedBytes+status.UnsummedFiles == 0 {
			return err
		}
		time.Sleep(time.Second)
	}
}

// signal reaches all nodes but one gateway.
func (c *cluster) signal(signal os.Signal) (err error) {
	for i := range c.nodes - 1 {
		err = errors.Join(err, c.Local.Signal(i, signal))
	}
	return err
}

// use is what some processes have taken.
type use struct {
	cpu  time.Duration
	disk bench.DiskReads
}

func (c *cluster) used(pids ...int) (u use) {
	const tick = 10 * time.Millisecond
	for _, pid := range pids {
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid)) // a node that has ended shows in the failures
		_, after, _ := strings.Cut(string(stat), ") ")
		if fields := strings.Fields(after); len(fields) > 12 {
			user, _ := strconv.Atoi(fields[11])
			system, _ := strconv.Atoi(fields[12])
			u.cpu += time.Duration(user+system) * tick
		}
	}
	u.disk, _ = bench.ReadsOf(c.dir, pids...)
	return u
}
