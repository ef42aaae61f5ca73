package gateway

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
	"github.com/shardline/shardline/internal/query/wire"
)

// creditShare divides what a query may still move into what the calls of one round may fetch without asking.
const creditShare = 16

var errNoCredit = cluster.Errorf(cluster.Unavailable,
	"points that must be read together lie on different nodes, and a request may move only %d MiB", chart.BudgetBytes>>20)

// traffic counts what one query moves between nodes, over all its starts, and holds that to the budget.
//
// The gateway sees its own calls and their replies. What a worker fetches for a call goes on that call's tab, and a worker
// that needs more than the tab's credit draws it here first.
type traffic struct {
	mu    locks.Mutex[traffic]
	moved int64
	// charged is the part of moved that counts against the budget. It leaves out the nodes' upkeep, and has a task only once
	// however many nodes it was sent to, so that a fault does not get a query refused.
	charged int64
	open    []*tab
}

// tab is the account of one call.
type tab struct {
	of   *traffic
	node cluster.NodeID

	credit, drawn, kept int64
	denied              bool
}

// total returns all that has moved.
func (t *traffic) total() int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.moved
}

// left returns what may still move, which is negative past the budget.
func (t *traffic) left() int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return chart.BudgetBytes - t.charged
}

func (t *traffic) add(moved, charged int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.moved, t.charged = t.moved+moved, t.charged+charged
}

// openTab is for one of about so many calls.
func (t *traffic) openTab(node cluster.NodeID, calls int) (_ *tab, credit int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	b := &tab{of: t, node: node, credit: max(0, chart.BudgetBytes-t.charged) / creditShare / int64(max(1, calls))}
	t.open = append(t.open, b)
	return b, b.credit
}

// keep has the call's draws leave so much of the budget.
func (b *tab) keep(bytes int64) {
	b.of.mu.Lock()
	defer b.of.mu.Unlock()
	b.kept = bytes
}

// draw raises the credit to at least total, if the budget has room. The calls of nodes that are down are being repeated, and do not count.
func (b *tab) draw(total int64, down []cluster.NodeID) (credit int64, _ error) {
	t := b.of
	t.mu.Lock()
	defer t.mu.Unlock()
	room := chart.BudgetBytes - b.kept - t.charged
	for _, other := range t.open {
		if other != b && !slices.Contains(down, other.node) {
			room -= other.credit
		}
	}
	if total > max(room, b.credit) {
		b.denied = true
		return 0, errNoCredit
	}
	b.drawn = max(b.drawn, total)
	b.credit = max(b.credit, total+(room-total)/creditShare/int64(max(1, len(t.open))))
	return b.credit, nil
}

// drawn returns what the open calls have.
func (t *traffic) drawn() (drawn int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, b := range t.open {
		drawn += b.drawn
	}
	return drawn
}

// called returns the nodes that have an open tab.
func (t *traffic) called() (nodes []cluster.NodeID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, b := range t.open {
		nodes = append(nodes, b.node)
	}
	return nodes
}

// settle ends a call, for which so many bytes are known to have moved. It reports whether the call was denied any.
func (b *tab) settle(moved, charged int64) (denied bool) {
	t := b.of
	t.mu.Lock()
	defer t.mu.Unlock()
	t.moved, t.charged = t.moved+moved, t.charged+charged
	t.open = slices.DeleteFunc(t.open, func(other *tab) bool { return other == b })
	return b.denied
}

// abandon ends a call that has no reply. What it drew has probably moved.
func (b *tab) abandon() {
	b.of.mu.Lock()
	drawn := b.drawn
	b.of.mu.Unlock()
	b.settle(drawn, 0)
}

// tabs finds the open ones of all a gateway's queries by their IDs.
type tabs struct {
	mu   locks.Mutex[tabs]
	last uint64
	byID map[uint64]*tab
}

func (t *tabs) add(b *tab) (id uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.last++
	t.byID[t.last] = b
	return t.last
}

func (t *tabs) find(id uint64) *tab {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.byID[id]
}

func (t *tabs) remove(id uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.byID, id)
}

func (gw *Gateway) serveCredit(_ context.Context, want *wire.Tab) (_ *wire.Tab, err error) {
	b := gw.tabs.find(want.ID)
	if b == nil {
		return nil, cluster.Errorf(cluster.Unavailable, "the query no longer waits for this call")
	}
	down := slices.DeleteFunc(b.of.called(), func(id cluster.NodeID) bool { return gw.peers.Status(id).Health != liveness.Down })
	want.Credit, err = b.draw(want.Credit, down)
	return want, err
}
