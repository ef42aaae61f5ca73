package home

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
	"github.com/shardline/shardline/internal/storage/state"
)

// finishStrings leaves a reading with the wanted strings of both its unsealed points and its runs.
func (s *Service) finishStrings(ctx context.Context, reading *Reading, runs *state.Unsealing, sel *Selection,
	offCore func(ctx context.Context, wait func() error) error,
) error {
	var book spell.Book
	wanted, perCall, began := sel.Strings, probesPerCall, s.Runtime.Now()
	if n := len(runs.Probes); sel.First == sel.Last && n > 0 && runs.Probes[0].Series == runs.Probes[n-1].Series {
		perCall = 1 // their order counts: see spell.Each
	}
	unsealed := wanted.Collector(&book, s.Runtime.Now, sel.Pause)
	for _, one := range reading.Strings {
		if unsealed.Add(spell.Code(one), one); unsealed.Err != nil {
			return unsealed.Err
		}
	}
	return offCore(ctx, func() error {
		for probes := range slices.Chunk(runs.Probes, perCall) {
			if err := s.Store.Strings(ctx, &book, wanted.After(s.Runtime.Now()-began), runs.Files, probes); err != nil {
				return err
			}
		}
		reading.Strings = book.All()
		return nil
	})
}

// Spell returns the string of each of some points that a series of text has at an index.
func (s *Service) Spell(ctx context.Context, group cluster.GroupID, index uint64, id uint32, t []int64, codes []float64) (all []string, _ error) {
	err := s.eachString(ctx, group, index, Selection{IDs: []uint32{id}}, t, codes, func(_ []int64, some []string) error {
		all = append(all, some...)
		return nil
	})
	return all, err
}

// eachString is spell.Each for points of the one series that is selected.
func (s *Service) eachString(ctx context.Context, group cluster.GroupID, index uint64, sel Selection, t []int64, codes []float64, take func([]int64, []string) error) error {
	return spell.Each(t, codes, func(first, last int64, long []float64) ([]string, error) {
		sel.First, sel.Last, sel.Strings = first, last, &manifest.Wanted{Codes: long}
		reading, err := s.Read(ctx, group, index, &sel)
		if err != nil {
			return nil, err
		}
		return reading.Strings, nil
	}, take)
}

// addRun is add for points of a run.
func (p *pageCopy) addRun(ctx context.Context, run pageRun, t []int64, v []float64) error {
	if !series.IsText(run.of.Aligned.Name.Name) {
		return p.add(ctx, run.of, t, v)
	}
	return spell.Each(t, v, func(first, last int64, long []float64) ([]string, error) {
		var book spell.Book
		probes := []manifest.Probe{{File: run.File, Series: run.of.ID, Times: []int64{first, last}}}
		err := p.persist(ctx, func(ctx context.Context) error {
			return p.svc.Store.Strings(ctx, &book, &manifest.Wanted{Codes: long}, p.page.Files, probes)
		})
		return book.All(), err
	}, func(t []int64, all []string) error { return p.addText(ctx, run.of.Aligned.Name, t, all) })
}

func (p *pageCopy) addText(ctx context.Context, name series.Series, t []int64, all []string) error {
	for len(t) > 0 {
		n := min(len(t), spell.CodesPerFetch)
		p.builder.AddText(name, t[:n], all[:n], 0)
		if t, all = t[n:], all[n:]; p.builder.Bytes() >= int64(p.writePoints())*batch.BytesPerPoint {
			if err := p.flush(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}
