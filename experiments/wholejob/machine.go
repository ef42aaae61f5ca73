//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/tools/bench"
)

// Setup says what runs, and where its files go.
type Setup struct {
	Binary   string   `required:"" type:"existingfile" help:"The shardline program that the nodes run."`
	Dir      string   `required:"" type:"path" help:"Keeps the loaded cluster for later runs."`
	Out      string   `type:"path" help:"Gets the nodes' logs and the generators' figures (default: out, in --dir)."`
	Port     int      `default:"8400" help:"The first of two ports for each node."`
	NodeFlag []string `sep:"none" placeholder:"FLAG" help:"One more flag for each node."`
	Secret   string   `env:"SHARDLINE_SECRET" help:"The cluster's secret, from which its token is made too. Separate machines need it."`
}

// Machine is one of those that take part. The first run the nodes. A quarter of the others open dashboards, and the rest
// post, so that a tick of posts never delays a dashboard in its generator.
type Machine struct {
	Job      `embed:""`
	Setup    `embed:""`
	Machines []string `required:"" help:"The names of all machines: the nodes', and then at least two for generators."`
	Index    int      `required:"" help:"This machine's place among them, from 0."`

	cores string // of a machine that is only some cores of this one, as taskset lists them
}

func (m *Machine) prepare() error {
	if err := m.complete("full"); err != nil {
		return err
	}
	if m.Secret == "" || len(m.Machines) < m.Nodes+2 || m.Index < 0 || m.Index >= len(m.Machines) {
		return fmt.Errorf("give --secret, at least %d --machines, and an --index among them", m.Nodes+2)
	}
	if m.Out == "" {
		m.Out = filepath.Join(m.Dir, "out")
	}
	return os.MkdirAll(m.Out, 0o750)
}

func (m *Machine) connect() (*bench.Target, error) {
	var urls []string
	for node := range m.Nodes {
		urls = append(urls, m.operator(node).URL)
	}
	return bench.Connect(client.Config{URLs: urls, Token: m.token()})
}

// until repeats try, and says now and then what it waits for.
func until(ctx context.Context, try func() error) error {
	for n := 1; ; n++ {
		err := try()
		if err == nil || ctx.Err() != nil {
			return errors.Join(err, context.Cause(ctx))
		}
		if n%100 == 0 {
			log.Println("waiting:", err)
		}
		time.Sleep(300 * time.Millisecond)
	}
}

func (m *Machine) awaitReady(ctx context.Context) error {
	return until(ctx, func() (err error) {
		for node := 0; node < m.Nodes && err == nil; node++ {
			err = m.operator(node).Check(ctx, "/ready")
		}
		return err
	})
}

type loadCommand struct {
	Machine `embed:""`
}

func (c *loadCommand) Run(ctx context.Context) error {
	if err := c.prepare(); err != nil {
		return err
	}
	if c.Index >= c.Nodes {
		return c.loadHistory(ctx, bench.Part{Index: c.Index - c.Nodes, Of: min(len(c.Machines)-c.Nodes, c.Turbines)})
	}
	return c.takeHistory(ctx)
}

func (m *Machine) loadHistory(ctx context.Context, part bench.Part) error {
	o, err := m.viewing(part)
	if err = errors.Join(err, m.awaitReady(ctx)); err != nil || part.Index >= part.Of {
		return err
	}
	target, err := m.connect()
	if err != nil {
		return err
	}
	defer target.Close()
	o.LoadOnly, o.Workers = true, max(2, m.Nodes*m.Cores*3/2/part.Of)
	if _, err := bench.Run(ctx, target, o); err != nil {
		return err
	}
	log.Println("the history is loaded")
	_, err = target.Write(ctx, fmt.Appendf(nil, "wholejob,part=%d loaded=%d 1", part.Index, part.Of), client.WriteOptions{})
	return err
}

// takeHistory runs this machine's node until all parts are loaded, and have their tiers and levels.
func (m *Machine) takeHistory(ctx context.Context) error {
	target, err := m.connect()
	if err != nil {
		return err
	}
	defer target.Close()
	return m.withNode(ctx, m.nodeDir("loaded"), func(ctx context.Context, _ *os.Process) error {
		own := m.operator(m.Index)
		err := until(ctx, func() error {
			if m.Index == 0 && own.Check(ctx, "/health") != nil {
				return errors.Join(errors.New("no cluster yet"), own.Create(ctx, admin.Creation{Nodes: m.Nodes, PlaceBy: m.full().placeBy}))
			}
			if err := m.backgroundWork(ctx); err != nil { // first, as a node that serves queries is slow over that
				return err
			}
			if m.Index == 0 {
				return m.markFinished(ctx, target)
			}
			return marked(ctx, target, "finished")
		})
		time.Sleep(3 * time.Second) // for the others to see the mark
		return err
	})
}

// marked looks for points whose value is their own number.
func marked(ctx context.Context, target *bench.Target, name string) error {
	req := &client.ChartRequest{}
	req.Selectors, req.Start, req.End = []string{name + `{_measurement="wholejob"}`}, client.Nanos(0), client.Nanos(time.Now().UnixNano())
	answer, err := target.Chart(ctx, req)
	if err == nil && (len(answer.Lines) == 0 || float64(len(answer.Lines)) < answer.Lines[0].V[0]) {
		return fmt.Errorf("the history is not %s", name)
	}
	return err
}

func (m *Machine) markFinished(ctx context.Context, target *bench.Target) error {
	if err := marked(ctx, target, "loaded"); err != nil {
		return err
	}
	for range 3 { // the leaders' reports lag
		time.Sleep(time.Second)
		if err := m.backgroundWork(ctx); err != nil {
			return err
		}
	}
	_, err := target.Write(ctx, []byte("wholejob finished=1 1"), client.WriteOptions{})
	return err
}

// backgroundWork returns an error while some is left.
func (m *Machine) backgroundWork(ctx context.Context) error {
	status, err := m.operator(m.Index).Status(ctx)
	if err == nil && status.UnfinishedBytes+status.UnsummedFiles+status.Moving > 0 {
		return fmt.Errorf("%d MB lack tiers, %d files lack levels, and %d are moving", status.UnfinishedBytes/1e6, status.UnsummedFiles, status.Moving)
	}
	return err
}

type runCommand struct {
	Machine `embed:""`
	At      int64 `required:"" help:"The Unix time at which the warm-up begins, by clocks that agree. Leave a minute for the nodes to start."`
}

func (c *runCommand) Run(ctx context.Context) error {
	if err := c.prepare(); err != nil {
		return err
	}
	script := c.script(time.Unix(c.At, 0))
	if c.Index >= c.Nodes {
		return c.generate(ctx, script)
	}
	return c.serve(ctx, func() *bench.Script { return script })
}

// serve runs a copy of this machine's loaded node, and pauses it when the script says so.
func (m *Machine) serve(ctx context.Context, awaitScript func() *bench.Script) error {
	dir := m.nodeDir("run")
	if err := errors.Join(os.RemoveAll(dir), copyNode(m.nodeDir("loaded"), dir)); err != nil {
		return err
	}
	err := m.withNode(ctx, dir, func(ctx context.Context, node *os.Process) (failed error) {
		script := awaitScript()
		err := script.Follow(ctx, func(i int) {
			if slices.Contains(script.Periods[i].Paused, m.Index) {
				from, to := script.Pause(i)
				time.Sleep(time.Until(from))
				failed = errors.Join(failed, node.Signal(syscall.SIGSTOP))
				if script.Periods[i].PauseFor == forGood {
					return
				}
				time.Sleep(time.Until(to))
				failed = errors.Join(failed, node.Signal(syscall.SIGCONT))
			}
		})
		time.Sleep(5 * time.Second) // for the last dashboards
		return errors.Join(err, failed, node.Kill())
	})
	return errors.Join(err, os.RemoveAll(dir))
}

func (m *Machine) generate(ctx context.Context, script *bench.Script) error {
	index, generators := m.Index-m.Nodes, len(m.Machines)-m.Nodes
	viewers := min(max(1, generators/4), m.Turbines)
	o, err := m.viewing(bench.Part{Index: index, Of: viewers})
	if index >= viewers {
		o, err = m.posting(bench.Part{Index: index - viewers, Of: generators - viewers})
	}
	var files syscall.Rlimit
	if err == nil && syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) == nil && files.Cur < uint64(o.Fleet.Devices()/o.Part.Of*5/4) {
		return fmt.Errorf("a generator may open only %d files, and has a connection for each turbine: use more generators", files.Cur)
	}
	starting, cancel := context.WithDeadline(ctx, script.Start)
	defer cancel()
	if err = errors.Join(err, m.awaitReady(starting)); err != nil {
		return err
	}
	target, err := m.connect()
	if err != nil {
		return err
	}
	defer target.Close()
	o.Workers = 16
	tally, err := script.Play(ctx, target, o)
	if err != nil {
		return err
	}
	text, err := json.Marshal(result{Job: m.Job, Start: script.Start, Generators: generators, Cores: runtime.GOMAXPROCS(0), Tally: tally})
	if err != nil {
		return err
	}
	return os.WriteFile(m.resultFile(), text, 0o600)
}

func (m *Machine) resultFile() string {
	return filepath.Join(m.Out, fmt.Sprintf("generator-%d.json", m.Index-m.Nodes))
}
