package write

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/route"
	"github.com/shardline/shardline/internal/storage/home"
)

// parcel is a part on its way to its group's leader.
type parcel struct {
	home.Parcel
	bundle  *bundle            // nil if it travels alone
	place   int                // in the bundle
	receipt *home.WriteReceipt // once it is stored
	covered bool               // a cut is known to cover the receipt
}

// bundle is one call that carries small parts to a hub, or for the groups that a node seems to lead. They are of one
// request, or of all that leave on a tick. It is only a first try: a part that it fails to store goes again alone,
// under the same ID, and so learns why.
type bundle struct {
	to      cluster.NodeID
	groups  []cluster.GroupID // that the node seems to lead
	request []byte
	parts   int
	ctx     context.Context //nolint:containedctx // the call ends once no write waits for it
	cancel  context.CancelFunc
	waiting atomic.Int64 // parcels

	done     chan struct{} // after which these are set
	receipts []*home.WriteReceipt
	covered  bool
}

func newBundle(to cluster.NodeID) *bundle {
	b := &bundle{to: to, done: make(chan struct{})}
	b.ctx, b.cancel = context.WithCancel(context.Background())
	return b
}

// post sends off the parcels that can travel together, now or on the next tick.
func (c *Client) post(parcels []parcel, pace pace, at *platform) {
	if pace == unhurried || pace == behind {
		c.board(at, parcels)
		return
	}
	var bundles []*bundle
	for i := range parcels {
		p := &parcels[i]
		if pace == straggling {
			p.Header.TickNanos = int64(tick)
		}
		if len(parcels) > 1 && p.bundle == nil && p.Header.Points < c.cfg.BulkPoints {
			c.bundleFor(&bundles, p.Header.Group).add(p)
		}
	}
	for _, b := range bundles {
		c.cfg.Runtime.Go(func() { c.sendBundle(b, b.done) })
	}
}

// bundleBytes is the size from which a bundle takes no more parts.
const bundleBytes = 1 << 20

// bundleFor returns the bundle for a group's leader, which it adds to the list if need be.
func (c *Client) bundleFor(bundles *[]*bundle, group cluster.GroupID) *bundle {
	to := c.cfg.Router.Leader(group)
	k := slices.IndexFunc(*bundles, func(b *bundle) bool { return b.to == to && len(b.request) < bundleBytes })
	if k < 0 {
		k, *bundles = len(*bundles), append(*bundles, newBundle(to))
	}
	b := (*bundles)[k]
	if !slices.Contains(b.groups, group) {
		b.groups = append(b.groups, group)
	}
	return b
}

// add copies the part, since the caller may reuse it before the call begins.
func (b *bundle) add(p *parcel) {
	if size := p.Size(); len(b.request)+size > cap(b.request) {
		b.request = buffers.Grow(b.request, size+3*len(b.request))
	}
	b.request, p.bundle, p.place = p.Append(b.request), b, b.parts
	b.parts++
	b.waiting.Add(1)
}

// sendBundle gives up once any of the bundle's groups has another leader.
func (c *Client) sendBundle(b *bundle, replied chan<- struct{}) {
	defer close(replied)
	ends := make([]func(answered bool), len(b.groups))
	for i, group := range b.groups {
		ends[i] = c.cfg.Router.Attend(group, b.to, b.cancel)
	}
	reply, err := c.cfg.Net.Call(b.ctx, b.to, home.BundleMethod, b.request)
	if err == nil {
		b.receipts = home.ReadReceipts(reply, b.parts)
	}
	for _, end := range ends {
		end(err == nil && !slices.Contains(b.receipts, nil))
	}
}

// collect gets a receipt for each parcel that has been posted. After an error some may have one.
func (c *Client) collect(ctx context.Context, parcels []parcel) error {
	if len(parcels) == 1 { // a device's own post, which needs no lists
		if p := &parcels[0]; p.bundle == nil || !c.awaitBundle(ctx, p) {
			return c.deliver(ctx, p)
		}
		return nil
	}
	var alone, bundled []*parcel
	for i := range parcels {
		if p := &parcels[i]; p.bundle == nil {
			alone = append(alone, p)
		} else {
			bundled = append(bundled, p)
		}
	}
	ways := len(alone) + min(len(bundled), 1)
	return sched.Each(c.cfg.Runtime, ways, ways, func(i int) error {
		if i < len(alone) {
			return c.deliver(ctx, alone[i])
		}
		failed := slices.DeleteFunc(bundled, func(p *parcel) bool { return c.awaitBundle(ctx, p) })
		return sched.Each(c.cfg.Runtime, len(failed), len(failed), func(i int) error { return c.deliver(ctx, failed[i]) })
	})
}

// awaitBundle reports whether a parcel's bundle has stored it.
func (c *Client) awaitBundle(ctx context.Context, p *parcel) bool {
	b := p.bundle
	if !b.isDone() && c.cfg.Runtime.Wait(ctx, b.done, sched.Forever) != nil {
		if b.waiting.Add(-1) == 0 {
			b.cancel()
		}
		return false
	}
	if p.place < len(b.receipts) && b.receipts[p.place] != nil {
		p.receipt, p.covered = b.receipts[p.place], b.covered
	}
	return p.receipt != nil
}

func (b *bundle) isDone() bool {
	select {
	case <-b.done:
		return true
	default:
		return false
	}
}

// deliver sends a parcel alone, following its group's leader through any change.
func (c *Client) deliver(ctx context.Context, p *parcel) (err error) {
	p.receipt, err = route.ToLeader(ctx, c.cfg.Router, p.Header.Group, func(ctx context.Context, leader cluster.NodeID) (*home.WriteReceipt, error) {
		request, _ := p.Header.MarshalMsg(nil)
		reply, err := c.cfg.Net.Call(ctx, leader, home.WriteMethod, append(request, p.Part...))
		if err != nil {
			return nil, err
		}
		receipt := new(home.WriteReceipt)
		if _, err := receipt.UnmarshalMsg(reply); err != nil {
			return nil, err
		}
		return receipt, nil
	})
	return err
}

// cover returns once a cut covers the receipts that the parcels have.
func (c *Client) cover(ctx context.Context, parcels []parcel) error {
	positions := uncovered(parcels)
	if len(positions) == 0 {
		return nil
	}
	if err := c.cfg.Control.Cover(ctx, positions); err != nil {
		return err
	}
	return checkShown(c.cfg.Control.KnownCut(), parcels)
}

func uncovered(parcels []parcel) (positions []cluster.Position) {
	for i := range parcels {
		if p := &parcels[i]; p.receipt != nil && !p.covered {
			positions = append(positions, p.receipt.Position)
		}
	}
	return positions
}
