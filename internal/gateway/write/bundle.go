package write

import (
	"context"
	"slices"

	"github.com/tinylib/msgp/msgp"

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

// bundle is one call that carries the small parts of all the groups that a node seems to lead. It is only a
// first try: a part that it fails to store goes again alone, under the same ID, and so learns why.
type bundle struct {
	to      cluster.NodeID
	parcels []*parcel
	cancel  context.CancelFunc
	done    chan struct{}
}

// post wraps the parts, and sends off those that can travel together.
func (c *Client) post(ctx context.Context, parts []batch.Part) []parcel {
	parcels := make([]parcel, len(parts))
	var bundles []*bundle
	for i, part := range parts {
		id := state.WriteID{High: c.cfg.Runtime.Rand(), Low: c.cfg.Runtime.Rand()}
		parcels[i] = parcel{header: home.WriteHeader{Group: part.Group, ID: id, Points: part.Points}, part: part.Data}
		if part.Points >= c.cfg.BulkPoints {
			continue
		}
		to := c.cfg.Router.Leader(part.Group)
		k := slices.IndexFunc(bundles, func(b *bundle) bool { return b.to == to })
		if k < 0 {
			k, bundles = len(bundles), append(bundles, &bundle{to: to, done: make(chan struct{})})
		}
		bundles[k].parcels = append(bundles[k].parcels, &parcels[i])
	}
	for _, b := range bundles {
		if len(b.parcels) > 1 {
			ctx, cancel := context.WithCancel(ctx)
			b.cancel = cancel
			for _, p := range b.parcels {
				p.bundle = b
			}
			request := b.encode() // now, since the caller may reuse the parts before the call begins
			c.cfg.Runtime.Go(func() { c.sendBundle(ctx, b, request) })
		}
	}
	return parcels
}

func (b *bundle) encode() []byte {
	size := 0
	for _, p := range b.parcels {
		size += p.header.Msgsize() + msgp.BytesPrefixSize + len(p.part)
	}
	request := make([]byte, 0, size)
	for _, p := range b.parcels {
		request, _ = p.header.MarshalMsg(request)
		request = msgp.AppendBytes(request, p.part)
	}
	return request
}

func (c *Client) sendBundle(ctx context.Context, b *bundle, request []byte) {
	defer close(b.done)
	defer b.cancel()
	reply, err := c.cfg.Net.Call(ctx, b.to, home.BundleMethod, request)
	for i := 0; i < len(b.parcels) && err == nil; i++ {
		receipt := new(home.WriteReceipt)
		if msgp.IsNil(reply) {
			reply, err = msgp.ReadNilBytes(reply)
		} else if reply, err = receipt.UnmarshalMsg(reply); err == nil {
			b.parcels[i].receipt = receipt
		}
	}
}

// deliver returns a parcel's receipt, following its group's leader through any change.
func (c *Client) deliver(ctx context.Context, p *parcel) (*home.WriteReceipt, error) {
	return route.ToLeader(ctx, c.cfg.Router, p.header.Group, func(ctx context.Context, leader cluster.NodeID) (*home.WriteReceipt, error) {
		if b := p.bundle; b != nil {
			if p.bundle = nil; b.to == leader && c.cfg.Runtime.Wait(ctx, b.done, sched.Forever) == nil && p.receipt != nil {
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
