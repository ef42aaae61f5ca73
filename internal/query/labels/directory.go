// Package labels knows which home groups have which labels, so that a selector need not ask them all.
package labels

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/query/wire"
)

const (
	directoryLabels = 4 << 20 // of all groups together, at four bytes each
	// The pause after a refresh grows with what it fetched. That bounds the work that is wasted on groups that
	// gain labels all the time.
	leastRefreshSpacing = time.Second
	RefreshSpacing      = 10 * time.Second
	spacingPerLabel     = 100 * time.Microsecond
	fetchTimeout        = 2 * time.Second
	refreshWidth        = 4
)

// Directory is what a node knows of each group's labels, so that a selector need not ask every group.
//
// The control group says, with each cut, when each group last gained a label. A list that is older than
// that rules nothing out. Nor does one for a cut whose labels its replica may have forgotten, since only the group
// can say that a snapshot has expired. So the directory never changes an answer.
type Directory struct {
	cfg Config

	mu         locks.Mutex[Directory]
	lists      []*labelList  // by group; replaced, never changed
	refreshing chan struct{} // closed when the refresh ends; nil if none runs
	refreshAt  time.Duration // when the running one began, or the next one may
}

// Config is what a Directory runs on.
type Config struct {
	Runtime  sched.Runtime
	Net      rpc.Network
	Endpoint *wire.Endpoint
	Topology func() *cluster.Topology
	// Local lists the labels that a replica on this node had from floor up to an index, unless they are more than limit.
	Local func(group cluster.GroupID, index uint64, limit int) (hashes []uint32, floor uint64, _ error)
	// Rank returns nodes with the healthiest first.
	Rank func([]cluster.NodeID) []cluster.NodeID
}

// New returns an empty Directory, which answers other nodes.
func New(cfg Config) *Directory {
	d := &Directory{cfg: cfg}
	cfg.Endpoint.Handle(wire.ScoutMethod, d.serveScout)
	wire.LabelsMethod.Handle(cfg.Net, d.serveLabels)
	listsMethod.Handle(cfg.Net, d.serveLists)
	return d
}

// labelList holds every label that a group had from floor up to index.
type labelList struct {
	floor, index uint64
	hashes       []uint32 // sorted
	tooMany      bool
}

// current returns a group's list, if the group has gained no label since.
func current(lists []*labelList, labeled cluster.Cut, g int) *labelList {
	if g < len(lists) && lists[g] != nil && lists[g].index >= labeled[g] {
		return lists[g]
	}
	return nil
}

// Need is the labels without which a selector matches nothing: one from each of these sets.
type Need [][]uint32

func needsOf(selector selector.Selector) (n Need) {
	for _, m := range selector {
		if m.Label == series.NameLabel || m.OneOf == nil || slices.Contains(m.OneOf, "") {
			continue
		}
		hashes := make([]uint32, len(m.OneOf))
		for i, value := range m.OneOf {
			hashes[i] = series.Label{Name: m.Label, Value: value}.Hash()
		}
		n = append(n, hashes)
	}
	return n
}

func (l *labelList) has(hash uint32) bool {
	_, found := slices.BinarySearch(l.hashes, hash)
	return found
}

func (l *labelList) meets(n Need) bool {
	return l.tooMany || !slices.ContainsFunc(n, func(oneOf []uint32) bool { return !slices.ContainsFunc(oneOf, l.has) })
}

// Needs returns what each selector needs. That is nil for one that may match in any group.
func Needs(selectors []string) []Need {
	wanted := make([]Need, len(selectors))
	for i, text := range selectors {
		selector, _ := selector.Parse(text) // the gateway has checked it
		wanted[i] = needsOf(selector)
	}
	return wanted
}

// Choice says which selectors may match in a group, with a bit for each. It is nil if none may.
type Choice []byte

// Every returns the Choice of all of so many selectors.
func Every(selectors int) Choice { return bytes.Repeat([]byte{0xff}, (selectors+7)/8) }

// Has reports whether selector i may match.
func (c Choice) Has(i int) bool { return c != nil && c[i/8]>>(i%8)&1 != 0 }

// Match returns each group's Choice among the needs at a cut, which may be shared, and how many groups lack a fresh list.
func (d *Directory) Match(wanted []Need, cut, labeled cluster.Cut) (choices []Choice, stale int) {
	d.mu.Lock()
	lists := d.lists
	d.mu.Unlock()
	choices, all := make([]Choice, len(labeled)), Every(len(wanted))
	for g := range choices {
		list := current(lists, labeled, g)
		if list == nil {
			choices[g] = all
			stale++
			continue
		}
		if g < len(cut) && cut[g] < list.floor {
			choices[g] = all
			continue
		}
		for i, need := range wanted {
			if list.meets(need) {
				if choices[g] == nil {
					choices[g] = make(Choice, len(all))
				}
				choices[g][i/8] |= 1 << (i % 8)
			}
		}
	}
	return choices, stale
}

// Refresh fetches the lists that are out of date in the background, unless it is too soon for that.
func (d *Directory) Refresh(labeled cluster.Cut, sources func(group int) []cluster.NodeID) {
	d.refreshLabels(labeled, refreshWidth, sources)
}

func (d *Directory) replicas(t *cluster.Topology) func(group int) []cluster.NodeID {
	return func(g int) []cluster.NodeID { return d.cfg.Rank(t.Groups[g].Replicas) }
}

// refreshLabels fetches, in the background, the lists that are out of date, each from the first of its sources
// that answers. It returns the end and the start of the refresh that is running, or nil if it is too soon for one.
func (d *Directory) refreshLabels(labeled cluster.Cut, width int, sources func(group int) []cluster.NodeID) (done <-chan struct{}, began time.Duration) {
	return d.refresh(func(old []*labelList, keep func(int, *labelList)) {
		_ = sched.Each(d.cfg.Runtime, len(labeled), width, func(g int) error {
			if current(old, labeled, g) != nil {
				return nil
			}
			if list := d.fetchLabels(sources(g), &wire.LabelsRequest{Group: cluster.GroupID(g), Index: labeled[g], Limit: directoryLabels / len(labeled)}); list != nil {
				keep(g, list)
			}
			return nil
		})
	})
}

// refresh runs fetch in the background, unless one runs or it is too soon for the next.
func (d *Directory) refresh(fetch func(old []*labelList, keep func(group int, _ *labelList))) (done <-chan struct{}, began time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := d.cfg.Runtime.Now()
	if d.refreshing != nil || now < d.refreshAt {
		return d.refreshing, d.refreshAt
	}
	d.refreshing, d.refreshAt = make(chan struct{}), now
	old, spacing := d.lists, leastRefreshSpacing
	d.cfg.Runtime.Go(func() {
		fetch(old, func(g int, list *labelList) {
			d.mu.Lock()
			defer d.mu.Unlock()
			lists := make([]*labelList, max(g+1, len(d.lists)))
			copy(lists, d.lists)
			lists[g], d.lists = list, lists
			spacing += time.Duration(len(list.hashes)) * spacingPerLabel
		})
		d.mu.Lock()
		defer d.mu.Unlock()
		close(d.refreshing)
		d.refreshing, d.refreshAt = nil, d.cfg.Runtime.Now()+min(spacing, RefreshSpacing)
	})
	return d.refreshing, now
}

// fetchLabels returns nil if it fails. The group is then asked like any other, until the next refresh.
func (d *Directory) fetchLabels(sources []cluster.NodeID, req *wire.LabelsRequest) *labelList {
	for _, node := range sources {
		ctx, cancel := d.cfg.Runtime.WithTimeout(context.Background(), fetchTimeout)
		reply, err := wire.LabelsMethod.Call(ctx, d.cfg.Net, node, req)
		cancel()
		switch {
		case cluster.Is(err, cluster.OverBudget):
			return &labelList{index: req.Index, tooMany: true}
		case err == nil && reply.AfterFloor > 0:
			return &labelList{floor: reply.AfterFloor - 1, index: req.Index, hashes: reply.Hashes}
		}
	}
	return nil
}

func (d *Directory) serveLabels(_ context.Context, req *wire.LabelsRequest) (*wire.LabelsReply, error) {
	hashes, floor, err := d.cfg.Local(req.Group, req.Index, req.Limit)
	return &wire.LabelsReply{Hashes: hashes, AfterFloor: floor + 1}, err
}
