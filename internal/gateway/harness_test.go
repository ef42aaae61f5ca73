package gateway

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/admission/gate"
	"github.com/shardline/shardline/internal/admission/pace"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/net/liveness"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/net/scatter"
	"github.com/shardline/shardline/internal/query/cache"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/query/worker"
	"github.com/shardline/shardline/internal/sampling/reference"
	"github.com/shardline/shardline/internal/sampling/reference/awkward"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/home"
	"github.com/shardline/shardline/internal/storage/paged"
)

// world is real Engines on a simulated network, over a fixed data set.
type world struct {
	*sim.World
	rng     *rand.Rand
	net     *sim.Network
	topo    *cluster.Topology
	cut     cluster.Cut
	labeled cluster.Cut // nil if the control group does not know
	floor   uint64
	holds   int
	nodes   []*testNode // by NodeID-1
	stored  []*stored   // by series ID
	files   map[cluster.FileID]*slice.File
	refs    []*cluster.FileRef
	lost    map[cluster.FileID]bool // damaged on every holder

	byName              map[series.Series]*stored // if set, speeds up reads of exact series
	leaderlessTil       time.Duration             // no cut can be read before this
	sliceReads, fetches int
	fetchedBytes        int
	scanTime            time.Duration // of each group
	labelReads          int
	readsHeads          func(*home.Selection) error // may be nil
	sealsAsked          int
	seal                func() // nil if seals hang
	claimsLevels        bool   // see lostSides
	mostRuns, cutReads  int    // see limitRuns
}

type stored struct {
	t    []int64
	v    []float64
	view home.View
	kept *home.View // if set, what a read with KeepSealed gives
}

// testNode is a node's Control, Home and Store.
type testNode struct {
	buggy    bool // its tasks panic
	w        *world
	id       cluster.NodeID
	process  *sim.Process
	endpoint *sim.Endpoint
	gateway  *Gateway
	worker   *worker.Worker
	turns    *gate.Cores   // of its worker
	drained  bool          // it has given up its replicas
	behind   bool          // its replicas never reach the cut
	damaged  bool          // all its files are
	diskWait time.Duration // for each read of files
	disk     *testDisk     // may be nil
	headCost time.Duration // CPU time for each series whose head is sampled
	scanTime time.Duration // of each group, beyond the world's
	listWait time.Duration // that each listing spends in a queue
	unsealed bool          // it has yet to apply the seal that stored.kept comes of
}

func newWorld(seed uint64, nodes, groups int) *world { return newWorldOfCores(seed, nodes, groups, 2) }

func newWorldOfCores(seed uint64, nodes, groups, cores int) *world {
	w := &world{
		World: sim.NewWorld(seed), rng: rand.New(rand.NewPCG(seed, 1)), topo: &cluster.Topology{ClusterID: 77, ClusterVersion: cluster.NewestVersion},
		files: map[cluster.FileID]*slice.File{}, lost: map[cluster.FileID]bool{},
	}
	w.net = w.NewNetwork()
	w.net.MinDelay, w.net.MaxDelay = 100*time.Microsecond, 200*time.Microsecond
	for i := range nodes {
		n := &testNode{w: w, id: cluster.NodeID(i + 1), process: w.NewProcess()}
		n.endpoint = w.net.Attach(n.id, n.process)
		endpoint, caches := wire.NewEndpoint(n.process, n.endpoint), cache.New(n.process, n.endpoint, pace.New(n.process, nil, nil), 96<<20)
		peers := liveness.New(liveness.Config{Runtime: n.process, Net: n.endpoint, Cores: cores, Load: endpoint.Load})
		n.turns = gate.NewCores(n.process, cores)
		n.worker = worker.New(worker.Config{
			Runtime: n.process, Net: rpc.Metered{Network: n.endpoint}, Endpoint: endpoint, Topology: n.Topology, Home: n, Store: testStore{n}, Sides: lostSides{w}, Caches: caches, Peers: peers, Cores: cores,
			Turns: n.turns,
			Bug: func(err error, stack []byte) {
				if !n.buggy {
					w.Failf("%v\n%s", err, stack)
				}
			},
		})
		n.gateway = New(Config{
			Runtime: n.process, Net: n.endpoint, Endpoint: endpoint, Control: n, Home: n, Caches: caches, MemoryBytes: 160 << 20, Cores: cores,
			Scatter: scatter.New(n.process, peers),
		})
		w.nodes, w.topo.Nodes = append(w.nodes, n), append(w.topo.Nodes, cluster.Node{ID: n.id})
	}
	for range groups {
		w.topo.Groups, w.cut = append(w.topo.Groups, cluster.Group{Replicas: w.someNodes()}), append(w.cut, 100)
	}
	return w
}

func (w *world) someNodes() (ids []cluster.NodeID) {
	for _, i := range w.rng.Perm(len(w.nodes))[:min(cluster.Copies, len(w.nodes))] {
		ids = append(ids, cluster.NodeID(i+1))
	}
	return ids
}

func (w *world) run(t *testing.T, main func()) {
	t.Helper()
	if err := w.Run(main); err != nil {
		t.Fatal(err)
	}
}

// add stores a series, in the files that fileOf names for each point. A negative file is the head.
func (w *world) add(name string, t []int64, v []float64, fileOf func(i int) int, holdersOf func(file int) []cluster.NodeID) *stored {
	id := uint32(len(w.stored))
	s := &stored{t: t, v: v}
	s.view = home.View{ID: id, Series: series.Series{Name: name, Device: series.NewDevice(map[string]string{"id": strconv.Itoa(int(id))})}}
	var times [][]int64
	var values [][]float64
	for i := range t {
		f := fileOf(i)
		if f < 0 {
			s.view.T, s.view.V = append(s.view.T, t[i]), append(s.view.V, v[i])
			continue
		}
		for len(times) <= f {
			times, values = append(times, nil), append(values, nil)
		}
		times[f], values[f] = append(times[f], t[i]), append(values[f], v[i])
	}
	for f := range times {
		if len(times[f]) == 0 {
			continue
		}
		var b slice.Builder
		b.Add(id, times[f], values[f])
		data := b.Finish()
		file, err := slice.Open(data)
		if err != nil {
			panic(err)
		}
		ref := &cluster.FileRef{ID: cluster.FileID{Job: uint64(len(w.refs))}, Size: int64(len(data)), Holders: holdersOf(f)}
		w.files[ref.ID], w.refs = file, append(w.refs, ref)
		s.view.Runs = append(s.view.Runs, home.Run{File: ref, First: times[f][0], Last: times[f][len(times[f])-1], Count: int64(len(times[f]))})
	}
	slices.SortFunc(s.view.Runs, func(a, b home.Run) int { return cmp.Compare(a.First, b.First) })
	w.stored = append(w.stored, s)
	return s
}

// addWalks stores random walks at times 0, 1, ..., in equal slices on random holders and then a head.
func (w *world) addWalks(name string, count, slices, perSlice, head int) {
	for range count {
		t, v := make([]int64, slices*perSlice+head), make([]float64, slices*perSlice+head)
		for i := 1; i < len(t); i++ {
			t[i], v[i] = int64(i), v[i-1]+float64(w.rng.IntN(21)-10)
		}
		w.add(name, t, v, func(i int) int {
			if i >= slices*perSlice {
				return -1
			}
			return i / perSlice
		}, func(int) []cluster.NodeID { return w.someNodes() })
	}
}

func (n *testNode) Topology() *cluster.Topology { return n.w.topo }
func (n *testNode) KnownCut() cluster.Cut       { return nil }

func (n *testNode) Hold(context.Context, cluster.Cut) error { return nil }

func (n *testNode) SealGroup(ctx context.Context, _ cluster.GroupID, _ uint64) error {
	if n.w.sealsAsked++; n.w.seal == nil {
		return n.process.Wait(ctx, nil, sched.Forever)
	}
	n.w.seal()
	return nil
}

func (n *testNode) KeepHolding(ctx context.Context, _ cluster.Cut, _ bool) error {
	n.w.holds++
	defer func() { n.w.holds-- }()
	return n.process.Wait(ctx, nil, sched.Forever)
}

func (n *testNode) ReadCut(context.Context) (cluster.Cut, error) {
	if wait := n.w.leaderlessTil - n.w.Now(); wait > 0 {
		n.process.Sleep(wait)
	}
	return n.w.cut, nil
}

func (n *testNode) Labeled() cluster.Cut { return n.w.labeled }

func (n *testNode) Labels(group cluster.GroupID, _ uint64, _ int) (hashes []uint32, floor uint64, _ error) {
	n.w.labelReads++
	for _, s := range n.w.stored {
		if device := s.view.Series.Device; cluster.HomeOf(device, len(n.w.cut)) == group {
			for name, value := range series.Labels(device) {
				hashes = append(hashes, series.Label{Name: name, Value: value}.Hash())
			}
		}
	}
	slices.Sort(hashes)
	return hashes, n.w.floor, nil
}

func (n *testNode) ReadOnCore(ctx context.Context, group cluster.GroupID, index uint64, sel *home.Selection,
	offCore func(context.Context, func() error) error,
) (*home.Reading, error) {
	if sel.NamesOnly && n.listWait > 0 {
		_ = offCore(ctx, func() error {
			_ = n.process.Wait(ctx, nil, n.listWait)
			return ctx.Err()
		})
	}
	if len(sel.Selectors) == 0 {
		return n.Read(ctx, group, index, sel)
	}
	if err := n.scan(ctx, sel.Trial, offCore); err != nil {
		return nil, err
	}
	return n.Read(ctx, group, index, sel)
}

func (n *testNode) Read(ctx context.Context, group cluster.GroupID, index uint64, sel *home.Selection) (*home.Reading, error) {
	reading, err := n.read(ctx, group, index, sel)
	if err == nil && sel.Visit != nil {
		sel.Visit(reading.Views)
		reading.Views = nil
	}
	return reading, err
}

func (n *testNode) read(ctx context.Context, group cluster.GroupID, index uint64, sel *home.Selection) (*home.Reading, error) {
	switch {
	case n.drained:
		return nil, cluster.Errorf(cluster.Unavailable, "the node has no replica of group %d", group)
	case !slices.Contains(n.w.topo.Groups[group].Replicas, n.id):
		n.w.Failf("node %d was asked to read group %d", n.id, group)
	case n.behind:
		return nil, n.process.Wait(ctx, nil, sched.Forever)
	case index < n.w.floor:
		return nil, cluster.Errorf(cluster.SnapshotExpired, "expired")
	case len(sel.IDs) > 0 && sel.Layout != 9:
		n.w.Failf("a head was read again without its layout")
	}
	if len(sel.IDs) > 0 && n.w.readsHeads != nil {
		if err := n.w.readsHeads(sel); err != nil {
			return nil, err
		}
	}
	if len(sel.IDs) > 0 {
		n.process.Sleep(n.headCost * time.Duration(len(sel.IDs)))
	}
	reading := &home.Reading{Layout: 9}
	if len(sel.Selectors)+len(sel.Exact)+len(sel.IDs) == 0 {
		return reading, nil
	}
	candidates := n.w.stored
	if len(sel.Selectors)+len(sel.IDs) == 0 && n.w.byName != nil {
		candidates = nil
		for _, name := range sel.Exact {
			candidates = append(candidates, n.w.byName[name])
		}
	}
	for _, s := range candidates {
		view := s.view
		if sel.KeepSealed && s.kept != nil && !n.unsealed {
			view, reading.KeptSealed = *s.kept, true
		}
		if slices.Contains(sel.IDs, view.ID) || cluster.HomeOf(view.Series.Device, len(n.w.cut)) == group && brings(sel, view.Series) {
			view.First = sel.First
			reading.Views = append(reading.Views, view)
		}
	}
	return reading, n.w.limitRuns(sel, reading)
}

func brings(sel *home.Selection, s series.Series) bool {
	selects := func(s series.Series) bool {
		otherKind := series.OnlyText
		if series.IsText(s.Name) {
			otherKind = series.OnlyNumbers
		}
		return slices.Contains(sel.Exact, s) || (sel.Kinds == nil || *sel.Kinds != otherKind && !series.IsStale(s.Name)) &&
			slices.ContainsFunc(sel.Selectors, func(one selector.Selector) bool { return one.Matches(s) })
	}
	ends := func(other series.Series) bool { return slices.Contains(other.Enders(), s) && selects(other) }
	return selects(s) || sel.Enders && (ends(s.Numbers()) || ends(s.Text()))
}

func (n *testNode) Count(context.Context, cluster.GroupID, uint64, []uint32, int64, int64) ([]int64, error) {
	panic("no view here may be empty")
}

type testStore struct{ *testNode }

func (n testStore) Has(id cluster.FileID) bool { return !n.damaged && !n.w.lost[id] }

func (n testStore) Backlog() time.Duration { return n.disk.backlog() }
func (n testStore) Cold() bool             { return n.disk != nil }

func (n testStore) ReadFor(ctx context.Context, task paged.Task, refs []cluster.FileRef, f func([]*slice.File) error) error {
	files := make([]*slice.File, len(refs))
	for i, ref := range refs {
		if n.damaged || n.w.lost[ref.ID] {
			return slice.ErrDamaged
		}
		n.w.sliceReads++
		if !slices.Contains(ref.Holders, n.id) {
			if err := rpc.Take(ctx, ref.Size); err != nil {
				return err
			}
			n.w.fetches, n.w.fetchedBytes = n.w.fetches+1, n.w.fetchedBytes+int(ref.Size)
		}
		if !n.buggy {
			files[i] = n.w.files[ref.ID]
		}
	}
	if err := n.disk.read(ctx, task, refs); err != nil {
		return err
	}
	if n.diskWait > 0 && len(refs) > 0 {
		n.process.Sleep(n.diskWait)
	}
	return f(files)
}

func (n *testNode) do(f func()) {
	if !n.process.Do(time.Hour, f) {
		n.w.Failf("node %d did not finish", n.id)
	}
}

// chart asks for a chart and checks it against the reference. The answer is released.
func (n *testNode) chart(req *chart.Request) (cost chart.Cost, took time.Duration, err error) {
	n.do(func() {
		began := n.w.Now()
		var answer *chart.Answer
		answer, err = n.gateway.Chart(asAdmin, req)
		took = n.w.Now() - began
		if err == nil {
			if wrong := n.w.compare(req, answer); wrong != nil {
				n.w.Failf("%+v: %v", req, wrong)
			}
			cost = answer.Cost
			answer.Release()
		}
	})
	return cost, took, err
}

func (n *testNode) mustChart(req *chart.Request) (chart.Cost, time.Duration) {
	cost, took, err := n.chart(req)
	if err != nil {
		n.w.Failf("%+v through node %d: %v", req, n.id, err)
	}
	return cost, took
}

// compare expects each selector to be a bare name.
func (w *world) compare(req *chart.Request, answer *chart.Answer) error {
	g := chart.Grid{Start: req.Start, End: req.End}
	if req.Grid {
		g, _ = chart.GridOf(req.Method, req.Start, req.End, req.Points)
	}
	if got := (chart.Grid{Start: answer.Start, End: answer.End, Step: answer.Step}); got != g {
		return fmt.Errorf("got the range %+v, want %+v", got, g)
	}
	var want []chart.Line
	for _, s := range w.stored {
		raw, _ := reference.Clip(s.t, s.v, g.Start, g.End)
		if len(raw) > 0 && (slices.Contains(req.Selectors, s.view.Series.Name) || slices.Contains(req.Exact, s.view.Series)) {
			line := chart.Line{Series: s.view.Series, RawPoints: int64(len(raw))}
			line.T, line.V = reference.OnGrid(req.Method, s.t, s.v, g, req.Points)
			if req.GapNanos > 0 {
				line.Gaps = reference.Gaps(s.t, s.v, g.Start, g.End, req.GapNanos)
			}
			want = append(want, line)
		}
	}
	for _, s := range req.Exact {
		if !slices.ContainsFunc(want, func(l chart.Line) bool { return l.Series == s }) {
			want = append(want, chart.Line{Series: s})
		}
	}
	slices.SortFunc(want, func(a, b chart.Line) int { return series.Compare(a.Series, b.Series) })
	if len(answer.Lines) != len(want) {
		return fmt.Errorf("got %d lines, want %d", len(answer.Lines), len(want))
	}
	for i, got := range answer.Lines {
		if l := want[i]; got.Series != l.Series || got.RawPoints != l.RawPoints || !awkward.Same(got.T, got.V, l.T, l.V) || !slices.Equal(got.Gaps, l.Gaps) {
			return fmt.Errorf("got %+v\nwant %+v", got, l)
		}
	}
	return nil
}

// checkIdle fails if a live node still holds anything for queries that have ended.
func (w *world) checkIdle() {
	w.Main().Sleep(30 * time.Second)
	for _, n := range w.nodes {
		if s := n.gateway.limiter.State(); !n.process.Dead() && (!s.Idle || !n.worker.Idle() || n.gateway.queries.Load() != 0 || len(n.gateway.tabs.byID) > 0) {
			w.Failf("node %d is not idle: %+v", n.id, s)
		}
	}
}

func request(name string, points int) *chart.Request {
	return &chart.Request{Scope: chart.Scope{Selectors: []string{name}, Start: 1, End: 1 << 40}, Method: chart.LTTB, Points: points}
}
