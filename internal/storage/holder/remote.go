package holder

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/cluster"
)

// Find looks up times in runs, where the files lie. The hits come in no particular order.
func (s *Store) Find(ctx context.Context, files []cluster.FileRef, probes []manifest.Probe) ([]manifest.Hit, error) {
	var hits []manifest.Hit
	err := probe(ctx, s, findMethod, files, probes, func(reply *findReply, origin []int, from, to int) {
		first, _ := slices.BinarySearchFunc(reply.Hits, from, func(hit manifest.Hit, probe int) int { return hit.Probe - probe })
		for _, hit := range reply.Hits[first:] {
			if hit.Probe >= to {
				break
			}
			hit.Probe = origin[hit.Probe]
			hits = append(hits, hit)
		}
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
	return runs, probe(ctx, s, pointsMethod, files, probes, func(reply *pointsReply, origin []int, from, to int) {
		for i := from; i < to; i++ {
			runs[origin[i]] = reply.Runs[i]
		}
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
	return ranks, probe(ctx, s, ranksMethod, files, probes, func(reply *ranksReply, origin []int, from, to int) {
		for i := from; i < to; i++ {
			ranks[origin[i]] = reply.Ranks[i]
		}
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
