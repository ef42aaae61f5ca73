package query

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/cluster"
	"github.com/shardline/shardline/internal/cluster/sched"
	"github.com/shardline/shardline/internal/series"
)

const (
	directoryLabels = 4 << 20 // of all groups together, at four bytes each
	// refreshSpacing bounds the work that is wasted on groups that gain labels all the time.
	refreshSpacing = 10 * time.Second
	refreshTimeout = 5 * time.Second
	refreshWidth   = 4
)

// directory is what a gateway knows of each group's labels, so that a selector need not ask every group.
//
// The control group says, with each cut, when each group last gained a label. A list that is older than
// that rules nothing out, so the directory never changes an answer.
type directory struct {
	mu         sync.Mutex
	lists      []*labelList // by group; replaced, never changed
	refreshing bool
	refreshAt  time.Duration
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

// selectGroups says which groups may have series that the selectors match, and whether newer lists might
// have ruled out more.
func (q *query) selectGroups(selectors []string) (selected []bool, stale bool) {
	labeled := q.cfg.Control.Labeled()
	wanted := make([]needs, len(selectors))
	for i, text := range selectors {
		selector, _ := q.parse(text) // begin has checked it
		if wanted[i] = needsOf(selector); wanted[i] == nil || labeled == nil {
			return slices.Repeat([]bool{true}, len(q.cut)), false
		}
	}
	q.labels.mu.Lock()
	lists := q.labels.lists
	q.labels.mu.Unlock()
	selected = make([]bool, len(q.cut))
	for g := 0; g < len(selected) && len(wanted) > 0; g++ {
		list := current(lists, labeled, g)
		selected[g], stale = list == nil || slices.ContainsFunc(wanted, list.meets), stale || list == nil
	}
	return selected, stale
}

// refreshLabels fetches, in the background, the lists that are out of date. It asks the replicas that
// the query has just used, as their connections are open.
func (q *query) refreshLabels(asks []groupAsk, tasks []task) {
	e, d := q.Engine, &q.labels
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.refreshing || e.rt.Now() < d.refreshAt {
		return
	}
	d.refreshing = true
	lists, labeled := make([]*labelList, len(q.cut)), e.cfg.Control.Labeled()
	copy(lists, d.lists)
	e.rt.Go(func() {
		_ = sched.Each(e.rt, len(asks), refreshWidth, func(i int) error {
			if g := asks[i].Group; current(lists, labeled, int(g)) == nil {
				lists[g] = e.fetchLabels(tasks[i].last, &labelsRequest{g, asks[i].Index, directoryLabels / len(lists)})
			}
			return nil
		})
		d.mu.Lock()
		defer d.mu.Unlock()
		d.lists, d.refreshing, d.refreshAt = lists, false, e.rt.Now()+refreshSpacing
	})
}

// fetchLabels returns nil if it fails. The group is then asked like any other, until the next refresh.
func (e *Engine) fetchLabels(node cluster.NodeID, req *labelsRequest) *labelList {
	ctx, cancel := e.rt.WithTimeout(context.Background(), refreshTimeout)
	defer cancel()
	switch reply, err := labelsMethod.Call(ctx, e.cfg.Net, node, req); {
	case cluster.Is(err, cluster.OverBudget):
		return &labelList{index: req.Index, tooMany: true}
	case err != nil:
		return nil
	default:
		return &labelList{index: req.Index, hashes: reply.Hashes}
	}
}

func (e *Engine) serveLabels(_ context.Context, req *labelsRequest) (*labelsReply, error) {
	hashes, err := e.cfg.Home.Labels(req.Group, req.Index, req.Limit)
	return &labelsReply{hashes}, err
}
