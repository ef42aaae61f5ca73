package home

import (
	"context"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/consensus"
	"github.com/shardline/shardline/internal/storage/space"
	"github.com/shardline/shardline/internal/storage/state"
)

// parcel is one part of a bundle.
type parcel struct {
	header WriteHeader
	part   []byte

	replica  *replica
	entry    []byte
	proposal *consensus.Proposal
	receipt  *WriteReceipt // nil if it failed, and the gateway must send it alone to learn why
}

// inlinePoints is the size up to which a part is checked in less time than a goroutine of its own would cost.
const inlinePoints = 1024

// serveBundle logs parts one after another while they need no waiting. From the first that does, each gets a goroutine:
// the rest are probably like it, and would be checked twice.
func (s *Service) serveBundle(ctx context.Context, _ cluster.NodeID, request []byte) (reply []byte, err error) {
	parcels, err := unbundle(request)
	if err != nil {
		return nil, err
	}
	others := parcels
	for len(others) > 0 && s.prepare(&others[0]) {
		others = others[1:]
	}
	prepared := parcels[:len(parcels)-len(others)]
	for i := range prepared { // together, so that one sync takes them all
		p := &prepared[i]
		p.proposal = s.Host.Offer(p.header.Group, p.entry, p.replica.gatherTime(&p.header))
	}
	_ = sched.Each(s.Runtime, len(others), len(others), func(i int) (err error) {
		others[i].receipt, err = s.writeAsLeader(ctx, &others[i].header, others[i].part)
		return err
	})
	for i := range parcels {
		p := &parcels[i]
		if p.proposal != nil {
			s.await(ctx, p)
		}
		if p.receipt == nil {
			reply = msgp.AppendNil(reply)
		} else {
			reply, _ = p.receipt.MarshalMsg(reply)
		}
	}
	return reply, nil
}

func unbundle(request []byte) (parcels []parcel, err error) {
	for len(request) > 0 && err == nil {
		var p parcel
		request, err = p.header.UnmarshalMsg(request)
		if err == nil {
			p.part, request, err = msgp.ReadBytesZC(request)
		}
		parcels = append(parcels, p)
	}
	return parcels, err
}

// prepare makes the log entry of a small part, unless it may need files read or room made, or must be refused.
func (s *Service) prepare(p *parcel) bool {
	r, err := s.leader(p.header.Group)
	if err != nil || p.header.Points > min(inlinePoints, s.Tuning.BulkPoints-1) ||
		r.checkDisks(space.Full) != nil || r.state.Stats().HeadBytes >= r.headLimit() {
		return false
	}
	lookups, err := r.state.Lookups(p.part, s.times.files)
	if err != nil || len(lookups.Probes) > 0 || !r.isNearPresent(lookups) || r.state.Stats().Misroutes(p.header.Modulus) {
		return false
	}
	sched.Spend(s.Runtime, time.Duration(p.header.Points)*PointTime)
	p.replica, p.entry = r, lookups.Encode(r.entryFor(&p.header, lookups, nil), p.part)
	return true
}

func (s *Service) await(ctx context.Context, p *parcel) {
	_, applied, err := s.Host.Await(ctx, p.proposal)
	p.replica.noteWrite()
	if result, ok := applied.(*state.Result); ok && err == nil && !result.Stale {
		p.receipt, _ = p.replica.receiptOf(&p.header, result.Receipt)
	}
}
