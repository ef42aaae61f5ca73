package holder

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/cluster"
)

// findTimes is the most times in one round of a Find. A hit takes over 100 bytes on its way, and a part that is sent again
// has one for each point.
const findTimes = 32 << 10

// Find looks up times in runs, where the files lie. The hits come in no particular order.
func (s *Store) Find(ctx context.Context, files []cluster.FileRef, probes []manifest.Probe) ([]manifest.Hit, error) {
	left := countTimes(probes)
	if left > findTimes {
		finding := sched.Places(s.finding)
		if cluster.AnyOffloaded(files) {
			finding = s.findingRemote
		}
		if err := finding.Acquire(ctx, s.cfg.Runtime); err != nil {
			return nil, err
		}
		defer finding.Release()
	}
	var hits []manifest.Hit
	for round, starts := range inRounds(probes) {
		before := len(hits)
		if before > 0 {
			s.cfg.Turns.AwaitBrake()
		}
		err := probe(ctx, s, findMethod, files, round, func(reply *findReply, origin []int, from, to int) {
			first, _ := slices.BinarySearchFunc(reply.Hits, from, func(hit manifest.Hit, probe int) int { return hit.Probe - probe })
			last, _ := slices.BinarySearchFunc(reply.Hits, to, func(hit manifest.Hit, probe int) int { return hit.Probe - probe })
			for _, hit := range reply.Hits[first:last] {
				start := starts[origin[hit.Probe]]
				hits = append(hits, manifest.Hit{Probe: start.probe, Time: start.time + hit.Time, Value: hit.Value})
			}
		})
		if err != nil {
			return nil, err
		}
		left = max(0, left-findTimes)
		if len(hits)-before > findTimes/2 { // the rest will hit too
			hits = buffers.Grow(hits, left)
		}
	}
	return hits, nil
}

func countTimes(probes []manifest.Probe) (n int) {
	for _, p := range probes {
		n += len(p.Times)
	}
	return n
}

// probeStart is a time of a probe.
type probeStart struct{ probe, time int }

// inRounds cuts probes into rounds of findTimes. It says where each probe of a round starts in the whole.
func inRounds(probes []manifest.Probe) iter.Seq2[[]manifest.Probe, []probeStart] {
	return func(yield func([]manifest.Probe, []probeStart) bool) {
		for next := (probeStart{}); next.probe < len(probes); {
			var (
				round  []manifest.Probe
				starts []probeStart
			)
			for room := findTimes; room > 0 && next.probe < len(probes); {
				p := probes[next.probe]
				rest := p.Times[next.time:]
				p.Times = rest[:min(room, len(rest))]
				round, starts = append(round, p), append(starts, next)
				room, next.time = room-len(p.Times), next.time+len(p.Times)
				if len(p.Times) == len(rest) {
					next = probeStart{probe: next.probe + 1}
				}
			}
			if !yield(round, starts) {
				return
			}
		}
	}
}

func (s *Store) serveFind(ctx context.Context, req *findRequest) (*findReply, error) {
	reply, asked := new(findReply), countTimes(req.Probes)
	if asked > findTimes/8 {
		s.cfg.Turns.AwaitBrake()
	}
	return reply, s.eachRun(ctx, req, func(i int, run *slice.Run) error {
		return run.Find(req.Probes[i].Times, func(time int, v float64) {
			if len(reply.Hits) == 256 { // the rest will hit too
				reply.Hits = buffers.Grow(reply.Hits, max(0, asked-256))
			}
			reply.Hits = append(reply.Hits, manifest.Hit{Probe: i, Time: time, Value: v})
		})
	})
}

// Points returns the whole run of each probe. From cluster.Version8 on, a probe may have two ranks in place of times, for the points
// from the first up to the second.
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
		from, to := int64(0), int64(run.Len())
		if ranks := req.Probes[i].Times; len(ranks) == 2 {
			from, to = ranks[0], ranks[1]
		}
		if from < 0 || from > to || to > int64(run.Len()) {
			return fmt.Errorf("series %d has no points of the ranks %d to %d in a run of %d", run.ID(), from, to, run.Len())
		}
		reply.Runs[i].T, reply.Runs[i].V, err = run.AppendPoints(nil, nil, int(from), int(to))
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

// TimesAt is the inverse of Ranks: the probes have ranks in place of times, and it returns the times of those points.
func (s *Store) TimesAt(ctx context.Context, files []cluster.FileRef, probes []manifest.Probe) ([][]int64, error) {
	times := make([][]int64, len(probes))
	return times, probe(ctx, s, timesAtMethod, files, probes, func(reply *timesAtReply, origin []int, from, to int) {
		for i := from; i < to; i++ {
			times[origin[i]] = reply.Times[i]
		}
	})
}

func (s *Store) serveTimesAt(ctx context.Context, req *findRequest) (*timesAtReply, error) {
	reply := &timesAtReply{Times: make([][]int64, len(req.Probes))}
	return reply, s.eachRun(ctx, req, func(i int, run *slice.Run) (err error) {
		var values []float64
		for _, rank := range req.Probes[i].Times {
			if rank < 0 || rank >= int64(run.Len()) {
				return fmt.Errorf("series %d has no point of rank %d in a run of %d", run.ID(), rank, run.Len())
			}
			if reply.Times[i], values, err = run.AppendPoints(reply.Times[i], values, int(rank), int(rank)+1); err != nil {
				return err
			}
		}
		return nil
	})
}

func (s *Store) eachRun(ctx context.Context, req *findRequest, f func(probe int, run *slice.Run) error) error {
	return s.Read(ctx, req.Files, func(files []*slice.File) error {
		if err := preloadProbes(req, files); err != nil {
			return err
		}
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

// preloadProbes reads the short runs of each offloaded file together. One probe after another would wait for the store each time.
func preloadProbes(req *findRequest, files []*slice.File) error {
	if !cluster.AnyOffloaded(req.Files) {
		return nil
	}
	wanted := make([][]slice.Wanted, len(files))
	for _, p := range req.Probes {
		if req.Files[p.File].Offloaded() {
			wanted[p.File] = append(wanted[p.File], slice.Wanted{ID: p.Series, First: math.MinInt64, Last: math.MaxInt64})
		}
	}
	for i, runs := range wanted {
		slices.SortFunc(runs, func(a, b slice.Wanted) int { return cmp.Compare(a.ID, b.ID) })
		if err := files[i].ReadShortRuns(runs); err != nil {
			return err
		}
	}
	return nil
}
