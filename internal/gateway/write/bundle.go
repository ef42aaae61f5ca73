package write

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/route"
	"github.com/shardline/shardline/internal/storage/home"
)

// parcel is a part on its way to its group's leader.
type parcel struct {
	home.Parcel
	trip    *Trip              // nil at a hub
	number  int                // of its part in the trip
	bundle  *bundle            // nil if it travels alone
	place   int                // in the bundle
	receipt *home.WriteReceipt // once it is stored
	covered bool               // a cut is known to cover the receipt
}

// bundle is one call that carries small parts to a hub, or for the groups that a node seems to lead.
// It is only a first try: a part that it fails to store goes again alone,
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
	if err == nil && b.to != c.cfg.Net.Self() { // or the handler has done so
		buffers.Put(b.request)
	}
	for _, end := range ends {
		end(err == nil && !slices.Contains(b.receipts, nil))
	}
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

// joinedPatience is longer than a take-over. A joined part that still fails after it is given up, so that its requests can go apart.
const joinedPatience = 1500 * time.Millisecond

// redirectTime is enough for the replicas to name a leader that they have.
const redirectTime = 100 * time.Millisecond

func (p *parcel) isJoined() bool {
	return p.trip != nil && p.trip.IsJoined != nil && p.trip.IsJoined(p.number)
}

// deliver sends a parcel alone, following its group's leader through any change.
func (c *Client) deliver(ctx context.Context, p *parcel) (err error) {
	began := c.cfg.Runtime.Now()
	p.receipt, err = route.ToLeader(ctx, c.cfg.Router, p.Header.Group, func(ctx context.Context, leader cluster.NodeID) (*home.WriteReceipt, error) {
		header := p.Header
		header.Delayed = c.cfg.Runtime.Now()-began > redirectTime
		request, _ := header.MarshalMsg(nil)
		reply, err := c.cfg.Net.Call(ctx, leader, home.WriteMethod, append(request, p.Part...))
		if cluster.Is(err, cluster.Unavailable) && ctx.Err() == nil && c.cfg.Runtime.Now()-began > joinedPatience && p.isJoined() {
			return nil, cluster.Errorf(cluster.Overloaded, "%v", err) // which is not tried again
		}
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
func (c *Client) cover(ctx context.Context, parcels []*parcel) error {
	positions := uncovered(parcels)
	if len(positions) == 0 {
		return nil
	}
	if err := c.cfg.Control.Cover(ctx, positions); err != nil {
		return err
	}
	return checkShown(c.cfg.Control.KnownCut(), parcels)
}

func uncovered(parcels []*parcel) (positions []cluster.Position) {
	for _, p := range parcels {
		if p.receipt != nil && !p.covered {
			positions = append(positions, p.receipt.Position)
		}
	}
	return positions
}

// ofTick is uncovered, but goes as far as the leaders had got. The first cover of a tick then leaves nothing for the others,
// which would cost the control group another entry.
func ofTick(parcels []*parcel) (positions []cluster.Position) {
	for _, p := range parcels {
		switch r := p.receipt; {
		case r == nil || p.covered:
		case r.Latest != nil && r.Position.Index >= p.Header.Sent: // see checkShown
			positions = append(positions, *r.Latest)
		default:
			positions = append(positions, r.Position)
		}
	}
	return positions
}
