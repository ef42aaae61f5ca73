//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/tools/bench"
)

// Setup says what runs, and where its files go.
type Setup struct {
	Binary   string   `required:"" type:"existingfile" help:"The shardline program that the nodes run."`
	Dir      string   `required:"" type:"path" help:"Keeps the loaded cluster for later runs."`
	Out      string   `type:"path" help:"Gets the nodes' logs and the machines' records (default: out, in --dir)."`
	Port     int      `default:"8400" help:"The first of two ports for each node."`
	NodeFlag []string `sep:"none" placeholder:"FLAG" help:"One more flag for each node."`
	Profile  bool     `help:"Save each node's CPU profiles, of each period's burst and of its calm."`
	Secret   string   `env:"SHARDLINE_SECRET" help:"The cluster's secret, from which its token is made too. Separate machines need it."`
}

// Machine is one of those that take part. The first run the nodes. Half of the others open dashboards, and the rest
// post, so that a tick of posts never delays a dashboard in its generator.
type Machine struct {
	Job      `embed:""`
	Setup    `embed:""`
	Machines []string `required:"" help:"The names of all machines: the nodes', and then at least two for generators."`
	Index    int      `required:"" help:"This machine's place among them, from 0."`

	cores []int // that its node or generator runs on
}

// The stages, which name the nodes' directories and the machines' records.
const loadStage, runStage = "loaded", "run"

// allowedCores returns those that this program may use.
func allowedCores() (cores []int, err error) {
	var allowed unix.CPUSet
	err = unix.SchedGetaffinity(0, &allowed)
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, err
}

func (m *Machine) prepare() (err error) {
	if err := m.complete("lean"); err != nil {
		return err
	}
	if m.Secret == "" || len(m.Machines) < m.Nodes+2 || m.Index < 0 || m.Index >= len(m.Machines) {
		return fmt.Errorf("give --secret, at least %d --machines, and an --index among them", m.Nodes+2)
	}
	if m.Out == "" {
		m.Out = filepath.Join(m.Dir, "out")
	}
	if m.cores == nil {
		if m.cores, err = allowedCores(); m.Index < m.Nodes {
			m.cores = m.cores[max(0, len(m.cores)-m.Cores):]
		}
	}
	return errors.Join(err, os.MkdirAll(m.Out, 0o750))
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
		return c.loadAndMark(ctx, c.part())
	}
	return c.takeHistory(ctx)
}

// part returns a generator's share of the history.
func (m *Machine) part() bench.Part {
	return bench.Part{Index: m.Index - m.Nodes, Of: len(m.Machines) - m.Nodes}
}

// loadHistory stores and seals what is missing, up to the present.
func (m *Machine) loadHistory(ctx context.Context, part bench.Part) error {
	if err := m.awaitReady(ctx); err != nil {
		return err
	}
	target, err := m.connect()
	if err != nil {
		return err
	}
	defer target.Close()
	for _, a := range slices.Backward(m.archives()) {
		share := bench.Part{Index: part.Index, Of: min(part.Of, a.devices)}
		o, err := m.viewing(a, share)
		if err == nil && share.Index < share.Of {
			o.LoadOnly, o.Workers = true, max(2, m.Nodes*m.Cores*3/2/share.Of)
			_, err = bench.Run(ctx, target, o)
		}
		if err != nil {
			return err
		}
		log.Printf("the history of %s is loaded", a.fleet)
	}
	return nil
}

func (m *Machine) loadAndMark(ctx context.Context, part bench.Part) error {
	if err := m.loadHistory(ctx, part); err != nil {
		return err
	}
	target, err := m.connect()
	if err != nil {
		return err
	}
	defer target.Close()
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
	return m.withNode(ctx, loadStage, func(ctx context.Context, n *node) error {
		own, began, samples := m.operator(m.Index), time.Now(), m.observe(ctx, n.processID)
		err := until(ctx, func() error {
			if m.Index == 0 && own.Check(ctx, "/health") != nil {
				return errors.Join(errors.New("no cluster yet"), own.Create(ctx, admin.Creation{Nodes: m.Nodes, PlaceBy: m.target().placeBy}))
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
		return errors.Join(err, m.save(loadStage, record{Start: began, Samples: samples()}))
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
	if err == nil && status.Placement.Transferring {
		return errors.New("devices are moving")
	}
	return err
}

type runCommand struct {
	Machine `embed:""`
	At      int64 `required:"" help:"The Unix time at which the warm-up begins, by clocks that agree. Leave a minute for the nodes to start."`
	Current bool  `hidden:"" help:"The history has just been brought up to the present."`
}

func (c *runCommand) Run(ctx context.Context) error {
	if err := c.prepare(); err != nil {
		return err
	}
	script := c.script(time.Unix(c.At, 0))
	if c.Index < c.Nodes {
		return c.serve(ctx, func() *bench.Script { return script })
	}
	if !c.Current {
		if err := c.catchUp(ctx, script); err != nil {
			return err
		}
	}
	return c.generate(ctx, script)
}

// catchUp seals what has passed since the loading, before any post is sent. Left in the heads, which are otherwise at most
// ten minutes old, it would make each run harder than the one before.
func (m *Machine) catchUp(ctx context.Context, script *bench.Script) error {
	const generatorsStart = 12 * time.Second // before the script
	ctx, cancel := context.WithDeadline(ctx, script.Start.Add(-generatorsStart))
	defer cancel()
	if err := m.loadHistory(ctx, m.part()); err != nil {
		return fmt.Errorf("the history was not up to date %s before the start: %w", generatorsStart, err)
	}
	<-ctx.Done()
	return nil
}

// nodesStop returns when they do, which leaves time for the last answers.
func nodesStop(script *bench.Script) time.Time {
	return script.Begins(len(script.Periods)).Add(10 * time.Second)
}

// serve runs a copy of this machine's loaded node through the script.
func (m *Machine) serve(ctx context.Context, awaitScript func() *bench.Script) error {
	dir := m.nodeDir(runStage)
	if err := errors.Join(os.RemoveAll(dir), copyNode(m.nodeDir(loadStage), dir)); err != nil {
		return err
	}
	err := m.withNode(ctx, runStage, func(ctx context.Context, n *node) error {
		script := awaitScript()
		during, stop := context.WithDeadline(ctx, nodesStop(script))
		defer stop()
		var beside sync.WaitGroup
		beside.Go(func() { n.keepCold(during) })
		beside.Go(func() { n.lag(during, script) })
		if m.Profile {
			beside.Go(func() { n.profile(during, script) })
		}
		samples := m.observe(during, n.processID)
		err := n.suffer(during, script)
		beside.Wait()
		n.stop(syscall.SIGKILL)
		charts, unread := readCharts(n.log.Name())
		return errors.Join(err, context.Cause(ctx), unread, m.save(runStage, record{Start: script.Start, Samples: samples(), Charts: charts}))
	})
	return errors.Join(err, os.RemoveAll(dir))
}

// loads returns what this machine's generator plays side by side.
func (m *Machine) loads() (loads []bench.Options, err error) {
	index, generators := m.Index-m.Nodes, len(m.Machines)-m.Nodes
	viewers := min(max(1, generators/2), m.Turbines)
	if index < viewers {
		for _, a := range m.archives() {
			o, err := m.viewing(a, bench.Part{Index: index, Of: viewers})
			if err != nil {
				return nil, err
			}
			loads = append(loads, o)
		}
		return loads, nil
	}
	o, err := m.posting(bench.Part{Index: index - viewers, Of: generators - viewers})
	var files syscall.Rlimit
	if err == nil && syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) == nil && files.Cur < uint64(o.Fleet.Devices()/o.Part.Of*5/4) {
		return nil, fmt.Errorf("a generator may open only %d files, and has a connection for each turbine: use more generators", files.Cur)
	}
	return []bench.Options{o}, err
}

func (m *Machine) generate(ctx context.Context, script *bench.Script) error {
	loads, err := m.loads()
	starting, cancel := context.WithDeadline(ctx, script.Start)
	defer cancel()
	if err = errors.Join(err, m.awaitReady(starting)); err != nil {
		return err
	}
	samples := m.observe(ctx, os.Getpid)
	tallies := make([]*bench.Tally, len(loads))
	all, playing := errgroup.WithContext(ctx)
	for i, o := range loads {
		all.Go(func() error {
			target, err := m.connect()
			if err != nil {
				return err
			}
			defer target.Close()
			o.Workers = 16
			tallies[i], err = script.Play(playing, target, o)
			return err
		})
	}
	if err := all.Wait(); err != nil {
		return err
	}
	err = m.save(runStage, record{Start: script.Start, Samples: samples(), Tallies: tallies})
	// A next run's generator would take these nodes for its own, and fill in their history instead.
	sleepUntil(ctx, nodesStop(script).Add(2*time.Second))
	return err
}
