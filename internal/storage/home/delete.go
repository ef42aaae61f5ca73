package home

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/state"
)

// deleteStall is how long a group may make no progress.
const deleteStall = chart.MaxTimeout

// Delete deletes or counts points in all groups at once, and returns once a cut covers that. After an error some
// devices may have lost their points, and a repeat with the same ID does the others. progress may be nil. It is
// called from one goroutine at a time, and must not block.
func (s *Service) Delete(ctx context.Context, d *chart.Deletion, progress func(chart.Deleted)) (chart.Deleted, error) {
	limited, cancel := s.Runtime.WithTimeout(ctx, deleteStall)
	defer cancel()
	cut, err := s.Control.ReadCut(limited)
	if err != nil {
		return chart.Deleted{}, err
	}
	requests := s.deleteRequests(d, cut)
	var (
		mu    sync.Mutex
		total chart.Deleted
	)
	err = sched.Each(s.Runtime, len(requests), len(requests), func(i int) error {
		return s.deleteInGroup(ctx, requests[i], func(more chart.Deleted) {
			mu.Lock()
			defer mu.Unlock()
			total.Series, total.Points = total.Series+more.Series, total.Points+more.Points
			total.Fraction = min(1, total.Fraction+more.Fraction/float64(len(requests)))
			if progress != nil {
				progress(total)
			}
		})
	})
	return total, err
}

func (s *Service) deleteRequests(d *chart.Deletion, cut cluster.Cut) []deleteRequest {
	common := deleteRequest{
		ID: state.WriteID{High: s.Runtime.Rand(), Low: s.Runtime.Rand()}, Digest: d.Digest, DryRun: d.DryRun,
		Selectors: d.Selectors, Only: d.Only, Except: d.Except, First: d.Start, Last: d.End - 1,
	}
	if d.ID != "" {
		sum := sha256.Sum256([]byte(d.ID))
		common.ID = state.WriteID{High: binary.BigEndian.Uint64(sum[:]), Low: binary.BigEndian.Uint64(sum[8:])}
	}
	if d.End == math.MaxInt64 {
		common.Last = d.End
	}
	requests := make([]deleteRequest, len(cut))
	for g, index := range cut {
		requests[g] = common
		requests[g].Group, requests[g].Index = cluster.GroupID(g), index
	}
	for _, name := range d.Exact {
		req := &requests[cluster.HomeOf(name.Device, len(cut))]
		req.Exact = append(req.Exact, name)
	}
	return slices.DeleteFunc(requests, func(req deleteRequest) bool { return len(req.Selectors)+len(req.Exact) == 0 })
}

// deleteInGroup tells add what each call has added to the totals.
func (s *Service) deleteInGroup(ctx context.Context, req deleteRequest, add func(chart.Deleted)) error {
	var (
		reported chart.Deleted
		devices  int
	)
	for {
		reply, err := s.deleteSome(ctx, req)
		if err != nil {
			return err
		}
		devices += reply.Devices
		now := chart.Deleted{Series: reply.Done.Series, Points: reply.Done.Points, Fraction: float64(devices+1) / float64(devices+1+reply.DevicesLeft)}
		add(chart.Deleted{Series: now.Series - reported.Series, Points: now.Points - reported.Points, Fraction: now.Fraction - reported.Fraction})
		if reply.Done.Done {
			return nil
		}
		reported, req.Counted = now, reply.Done
	}
}

func (s *Service) deleteSome(ctx context.Context, req deleteRequest) (*deleteReply, error) {
	ctx, cancel := s.Runtime.WithTimeout(ctx, deleteStall)
	defer cancel()
	reply, err := callLeader(ctx, s, req.Group, deleteMethod, &req)
	if err != nil {
		return nil, err
	}
	return reply, s.Control.Cover(ctx, []cluster.Position{reply.Position})
}
