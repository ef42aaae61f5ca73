package worker

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/query/cache"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/levels"
	"github.com/shardline/shardline/internal/sampling/reference"
	"github.com/shardline/shardline/internal/sampling/reference/awkward"
	"github.com/shardline/shardline/internal/sampling/stitch"
	"github.com/shardline/shardline/internal/storage/home"
	"github.com/shardline/shardline/internal/storage/paged"
	"github.com/shardline/shardline/internal/storage/sides"
)

// replica is a node on real threads, which the simulation cannot stand in for. Each of its groups has the same few series:
// a run with levels, and a head.
type replica struct {
	rpc.Network // what a replica that draws does not use is left nil
	Home
	Store

	endpoint *wire.Endpoint
	spec     stitch.Spec
	views    []home.View
	pages    []map[int64][]byte // of each series
	want     []chart.Line

	mu    sync.Mutex
	crews map[*crew]chan struct{} // each that has read a level, and its signal then
	t     *testing.T
}

const replicaGroups = 4

func newReplica(t *testing.T, method chart.Method) *replica {
	const numSeries, sealed, unsealed, every = 24, 48 << 10, 100, int64(time.Second)
	g, _ := chart.GridOf(method, 0, int64(24*time.Hour), 1500)
	r := &replica{t: t, spec: stitch.Spec{Method: method, Start: g.Start, End: g.End, Step: g.Step, Points: 1500}, crews: map[*crew]chan struct{}{}}
	level, _ := r.spec.Level()
	rng, file := rand.New(rand.NewPCG(1, 1)), &cluster.FileRef{Holders: []cluster.NodeID{r.Self()}}
	for id := range uint32(numSeries) {
		times, values := make([]int64, sealed+unsealed), make([]float64, sealed+unsealed)
		for i := 1; i < len(times); i++ {
			times[i], values[i] = int64(i)*every, values[i-1]+float64(rng.IntN(21)-10)
		}
		run, pages := home.Run{File: file, Last: times[sealed-1], Count: sealed}, map[int64][]byte{}
		var b levels.Builder
		b.Start(run.Count, run.First, run.Last, func(l levels.Level, page int64, data []byte) {
			if l == level {
				pages[page] = slices.Clone(data)
			}
		})
		b.Add(times[:sealed], values[:sealed])
		b.Finish()
		var line chart.Line
		line.T, line.V = reference.OnGrid(method, times, values, g, r.spec.Points)
		r.views = append(r.views, home.View{ID: id, Runs: []home.Run{run}, T: times[sealed:], V: values[sealed:]})
		r.pages, r.want = append(r.pages, pages), append(r.want, line)
	}
	r.endpoint = wire.NewEndpoint(sched.Real, r)
	topology := &cluster.Topology{Groups: make([]cluster.Group, replicaGroups)}
	New(Config{
		Runtime: sched.Real, Net: r, Endpoint: r.endpoint, Topology: func() *cluster.Topology { return topology },
		Home: r, Store: r, Sides: replicaSides{r}, Caches: cache.New(sched.Real, r, nil, 0), Cores: 4,
		Bug: func(err error, stack []byte) { t.Errorf("%v\n%s", err, stack) },
	})
	return r
}

func (*replica) Self() cluster.NodeID       { return 1 }
func (*replica) Handle(string, rpc.Handler) {}
func (*replica) Backlog() time.Duration     { return 0 }
func (*replica) Cold() bool                 { return false }

func (*replica) Read(context.Context, cluster.GroupID, uint64, *home.Selection) (*home.Reading, error) {
	return &home.Reading{}, nil
}

func (r *replica) ReadOnCore(context.Context, cluster.GroupID, uint64, *home.Selection, func(context.Context, func() error) error) (*home.Reading, error) {
	return &home.Reading{Views: r.views}, nil
}

func (*replica) ReadFor(_ context.Context, _ paged.Task, _ []cluster.FileRef, f func([]*slice.File) error) error {
	return f(nil)
}

type replicaSides struct{ *replica }

func (replicaSides) Rule() levels.Rule                           { return levels.Rule{} }
func (replicaSides) Fewest(*cluster.FileRef, levels.Level) int64 { return 0 }

// Read waits for the disk, so that the crew grows, and stops halfway if the call has ended.
func (s replicaSides) Read(ctx context.Context, task paged.Task, _ *sides.Reader, _ []*cluster.FileRef, series uint32, _ levels.Level, first, last int64,
	visit func(int, int64, []byte),
) {
	s.noteCrew(&task.(*shift).call.crew)
	for page := first; page <= last && task.Park(ctx.Err) == nil; page++ {
		visit(0, page, s.pages[series][page])
	}
}

func (r *replica) noteCrew(c *crew) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if done, known := r.crews[c]; known && done != c.done {
		r.t.Error("a crew was begun again, although its last goroutine may still have been unlocking it")
	}
	r.crews[c] = c.done
}

// draw checks each line that the replica draws, and counts them.
func (r *replica) draw(ctx context.Context) (lines int) {
	req := wire.ResolveRequest{Spec: wire.SpecOf(&r.spec), All: true, Draw: 8 << 20}
	for g := range cluster.GroupID(replicaGroups) {
		req.Groups = append(req.Groups, wire.GroupAsk{Group: g})
	}
	body, _ := req.MarshalMsg(nil)
	reply, _, err := r.endpoint.Call(ctx, r.Self(), wire.ResolveMethod, body)
	if err != nil {
		return 0
	}
	defer wire.Recycle(reply.Buffers)
	for _, result := range reply.Results {
		var plan wire.GroupPlan
		if _, err := plan.UnmarshalMsg(result.Data); err != nil {
			r.t.Error(err)
		}
		for _, p := range plan.Series {
			if len(p.Drawn.Line) == 0 {
				continue
			}
			line, err := stitch.NewDrawn(&r.spec, p.Drawn.Line)
			if t, v := line.Result(nil, nil); err != nil || !awkward.Same(t, v, r.want[p.ID].T, r.want[p.ID].V) {
				r.t.Errorf("series %d has a wrong line, or the error %v", p.ID, err)
			}
			lines++
		}
	}
	return lines
}

// The calls share pools, and every other one is given up at some moment, like a hedge that has lost.
func TestDrawingsOutliveNothingThatTheyShare(t *testing.T) {
	for _, method := range []chart.Method{chart.LTTBTime, chart.M4} {
		r := newReplica(t, method)
		var callers sync.WaitGroup
		for range 4 {
			callers.Go(func() {
				for range 25 {
					began := time.Now()
					if got, want := r.draw(t.Context()), replicaGroups*len(r.views); got != want {
						t.Errorf("%s: %d lines were drawn, want %d", method, got, want)
					}
					ctx, cancel := context.WithTimeout(t.Context(), rand.N(time.Since(began)))
					r.draw(ctx)
					cancel()
				}
			})
		}
		callers.Wait()
		if left := r.endpoint.Backlog.Load(); left != 0 {
			t.Errorf("%s: work of %d is left in the backlog", method, left)
		}
	}
}
