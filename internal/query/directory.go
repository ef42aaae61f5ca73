package query

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

const (
	directoryLabels = 4 << 20 // of all groups together, at four bytes each
	// The pause after a refresh grows with what it fetched. That bounds the work that is wasted on groups that
	// gain labels all the time.
	leastRefreshSpacing = time.Second
	refreshSpacing      = 10 * time.Second
	spacingPerLabel     = 100 * time.Microsecond
	fetchTimeout        = 2 * time.Second
	refreshWidth        = 4
)

// directory is what a node knows of each group's labels, so that a selector need not ask every group.
//
// The control group says, with each cut, when each group last gained a label. A list that is older than
// that rules nothing out, so the directory never changes an answer.
type directory struct {
	mu         sync.Mutex
	lists      []*labelList  // by group; replaced, never changed
	refreshing chan struct{} // closed when the refresh ends; nil if none runs
	refreshAt  time.Duration // when the running one began, or the next one may
}

// labelList holds every label that a group had at an index.
type labelList struct {
	index   uint64
	hashes  []uint32 // sorted
	tooMany bool
}

// current returns a group's list, if the group has gained no label since.
func current(lists []*labelList, labeled cluster.Cut, g int) *labelList {
	if g < len(lists) && lists[g] != nil && lists[g].index >= labeled[g] {
		return lists[g]
	}
	return nil
}

// needs is the labels without which a selector matches nothing: one from each of these sets.
type needs [][]uint32

func needsOf(selector series.Selector) (n needs) {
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

func (l *labelList) meets(n needs) bool {
	return l.tooMany || !slices.ContainsFunc(n, func(oneOf []uint32) bool { return !slices.ContainsFunc(oneOf, l.has) })
}

// needsOfAll returns nil if a selector may match any group.
func (e *Engine) needsOfAll(selectors []string) []needs {
	wanted := make([]needs, len(selectors))
	for i, text := range selectors {
		selector, _ := e.parse(text) // the gateway has checked it
		if wanted[i] = needsOf(selector); wanted[i] == nil {
			return nil
		}
	}
	return wanted
}

// match says which groups may meet one of the needs, and how many do so for lack of a fresh list.
func (d *directory) match(wanted []needs, labeled cluster.Cut) (selected []bool, stale int) {
	d.mu.Lock()
	lists := d.lists
	d.mu.Unlock()
	selected = make([]bool, len(labeled))
	for g := range selected {
		list := current(lists, labeled, g)
		if selected[g] = wanted == nil || list == nil || slices.ContainsFunc(wanted, list.meets); list == nil {
			stale++
		}
	}
	return selected, stale
}

// selectGroups says which groups may have series that the selectors match, and whether this node should
// refresh its lists.
func (q *query) selectGroups(ctx context.Context, selectors []string) (selected []bool, stale bool) {
	labeled, wanted := q.cfg.Control.Labeled(), q.needsOfAll(selectors)
	switch {
	case len(selectors) == 0:
		return make([]bool, len(q.cut)), false
	case wanted == nil || labeled == nil:
	case len(q.topo.Nodes) <= mostNodesUnscouted:
		selected, lacking := q.labels.match(wanted, labeled)
		return selected, lacking > 0
	default:
		if selected = q.askScout(ctx, scoutRequest{selectors, labeled}); selected != nil {
			return selected, false
		}
	}
	return slices.Repeat([]bool{true}, len(q.cut)), false
}

// refreshFrom refreshes the lists from the replicas that the query has just used, as their connections are open.
func (q *query) refreshFrom(asks []groupAsk, tasks []task) {
	used := make([][]cluster.NodeID, len(q.cut))
	for i, ask := range asks {
		used[ask.Group] = []cluster.NodeID{tasks[i].last}
	}
	q.refreshLabels(q.cfg.Control.Labeled(), refreshWidth, func(g int) []cluster.NodeID { return used[g] })
}

// refreshLabels fetches, in the background, the lists that are out of date, each from the first of its sources
// that answers. It returns the end and the start of the refresh that is running, or nil if it is too soon for one.
func (e *Engine) refreshLabels(labeled cluster.Cut, width int, sources func(group int) []cluster.NodeID) (done <-chan struct{}, began time.Duration) {
	d := &e.labels
	d.mu.Lock()
	defer d.mu.Unlock()
	now := e.rt.Now()
	if d.refreshing != nil || now < d.refreshAt {
		return d.refreshing, d.refreshAt
	}
	d.refreshing, d.refreshAt = make(chan struct{}), now
	old, spacing := d.lists, leastRefreshSpacing
	e.rt.Go(func() {
		_ = sched.Each(e.rt, len(labeled), width, func(g int) error {
			if current(old, labeled, g) != nil {
				return nil
			}
			if list := e.fetchLabels(sources(g), &labelsRequest{cluster.GroupID(g), labeled[g], directoryLabels / len(labeled)}); list != nil {
				d.mu.Lock()
				defer d.mu.Unlock()
				lists := make([]*labelList, len(labeled))
				copy(lists, d.lists)
				lists[g], d.lists = list, lists
				spacing += time.Duration(len(list.hashes)) * spacingPerLabel
			}
			return nil
		})
		d.mu.Lock()
		defer d.mu.Unlock()
		close(d.refreshing)
		d.refreshing, d.refreshAt = nil, e.rt.Now()+min(spacing, refreshSpacing)
	})
	return d.refreshing, now
}

// fetchLabels returns nil if it fails. The group is then asked like any other, until the next refresh.
func (e *Engine) fetchLabels(sources []cluster.NodeID, req *labelsRequest) *labelList {
	for _, node := range sources {
		ctx, cancel := e.rt.WithTimeout(context.Background(), fetchTimeout)
		reply, err := labelsMethod.Call(ctx, e.cfg.Net, node, req)
		cancel()
		switch {
		case cluster.Is(err, cluster.OverBudget):
			return &labelList{index: req.Index, tooMany: true}
		case err == nil:
			return &labelList{index: req.Index, hashes: reply.Hashes}
		}
	}
	return nil
}

func (e *Engine) serveLabels(_ context.Context, req *labelsRequest) (*labelsReply, error) {
	hashes, err := e.cfg.Home.Labels(req.Group, req.Index, req.Limit)
	return &labelsReply{hashes}, err
}
