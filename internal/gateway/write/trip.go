package write

import (
	"context"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/home"
	"github.com/shardline/shardline/internal/storage/state"
)

// Trip is parts that leave together. Each ends by itself, so a group in trouble holds up no other.
type Trip struct {
	Parts    []batch.Part
	OnTick   bool          // other gateways send theirs now too
	Step     time.Duration // if not zero, leaders log them on the next multiple of this, with those of other trips
	Travel   time.Duration // if not zero, they wait only for so long after the tick on which they left
	Requests int           // that the parts are of; only those for several groups each gain by hubs
	Thrifty  bool          // the gateway wants the longest tick, as most of its requests are large, or its line stands

	// Standing, if set, is asked about a part that a delete may have overtaken since Arrived.
	Standing func(part int) Standing
	Arrived  time.Duration
	// IsJoined, if set, reports whether a part has several requests, of which one may be what keeps it from being stored.
	IsJoined func(part int) bool
	// Landed is told once of each part, in ascending order within a call. Calls may overlap.
	Landed func([]Landing)

	results *home.Results
	by      state.Writer
	since   cluster.Cut                 // see Sender
	check   func(context.Context) error // if set, must pass before a part may follow a delete that has overtaken it
}

// Landing is what became of a part. Without an error a cut covers it, and after one it may have been stored.
type Landing struct {
	Part    int
	Outcome batch.Outcome
	Err     error
}

func (t *Trip) land(part int, outcome batch.Outcome, err error) {
	if err != nil {
		err = cluster.AsError(err)
	}
	t.Landed([]Landing{{part, outcome, err}})
}

// Send takes a trip's parts to their leaders. They may land after it has returned, and all do soon after ctx ends.
func (c *Client) Send(ctx context.Context, trip *Trip) {
	rt := c.cfg.Runtime
	if trip.Thrifty {
		c.cfg.Control.NoteThrift()
	}
	known, err := c.recentCut(ctx)
	if err == nil && slices.ContainsFunc(trip.Parts, func(p batch.Part) bool { return int(p.Group) >= len(known) }) {
		known, err = c.cfg.Control.ReadCut(ctx) // the map is newer than the cut
	}
	var parcels []*parcel
	homes := c.cfg.Control.Topology().Homes()
	for i, part := range trip.Parts {
		switch {
		case err != nil:
			trip.land(i, batch.Outcome{}, err)
		case isOutdated(part, known, homes):
			rt.Go(func() {
				outcome, err := c.sendHalved(ctx, trip, i, homes)
				trip.land(i, outcome, err)
			})
		default:
			parcels = append(parcels, c.wrap(trip, i, known))
		}
	}
	if len(parcels) == 0 {
		return
	}
	if trip.since != nil {
		backdate(parcels, trip.since, c.cfg.Control.Homes())
	} else if trip.Standing != nil {
		backdate(parcels, c.cfg.Control.CutBefore(trip.Arrived), c.cfg.Control.Homes())
	}
	c.awaited.add(parcels)
	if len(parcels) >= trip.Requests*c.cfg.HubParts/4 {
		c.postToHubs(parcels)
	}
	bundles := c.pack(parcels, trip)
	parcels = c.finishApart(ctx, parcels, func(b *bundle) bool { return b.groups == nil }) // a hub's
	_, release := c.convoy(ctx, bundles, c.Tick()/2)
	release()
	c.finish(ctx, c.finishApart(ctx, parcels, func(b *bundle) bool { return !b.isDone() }), trip.OnTick)
}

// pack makes the bundles of the parcels that can travel together.
func (c *Client) pack(parcels []*parcel, trip *Trip) (bundles []*bundle) {
	into, sizes := make([]*bundle, len(parcels)), map[*bundle]int{}
	for i, p := range parcels {
		if p.bundle == nil && (trip.Step > 0 || len(parcels) > 1) && p.Header.Points < c.cfg.BulkPoints {
			p.Header.TickNanos, p.Header.TravelNanos = int64(trip.Step), int64(trip.Travel)
			b := c.bundleFor(&bundles, p.Header.Group)
			into[i], sizes[b] = b, sizes[b]+p.Size()
		}
	}
	for i, b := range into {
		if b == nil {
			continue
		}
		if b.request == nil {
			b.request = buffers.Get(sizes[b])[:0]
		}
		b.add(parcels[i])
	}
	return bundles
}

// finishApart gives a goroutine to each parcel that travels alone, and to each of some bundles. It returns the other parcels.
func (c *Client) finishApart(ctx context.Context, parcels []*parcel, isApart func(*bundle) bool) []*parcel {
	var apart [][]*parcel
	parcels = slices.DeleteFunc(parcels, func(p *parcel) bool {
		if p.bundle != nil && !isApart(p.bundle) {
			return false
		}
		i := slices.IndexFunc(apart, func(others []*parcel) bool { return p.bundle != nil && others[0].bundle == p.bundle })
		if i < 0 {
			i, apart = len(apart), append(apart, nil)
		}
		apart[i] = append(apart[i], p)
		return true
	})
	for _, together := range apart {
		c.cfg.Runtime.Go(func() { c.finish(ctx, together, false) })
	}
	return parcels
}

// finish lands parcels of one trip. Those that no bundle stores go alone. On a tick, the others share their cut with
// other gateways.
func (c *Client) finish(ctx context.Context, parcels []*parcel, onTick bool) {
	alone := func(p *parcel) {
		if err := c.deliver(ctx, p); err != nil {
			c.awaited.remove([]*parcel{p})
			p.trip.land(p.number, batch.Outcome{}, err)
			return
		}
		c.confirm(ctx, []*parcel{p})
	}
	if len(parcels) == 1 && parcels[0].bundle == nil {
		alone(parcels[0])
		return
	}
	parcels = slices.DeleteFunc(parcels, func(p *parcel) bool {
		if c.awaitBundle(ctx, p) {
			return false
		}
		c.cfg.Runtime.Go(func() { alone(p) })
		return true
	})
	if onTick {
		c.cfg.Control.CoverTick(ctx, ofTick(parcels))
	}
	c.confirm(ctx, parcels)
}

// confirm lands parcels that have receipts, once a cut covers those.
func (c *Client) confirm(ctx context.Context, parcels []*parcel) {
	c.awaited.remove(parcels)
	err := c.cover(ctx, parcels)
	if err != nil {
		err = cluster.AsError(err)
	}
	landings := make([]Landing, 0, len(parcels))
	for _, p := range parcels {
		switch r, o := p.receipt, &p.receipt.Outcome; {
		case err != nil:
			landings = append(landings, Landing{Part: p.number, Err: err})
		case r.Moved:
			c.cfg.Runtime.Go(func() {
				outcome, err := c.followSplit(ctx, p)
				p.trip.land(p.number, outcome, err)
			})
		default:
			outcome := batch.Outcome{Replays: o.Replays, Replayed: r.Replayed, Conflicts: o.Conflicts, TooOld: o.TooOld, NoRoom: o.NoRoom}
			landings = append(landings, Landing{Part: p.number, Outcome: outcome})
		}
	}
	if len(landings) > 0 {
		parcels[0].trip.Landed(landings)
	}
}

// convoy sends bundles, and returns the positions of those that are back within some time of the first, so that one cut can
// cover them. Those are done at release, and each other one when it is back.
//
// Where even the first is slow, so is a cut, and a bundle that missed it would wait for that one and then for the next.
// So the others get as long again as the first took.
func (c *Client) convoy(ctx context.Context, bundles []*bundle, patience time.Duration) (positions []cluster.Position, release func()) {
	rt, replies, first := c.cfg.Runtime, make([]chan struct{}, len(bundles)), sched.NewSignal()
	for i, b := range bundles {
		replies[i] = make(chan struct{})
		rt.Go(func() {
			c.sendBundle(b, replies[i])
			first.Notify()
		})
	}
	left := rt.Now()
	if len(bundles) > 0 {
		_ = rt.Wait(ctx, first, timeout)
	}
	var back []*bundle
	by := rt.Now() + max(patience, min(rt.Now()-left, slow))
	for i, b := range bundles {
		if rt.Wait(ctx, replies[i], max(by-rt.Now(), 0)) != nil {
			rt.Go(func() {
				_ = rt.Wait(context.Background(), replies[i], sched.Forever) // its parcels end the call
				close(b.done)
			})
			continue
		}
		back = append(back, b)
		for _, receipt := range b.receipts {
			if receipt != nil {
				positions = append(positions, receipt.Position)
			}
		}
	}
	return positions, func() {
		for _, b := range back {
			close(b.done)
		}
	}
}
