package home

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/state"
)

// knownRanks is what holders have answered for one batch of a delete. Slices never change, so that stays true for any later plan.
type knownRanks map[rankOf]int

// rankOf names a time in a run.
type rankOf struct {
	file   cluster.FileID
	series uint32
	time   int64
}

// of returns nil unless it has all of a probe's.
func (k knownRanks) of(t *state.Tally, p manifest.Probe) (ranks []int) {
	for _, time := range p.Times {
		rank, known := k[rankOf{t.Files[p.File].ID, p.Series, time}]
		if !known {
			return nil
		}
		ranks = append(ranks, rank)
	}
	return ranks
}

func (k knownRanks) needsStore(t *state.Tally) bool {
	return slices.ContainsFunc(t.Probes, func(p manifest.Probe) bool { return t.Files[p.File].Offloaded() && k.of(t, p) == nil })
}

// count finishes a tally. It asks the holders only for what is not known.
func (k knownRanks) count(ctx context.Context, s *Service, t *state.Tally) ([]int64, error) {
	unknown := slices.DeleteFunc(slices.Clone(t.Probes), func(p manifest.Probe) bool { return k.of(t, p) != nil })
	answers, err := s.ranks(ctx, t.Files, unknown)
	if err != nil {
		return nil, err
	}
	for i, p := range unknown {
		for j, time := range p.Times {
			k[rankOf{t.Files[p.File].ID, p.Series, time}] = answers[i][j]
		}
	}
	ranks := make([][]int, len(t.Probes))
	for i, p := range t.Probes {
		ranks[i] = k.of(t, p)
	}
	return t.Finish(ranks), nil
}
