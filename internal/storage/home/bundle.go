package home

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/consensus"
	"github.com/shardline/shardline/internal/storage/space"
	"github.com/shardline/shardline/internal/storage/state"
)

// delivery is a parcel at its leader.
type delivery struct {
	*Parcel
	replica  *replica
	lookups  *state.Lookups
	room     *roomFound
	proposal *consensus.Proposal
	receipt  *WriteReceipt // nil if it failed, and the gateway must send it alone to learn why
}

const (
	// inlinePoints is the size up to which a part is checked in less time than a goroutine of its own would cost.
	inlinePoints = 1024
	// togetherTries is how often a bundle's parts are checked together. A seal makes all of them stale at once.
	togetherTries = 2
	// With pausingSeries, a seal's entry takes longer than the round of the logs that a part costs if it goes alone.
	pausingSeries = 2000
)

// serveBundle stores small parts together: they share one look into the files, and each group's share one round of its
// log. Any other part, and one that fails so, gets a goroutine.
//
// There is one reply for all. So a part whose group pauses is left for the gateway to send alone, unless all groups do.
func (s *Service) serveBundle(ctx context.Context, _ cluster.NodeID, request []byte) (reply []byte, err error) {
	parcels, err := ReadParcels(request)
	if err != nil {
		return nil, err
	}
	ctx = shared(ctx)
	var small, large []*delivery
	all := make([]delivery, len(parcels))
	anyGoesOn := slices.ContainsFunc(parcels, func(p Parcel) bool { return !s.isPausing(p.Header.Group) })
	for i := range all {
		all[i].Parcel = &parcels[i]
		switch header := &parcels[i].Header; {
		case anyGoesOn && s.isPausing(header.Group):
		case header.Points <= min(inlinePoints, s.Tuning.BulkPoints-1):
			small = append(small, &all[i])
		default:
			large = append(large, &all[i])
		}
	}
	ways := len(large) + min(len(small), 1)
	_ = sched.Each(s.Runtime, ways, ways, func(i int) error {
		if i < len(large) {
			return s.writeAlone(ctx, large[i])
		}
		slices.SortStableFunc(small, func(a, b *delivery) int { return cmp.Compare(a.Header.Group, b.Header.Group) })
		for try := 0; try < togetherTries && len(small) > 0 && ctx.Err() == nil; try++ {
			s.writeTogether(ctx, small)
			small = slices.DeleteFunc(small, func(d *delivery) bool { return d.receipt != nil })
		}
		return sched.Each(s.Runtime, len(small), len(small), func(i int) error { return s.writeAlone(ctx, small[i]) })
	})
	for i := range all {
		s.noteLatest(&all[i])
		reply = AppendReceipt(reply, all[i].receipt)
	}
	buffers.Put(request)
	return reply, nil
}

func (s *Service) noteLatest(d *delivery) {
	r, err := s.leader(d.Header.Group)
	if err != nil || d.receipt == nil || d.Header.TravelNanos == 0 {
		return
	}
	if latest := r.positionSince(d.receipt.Position.Index); latest.Index > d.receipt.Position.Index {
		d.receipt.Latest = &latest
	}
}

// isPausing reports whether a group's next entry would wait for a walk through all its series.
func (s *Service) isPausing(group cluster.GroupID) bool {
	r, err := s.leader(group)
	return err == nil && r.loggedSeals.Load() > 0
}

func (s *Service) writeAlone(ctx context.Context, d *delivery) (err error) {
	d.receipt, err = s.writeAsLeader(ctx, &d.Header, d.Part)
	return err
}

// writeTogether takes parts in the order of their groups. It leaves out those that need room made, or must be refused.
func (s *Service) writeTogether(ctx context.Context, parts []*delivery) {
	parts = slices.DeleteFunc(slices.Clone(parts), func(d *delivery) bool { return !s.lookUp(d) })
	lookups := make([]*state.Lookups, len(parts))
	for i, d := range parts {
		lookups[i] = d.lookups
	}
	hits, err := s.find(ctx, lookups...)
	if err != nil {
		return
	}
	var (
		ready   []*delivery
		entries [][]byte
	)
	for i, d := range parts {
		r := d.replica
		room := r.judgeRoom(d.Header.Results, d.lookups)
		if !r.goesWithOthers(d.Part, d.lookups, room) || room.noSeries || r.admitFar(r.spreadOf(d.Part, d.lookups)) != nil {
			r.arriving.release(room)
			continue
		}
		d.room = room
		ready, entries = append(ready, d), append(entries, d.lookups.Encode(r.entryFor(&d.Header, d.lookups, hits[i], room), d.Part))
	}
	s.logTogether(ctx, ready, entries)
	for _, d := range ready {
		d.replica.arriving.release(d.room)
	}
}

func (s *Service) logTogether(ctx context.Context, parts []*delivery, entries [][]byte) {
	for from, to := 0, 0; from < len(parts); from = to {
		first := parts[from]
		for to < len(parts) && parts[to].replica == first.replica {
			to++
		}
		for i, p := range s.Host.Offer(first.Header.Group, entries[from:to], first.replica.gatherTime(&first.Header)) {
			parts[from+i].proposal = p
		}
	}
	if len(parts) > 0 {
		s.countBundle(parts[0])
	}
	for _, d := range parts {
		s.await(ctx, d)
	}
}

// lookUp begins the duplicate check of a part, if its group takes it at once.
func (s *Service) lookUp(d *delivery) bool {
	r, err := s.leader(d.Header.Group)
	if err != nil || r.checkDisks(space.Full) != nil {
		return false
	}
	sched.Spend(s.Runtime, time.Duration(d.Header.Points)*PointTime)
	d.replica, d.proposal = r, nil
	d.lookups, err = r.lookups(d.Part)
	stats := r.state.Stats()
	return err == nil && len(d.lookups.MayBeEmptied) == 0 && r.headHasRoom(stats.HeadBytes) && !stats.Bars(d.Header.awaited()) &&
		!r.detains(&d.Header, d.Part) && !r.state.Stats().Misroutes(d.Header.Modulus, d.Header.Generation)
}

func (s *Service) await(ctx context.Context, d *delivery) {
	if d.proposal == nil {
		return
	}
	_, applied, err := s.Host.Await(ctx, d.proposal)
	d.replica.noteWrite()
	if result, ok := applied.(*state.Result); ok && err == nil && !result.Stale && !d.replica.mayBeKept(d.Part, result.Receipt.TooOld) {
		d.receipt, _ = d.replica.receiptOf(&d.Header, result.Receipt, 0)
	}
}
