package overload

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardline/shardline/internal/api"
	"github.com/shardline/shardline/internal/api/arrowio"
	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/replication/consensus"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/home"
)

const nodes = 6

// rig is a cluster of machines with two cores each.
type rig struct {
	*sim.Fleet
	topology     *cluster.Topology
	cores        []*sim.Cores // of each machine
	running      map[*sim.Process]*server
	gateways     []*sim.Machine // those that clients use
	narrowed     cluster.NodeID // see narrow
	thin         thinLink
	blockedUntil map[[2]cluster.NodeID]time.Duration
	serving      time.Duration // what HTTP takes of a core for each request
	token        string        // see useNamedToken
	homeTuning   home.Tuning
}

type server struct {
	*node.Node
	http.Handler
	guard   *api.Guard
	metrics *prometheus.Registry
}

func simulate(seed uint64, main func(*rig)) sim.Result { return simulateOn(seed, nodes, nodes, main) }

func simulateOn(seed uint64, machines, groups int, main func(*rig)) sim.Result {
	return simulateAs(seed, machines, func(members []cluster.Node) *cluster.Topology {
		return placement.NewTopology(seed, members, groups, 1000*time.Hour)
	}, main)
}

// simulateInCells has three zones, and places devices by their farm.
func simulateInCells(seed uint64, machines int, window time.Duration, main func(*rig)) sim.Result {
	return simulateAs(seed, machines, func(members []cluster.Node) *cluster.Topology {
		for i := range members {
			members[i].Domain = fmt.Sprint("zone-", i%3)
		}
		return placement.NewPlacedTopology(seed, members, machines, window, "farm")
	}, main)
}

func simulateAs(seed uint64, machines int, layOut func([]cluster.Node) *cluster.Topology, main func(*rig)) sim.Result {
	return new(rig).simulate(seed, machines, layOut, main)
}

func (r *rig) simulate(seed uint64, machines int, layOut func([]cluster.Node) *cluster.Topology, main func(*rig)) sim.Result {
	r.running, r.cores = map[*sim.Process]*server{}, make([]*sim.Cores, machines)
	return sim.Simulate(seed, r, func(f *sim.Fleet) {
		members := make([]cluster.Node, machines)
		for i := range members {
			name := fmt.Sprint("node-", i+1)
			members[i], r.cores[i] = cluster.Node{Name: name, Addr: name, Domain: name}, sim.NewCores(2)
		}
		r.Fleet, r.topology = f, layOut(members)
		for range members {
			r.gateways = append(r.gateways, f.Add())
		}
		r.Await(max(5*time.Second, time.Duration(machines)*40*time.Millisecond), r.ready)
		main(r)
	})
}

// Run implements sim.Program.
func (r *rig) Run(ctx context.Context, m *sim.Machine) error {
	p := m.Process
	p.Cores = r.cores[m.ID-1]
	shares := tuning.Split(1 << 30)
	shares.Copies = 0
	metrics := prometheus.NewRegistry()
	n, err := node.Open(node.Config{
		Runtime: p, Net: narrow{m.Net, p, r}, FS: m.FS, Dir: "/data", Log: m.Log, Metrics: metrics,
		Topology: r.topology, Create: m.Starts == 1, Memory: shares, Cores: 2, LogTuning: consensus.Tuning{Hinder: m.Hinder},
		HomeTuning: r.homeTuning,
	})
	if err != nil {
		return err
	}
	guard := api.NewGuard(api.Tokens{}, nil)
	r.running[p] = &server{n, api.New(api.Config{
		Backend: api.Backend{Querier: n.Query, Writer: n.Writer, Seal: n.Leaders.Seal, Groups: func() int { return len(r.topology.Groups) }},
		Runtime: p, Turns: n.Turns, MemoryBytes: shares.Writes, Guard: guard,
	}), guard, metrics}
	if r.token != "" {
		r.requireTokens(p)
	}
	return n.Run(ctx)
}

// Repaired implements sim.Program.
func (*rig) Repaired(*sim.Machine) bool { return true }

func (r *rig) ready() error {
	for _, m := range r.Machines {
		s := r.running[m.Process]
		if s == nil {
			return fmt.Errorf("node %d is down", m.ID)
		}
		if err := errors.Join(s.Ready(), s.CaughtUp()); err != nil {
			return err
		}
	}
	return nil
}

type request struct{ client, path, body string }

type outcome struct {
	status     int
	text       string // of an error
	took, over time.Duration
	retryAfter time.Duration
}

// start sends a request through any gateway, and calls done in that node's process.
func (r *rig) start(req request, done func(outcome)) {
	w := r.World
	p := r.gateways[w.Rand.IntN(len(r.gateways))].Process
	p.Go(func() {
		in, out, began := httptest.NewRequest(http.MethodPost, "http://localhost"+req.path, strings.NewReader(req.body)), httptest.NewRecorder(), w.Now()
		in.Header.Set("X-Shardline-Client", req.client)
		in.Header.Set("Accept", arrowio.ContentType)
		in.Header.Set("Authorization", "Bearer "+r.token)
		p.Spend(r.serving)
		r.running[p].ServeHTTP(out, in)
		o := outcome{status: out.Code, took: w.Now() - began, over: w.Now()}
		if o.status >= 300 {
			o.text = out.Body.String()
			o.retryAfter, _ = time.ParseDuration(out.Header().Get("Retry-After") + "s")
		}
		done(o)
	})
}

func (r *rig) do(req request) (o outcome) {
	r.start(req, func(got outcome) { o = got })
	for o.status == 0 {
		r.Sleep(5 * time.Millisecond)
	}
	return o
}

func (r *rig) must(req request) {
	if o := r.do(req); o.status >= 300 {
		r.Must(fmt.Errorf("%s: %d %s", req.path, o.status, o.text))
	}
}

// capacity returns the requests a second that are answered while so many are always open.
func (r *rig) capacity(open int, next func() request) float64 {
	const lasting = 3 * time.Second
	began, answered := r.World.Now(), 0
	var again func(outcome)
	again = func(o outcome) {
		if o.over > began+lasting {
			open--
			return
		}
		if o.status != 0 && o.status < 300 {
			answered++
		}
		r.start(next(), again)
	}
	for range open {
		again(outcome{})
	}
	r.Await(time.Minute, func() error { return stillOpen(open) })
	return float64(answered) / lasting.Seconds()
}

func stillOpen(n int) error {
	if n > 0 {
		return fmt.Errorf("%d requests are open", n)
	}
	return nil
}

// stream is requests that come at random moments, whatever becomes of them.
type stream struct {
	rate float64
	next func() request

	answered, refused []outcome
}

// offer runs the streams for some time, and waits for their last requests. Each must be answered or refused.
func (r *rig) offer(lasting time.Duration, streams ...*stream) {
	w := r.World
	end, open := w.Now()+lasting, 0
	for _, s := range streams {
		w.Main().Go(func() {
			for ; w.Now() < end; r.Sleep(time.Duration(w.Rand.ExpFloat64() / s.rate * float64(time.Second))) {
				open++
				r.start(s.next(), func(o outcome) {
					open--
					switch {
					case o.status < 300:
						s.answered = append(s.answered, o)
					case strings.Contains(o.text, `"code":"overloaded"`):
						s.refused = append(s.refused, o)
					default:
						w.Failf("after %v: %d %.400s", o.took, o.status, o.text)
					}
				})
			}
		})
	}
	r.Sleep(lasting)
	r.Await(time.Minute, func() error { return stillOpen(open) })
}

func slowest(outcomes []outcome) (took time.Duration) {
	for _, o := range outcomes {
		took = max(took, o.took)
	}
	return took
}

// rateBetween returns the answers a second in a stretch of time.
func (s *stream) rateBetween(from, to time.Duration) float64 {
	inside := slices.DeleteFunc(slices.Clone(s.answered), func(o outcome) bool { return o.over < from || o.over >= to })
	return float64(len(inside)) / (to - from).Seconds()
}
