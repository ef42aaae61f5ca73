package write

import (
	"context"
	"slices"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
	"github.com/shardline/shardline/internal/replication/route"
	"github.com/shardline/shardline/internal/storage/home"
)

// On a large cluster, a request of many devices has a few points for each of hundreds of leaders, and a gateway has too
// few requests to fill a bundle for each. So all gateways send such parts for one block of groups to the same node, the
// block's hub. That sends each leader one bundle a tick, and gets the cut. It keeps nothing, so any node can stand in.
const (
	// hubMethod takes what home.BundleMethod does. Its reply begins with whether a cut covers all the receipts.
	hubMethod = "write.Hub"

	blockGroups = 32
	// hubPartPoints is the size up to which a part costs less than a call of its own.
	hubPartPoints = 256
	// With fewer nodes than so many for each of Config.HubParts, a request has few leaders to call anyway.
	hubNodes = 4
	// hubTick is the longest tick of a hub. A round of a log costs a small node as much as a hundred parts, so busy leaders
	// should get fewer and fuller bundles.
	hubTick = 256 * time.Millisecond
	// It has ticks while it serves hubCrowd calls at once. They are as short as leaves time for a trip, down to shortestHubTick.
	hubCrowd, shortestHubTick = 3, hubTick / 32
	// A hub answers with the receipts that it has after hubTime, or once a group seems to have no leader. Meanwhile the
	// gateway asks every hubCheck whether it is alive. Neither gives up soon, as parts that go alone cost many times more.
	hubTime, hubCheck = 2500 * time.Millisecond, 100 * time.Millisecond
)

// postToHubs sends off the parcels that go by way of hubs.
func (c *Client) postToHubs(parcels []*parcel) {
	t := c.cfg.Control.Topology()
	if len(parcels) < c.cfg.HubParts || len(t.Nodes) < hubNodes*c.cfg.HubParts {
		return
	}
	blocks := make([][]*parcel, (len(t.Groups)+blockGroups-1)/blockGroups)
	for _, p := range parcels {
		if p.Header.Points <= min(hubPartPoints, c.cfg.BulkPoints-1) {
			blocks[p.Header.Group/blockGroups] = append(blocks[p.Header.Group/blockGroups], p)
		}
	}
	for block, small := range blocks {
		if len(small) < c.cfg.HubParts {
			continue
		}
		b := newBundle(0)
		for _, p := range small {
			b.add(p)
		}
		c.cfg.Runtime.Go(func() { c.sendToHub(b, t.Group(cluster.GroupID(block*blockGroups)).Replicas) })
	}
}

// sendToHub tries the replicas of the block's first group, beginning with the last, as the first usually leads.
func (c *Client) sendToHub(b *bundle, replicas []cluster.NodeID) {
	defer close(b.done)
	defer b.cancel()
	ctx, cancel := c.cfg.Runtime.WithTimeout(b.ctx, hubTime+hubTick)
	defer cancel()
	for _, hub := range slices.Backward(replicas) {
		if ctx.Err() != nil || c.cfg.Router.Peers().Status(hub).Health == liveness.Down {
			continue
		}
		if reply, err := c.callHub(ctx, hub, b.request); err == nil {
			if b.covered, reply, err = msgp.ReadBoolBytes(reply); err == nil {
				b.receipts = home.ReadReceipts(reply, b.parts)
			}
			return
		}
	}
}

// callHub gives up on a hub that falls silent.
func (c *Client) callHub(ctx context.Context, hub cluster.NodeID, request []byte) ([]byte, error) {
	rt, peers, began := c.cfg.Runtime, c.cfg.Router.Peers(), c.cfg.Runtime.Now()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	rt.Go(func() {
		defer cancel()
		for sched.Sleep(ctx, rt, hubCheck) == nil && peers.Await(hub, began) != liveness.Down {
		}
	})
	reply, err := c.cfg.Net.Call(ctx, hub, hubMethod, request)
	if err == nil {
		peers.Heard(hub)
	}
	return reply, err
}

func (c *Client) serveHub(ctx context.Context, _ cluster.NodeID, request []byte) ([]byte, error) {
	sent, err := home.ReadParcels(request)
	if err != nil {
		return nil, err
	}
	parcels, groups := make([]*parcel, len(sent)), len(c.cfg.Control.Topology().Groups)
	for i, p := range sent {
		if int(p.Header.Group) >= groups {
			return nil, cluster.Errorf(cluster.Unavailable, "this node has not yet heard of group %d", p.Header.Group)
		}
		parcels[i] = &parcel{Parcel: p}
	}
	ctx, cancel := c.cfg.Runtime.WithTimeout(ctx, hubTime)
	defer cancel()
	defer c.boardAtHub(parcels)()
	collecting, stop := context.WithCancel(ctx)
	defer stop()
	collecting = route.WhenLeaderless(collecting, stop)
	failed := slices.DeleteFunc(slices.Clone(parcels), func(p *parcel) bool { return c.awaitBundle(collecting, p) })
	_ = sched.Each(c.cfg.Runtime, len(failed), len(failed), func(i int) error { return c.deliver(collecting, failed[i]) }) // the gateway sends the rest alone
	reply := msgp.AppendBool(nil, c.cover(ctx, parcels) == nil)
	for i := range parcels {
		reply = home.AppendReceipt(reply, parcels[i].receipt)
		if parcels[i].receipt != nil {
			c.hubParts.Inc()
		}
	}
	return reply, nil
}

// hub is where the bundles of many gateways wait for the next tick.
type hub struct {
	mu           locks.Mutex[hub]
	calls        int
	crowdedUntil time.Duration
	bundles      []*bundle
	trip         time.Duration // from a tick to its cut, of late
}

// boardAtHub sends off a call's parcels, now or on the next tick.
func (c *Client) boardAtHub(parcels []*parcel) (leave func()) {
	h, rt := &c.hub, c.cfg.Runtime
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.calls++; h.calls >= hubCrowd {
		h.crowdedUntil = rt.Now() + companyTime
	}
	var now []*bundle
	bundles, idle := &now, len(h.bundles) == 0
	if rt.Now() < h.crowdedUntil {
		bundles = &h.bundles
	}
	for _, p := range parcels {
		c.bundleFor(bundles, p.Header.Group).add(p)
	}
	for _, b := range now {
		rt.Go(func() { c.sendBundle(b, b.done) })
	}
	if idle && len(h.bundles) > 0 {
		every := shortestHubTick
		for every < min(h.trip, hubTick) {
			every *= 2
		}
		rt.Go(func() { c.leaveHub(every) })
	}
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.calls--
	}
}

func (c *Client) leaveHub(every time.Duration) {
	h, rt := &c.hub, c.cfg.Runtime
	_ = sched.Sleep(context.Background(), rt, c.cfg.Control.UntilTick(every, 0))
	h.mu.Lock()
	bundles := h.bundles
	h.bundles = nil
	h.mu.Unlock()

	left := rt.Now()
	positions, release := c.convoy(context.Background(), bundles, hubTick)
	ctx, cancel := rt.WithTimeout(context.Background(), 2*tick) // the gateways then see to it themselves
	c.cfg.Control.CoverTick(ctx, positions)
	cancel()
	release()

	h.mu.Lock()
	defer h.mu.Unlock()
	h.trip += (min(rt.Now()-left, hubTick) - h.trip) / 8
}
