package home

import (
	"context"
	"slices"
	"sort"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/state"
)

// find has the holders look for the points of some parts, all in one round, and returns the hits of each.
func (s *Service) find(ctx context.Context, parts ...*state.Lookups) ([][]manifest.Hit, error) {
	hits, err := s.findStored(ctx, parts)
	for i := 0; i < len(parts) && err == nil; i++ {
		err = s.spellHits(ctx, parts[i], hits[i])
	}
	return hits, err
}

func (s *Service) findStored(ctx context.Context, parts []*state.Lookups) (hits [][]manifest.Hit, err error) {
	for _, part := range parts {
		if cluster.AnyOffloaded(part.Files) && ctx.Value(sharedCall{}) != nil {
			return nil, errNeedsStore
		}
		s.times.learn(ctx, s.Runtime, s.Store, part)
	}
	hits = make([][]manifest.Hit, len(parts))
	if len(parts) == 1 { // it may have millions, which are not copied
		hits[0], err = s.Store.Find(ctx, parts[0].Files, parts[0].Probes)
		return hits, err
	}
	files, probes, starts := joinProbes(parts)
	all, err := s.Store.Find(ctx, files, probes)
	for _, hit := range all {
		i := sort.SearchInts(starts, hit.Probe+1) - 1
		hit.Probe -= starts[i]
		hits[i] = append(hits[i], hit)
	}
	return hits, err
}

// joinProbes lists each file once, and says where each part's probes start.
func joinProbes(parts []*state.Lookups) (files []cluster.FileRef, probes []manifest.Probe, starts []int) {
	var places []int
	for _, part := range parts {
		starts, places = append(starts, len(probes)), places[:0]
		for _, f := range part.Files {
			place := slices.IndexFunc(files, func(listed cluster.FileRef) bool { return listed.ID == f.ID })
			if place < 0 {
				place, files = len(files), append(files, f)
			}
			places = append(places, place)
		}
		for _, p := range part.Probes {
			p.File = places[p.File]
			probes = append(probes, p)
		}
	}
	return files, probes, starts
}
