package holder

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/cluster"
)

const (
	// A call to a holder gets firstPatience, and each later try twice as long as the one before.
	firstPatience = 200 * time.Millisecond
	probeTries    = 7
	// failureMemory is how long a node that let a call down is asked last.
	failureMemory = 10 * time.Second
)

// Find looks up times in runs, where the files lie. The hits come in no particular order.
func (s *Store) Find(ctx context.Context, files []cluster.FileRef, probes []manifest.Probe) ([]manifest.Hit, error) {
	var (
		mu   sync.Mutex
		hits []manifest.Hit
	)
	err := s.probe(ctx, files, probes, func(ctx context.Context, node cluster.NodeID, req *findRequest, origin []int) error {
		reply, err := findMethod.Call(ctx, s.cfg.Net, node, req)
		if err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		for _, hit := range reply.Hits {
			hit.Probe = origin[hit.Probe]
			hits = append(hits, hit)
		}
		return nil
	})
	return hits, err
}

func (s *Store) serveFind(ctx context.Context, req *findRequest) (*findReply, error) {
	reply := new(findReply)
	return reply, s.eachRun(ctx, req, func(i int, run *slice.Run) error {
		return run.Find(req.Probes[i].Times, func(time int, v float64) {
			reply.Hits = append(reply.Hits, manifest.Hit{Probe: i, Time: time, Value: v})
		})
	})
}

// Points returns the whole run of each probe.
func (s *Store) Points(ctx context.Context, files []cluster.FileRef, probes []manifest.Probe) ([]manifest.Points, error) {
	runs := make([]manifest.Points, len(probes))
	return runs, s.probe(ctx, files, probes, func(ctx context.Context, node cluster.NodeID, req *findRequest, origin []int) error {
		reply, err := pointsMethod.Call(ctx, s.cfg.Net, node, req)
		if err != nil {
			return err
		}
		for i, run := range reply.Runs {
			runs[origin[i]] = run
		}
		return nil
	})
}

func (s *Store) servePoints(ctx context.Context, req *findRequest) (*pointsReply, error) {
	reply := &pointsReply{Runs: make([]manifest.Points, len(req.Probes))}
	return reply, s.eachRun(ctx, req, func(i int, run *slice.Run) (err error) {
		reply.Runs[i].T, reply.Runs[i].V, err = run.AppendPoints(nil, nil, 0, run.Len())
		return err
	})
}

// Ranks returns, for each time of each probe, how many of the run's points are earlier.
func (s *Store) Ranks(ctx context.Context, files []cluster.FileRef, probes []manifest.Probe) ([][]int, error) {
	ranks := make([][]int, len(probes))
	return ranks, s.probe(ctx, files, probes, func(ctx context.Context, node cluster.NodeID, req *findRequest, origin []int) error {
		reply, err := ranksMethod.Call(ctx, s.cfg.Net, node, req)
		if err != nil {
			return err
		}
		for i, found := range reply.Ranks {
			ranks[origin[i]] = found
		}
		return nil
	})
}

func (s *Store) serveRanks(ctx context.Context, req *findRequest) (*ranksReply, error) {
	reply := &ranksReply{Ranks: make([][]int, len(req.Probes))}
	return reply, s.eachRun(ctx, req, func(i int, run *slice.Run) error {
		for _, t := range req.Probes[i].Times {
			rank, err := run.Rank(t)
			if err != nil {
				return err
			}
			reply.Ranks[i] = append(reply.Ranks[i], rank)
		}
		return nil
	})
}

func (s *Store) eachRun(ctx context.Context, req *findRequest, f func(probe int, run *slice.Run) error) error {
	return s.Read(ctx, req.Files, func(files []*slice.File) error {
		for i, p := range req.Probes {
			run, err := files[p.File].Run(p.Series)
			if err == nil {
				err = f(i, &run)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// errand is the probes that one node is asked about. origin gives their places in the caller's list.
type errand struct {
	node   cluster.NodeID
	req    findRequest
	origin []int
}

// probe sends each probe to one holder of its file, one call to a node, and to others if that fails.
func (s *Store) probe(ctx context.Context, files []cluster.FileRef, probes []manifest.Probe,
	call func(ctx context.Context, node cluster.NodeID, req *findRequest, origin []int) error,
) error {
	rt := s.cfg.Runtime
	done := make([]bool, len(probes))
	var err error
	for try := 0; try < probeTries && ctx.Err() == nil; try++ {
		errands := s.assign(files, probes, done)
		err = sched.Each(rt, len(errands), len(errands), func(i int) error {
			e := errands[i]
			ctx, cancel := rt.WithTimeout(ctx, firstPatience<<try)
			defer cancel()
			if err := call(ctx, e.node, &e.req, e.origin); err != nil {
				s.noteFailure(e.node)
				return err
			}
			for _, probe := range e.origin {
				done[probe] = true
			}
			return nil
		})
		if err == nil {
			return nil
		}
	}
	return cmp.Or(err, ctx.Err())
}

func (s *Store) assign(files []cluster.FileRef, probes []manifest.Probe, done []bool) []*errand {
	s.mu.Lock()
	defer s.mu.Unlock()
	type place struct {
		errand *errand
		file   int
	}
	var errands []*errand
	places := make([]place, len(files))
	for i, p := range probes {
		if done[i] {
			continue
		}
		at := &places[p.File]
		if at.errand == nil {
			node := s.byHealth(files[p.File].Holders)[0]
			k := slices.IndexFunc(errands, func(e *errand) bool { return e.node == node })
			if k < 0 {
				k, errands = len(errands), append(errands, &errand{node: node})
			}
			*at = place{errands[k], len(errands[k].req.Files)}
			at.errand.req.Files = append(at.errand.req.Files, files[p.File])
		}
		p.File = at.file
		at.errand.req.Probes = append(at.errand.req.Probes, p)
		at.errand.origin = append(at.errand.origin, i)
	}
	return errands
}

// byHealth orders nodes for asking: those that have not failed lately, this one first, and then the others
// from the oldest failure on. The caller holds s.mu.
func (s *Store) byHealth(nodes []cluster.NodeID) []cluster.NodeID {
	now := s.cfg.Runtime.Now()
	rank := func(node cluster.NodeID) time.Duration {
		if at, ok := s.failedAt[node]; ok && now-at < failureMemory {
			return failureMemory - (now - at)
		}
		if node == s.cfg.Net.Self() {
			return -1
		}
		return 0
	}
	return slices.SortedStableFunc(slices.Values(nodes), func(a, b cluster.NodeID) int { return cmp.Compare(rank(a), rank(b)) })
}

func (s *Store) noteFailure(node cluster.NodeID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.failedAt[node] = s.cfg.Runtime.Now()
}
