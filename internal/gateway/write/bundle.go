package write

import (
	"context"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/route"
	"github.com/shardline/shardline/internal/storage/home"
	"github.com/shardline/shardline/internal/storage/state"
)

// parcel is a part on its way to its group's leader.
type parcel struct {
	header  home.WriteHeader
	part    []byte
	bundle  *bundle            // nil if it travels alone
	receipt *home.WriteReceipt // from the bundle, once that is done
}

// bundle is one call that carries small parts for the groups that a node seems to lead, of one request or of all that
// leave on a tick. It is only a first try: a part that it fails to store goes again alone, under the same ID, and so learns why.
type bundle struct {
	to      cluster.NodeID
	parcels []*parcel
	request []byte
	ctx     context.Context //nolint:containedctx // any parcel that stops waiting for the call ends it
	cancel  context.CancelFunc
	done    chan struct{}
}

// post wraps the parts, and sends off those that can travel together, now or on the next tick.
func (c *Client) post(by state.Writer, parts []batch.Part, known cluster.Cut, pace pace, at *platform) []parcel {
	parcels := make([]parcel, len(parts))
	for i, part := range parts {
		id := state.WriteID{High: c.cfg.Runtime.Rand(), Low: c.cfg.Runtime.Rand()}
		parcels[i] = parcel{header: home.WriteHeader{Group: part.Group, ID: id, Points: part.Points, Sent: known[part.Group] + 1, By: by}, part: part.Data}
		parcels[i].header.Modulus = part.Modulus
		if pace == straggling {
			parcels[i].header.TickNanos = int64(tick)
		}
	}
	if pace == unhurried || pace == behind {
		c.board(at, parcels)
		return parcels
	}
	if len(parts) == 1 {
		return parcels
	}
	var bundles []*bundle
	for i := range parcels {
		if parcels[i].header.Points < c.cfg.BulkPoints {
			c.bundleFor(&bundles, &parcels[i]).add(&parcels[i])
		}
	}
	for _, b := range bundles {
		c.cfg.Runtime.Go(func() { c.sendBundle(b, b.done) })
	}
	return parcels
}

// bundleBytes is the size from which a bundle takes no more parts.
const bundleBytes = 1 << 20

// bundleFor returns the bundle for a parcel's leader, which it adds to the list if need be.
func (c *Client) bundleFor(bundles *[]*bundle, p *parcel) *bundle {
	to := c.cfg.Router.Leader(p.header.Group)
	if k := slices.IndexFunc(*bundles, func(b *bundle) bool { return b.to == to && len(b.request) < bundleBytes }); k >= 0 {
		return (*bundles)[k]
	}
	b := &bundle{to: to, done: make(chan struct{})}
	b.ctx, b.cancel = context.WithCancel(context.Background())
	*bundles = append(*bundles, b)
	return b
}

// add copies the part, since the caller may reuse it before the call begins.
func (b *bundle) add(p *parcel) {
	size := p.header.Msgsize() + msgp.BytesPrefixSize + len(p.part)
	if len(b.request)+size > cap(b.request) {
		b.request = buffers.Grow(b.request, size+len(b.request))
	}
	b.request, _ = p.header.MarshalMsg(b.request)
	b.request, b.parcels, p.bundle = msgp.AppendBytes(b.request, p.part), append(b.parcels, p), b
}

func (c *Client) sendBundle(b *bundle, replied chan<- struct{}) {
	defer close(replied)
	defer b.cancel()
	reply, err := c.cfg.Net.Call(b.ctx, b.to, home.BundleMethod, b.request)
	for i := 0; i < len(b.parcels) && err == nil; i++ {
		receipt := new(home.WriteReceipt)
		if msgp.IsNil(reply) {
			reply, err = msgp.ReadNilBytes(reply)
			continue
		}
		reply, err = receipt.UnmarshalMsg(reply)
		if err == nil {
			b.parcels[i].receipt = receipt
		}
	}
}

// deliver returns a parcel's receipt, following its group's leader through any change.
func (c *Client) deliver(ctx context.Context, p *parcel) (*home.WriteReceipt, error) {
	return route.ToLeader(ctx, c.cfg.Router, p.header.Group, func(ctx context.Context, leader cluster.NodeID) (*home.WriteReceipt, error) {
		if b := p.bundle; b != nil {
			p.bundle = nil
			if b.to == leader && c.cfg.Runtime.Wait(ctx, b.done, sched.Forever) == nil && p.receipt != nil {
				return p.receipt, nil
			}
			b.cancel() // it may be stuck on this part, which must not hold up the others
		}
		request, _ := p.header.MarshalMsg(nil)
		reply, err := c.cfg.Net.Call(ctx, leader, home.WriteMethod, append(request, p.part...))
		if err != nil {
			return nil, err
		}
		receipt := new(home.WriteReceipt)
		_, err = receipt.UnmarshalMsg(reply)
		return receipt, err
	})
}
