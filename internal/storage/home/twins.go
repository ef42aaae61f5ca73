package home

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
	"github.com/shardline/shardline/internal/storage/head"
	"github.com/shardline/shardline/internal/storage/state"
)

// mostTwinPoints bounds the sealed points that one Read fetches to give them other codes.
const mostTwinPoints = 1 << 20

// spellHits has a write compare the long strings that it met in files, and not only their codes.
func (s *Service) spellHits(ctx context.Context, lookups *state.Lookups, hits []manifest.Hit) error {
	return lookups.Spell(hits, func(all []manifest.Probe, long []float64) ([]string, error) {
		var book spell.Book
		for probes := range slices.Chunk(all, probesPerCall) {
			if err := s.Store.Strings(ctx, &book, &manifest.Wanted{Codes: long}, lookups.Files, probes); err != nil {
				return nil, err
			}
		}
		return book.All(), nil
	})
}

// tellTwinsApart carries out Selection.Twins.
func (s *Service) tellTwinsApart(ctx context.Context, group cluster.GroupID, index uint64, sel *Selection, views []View) error {
	var stored []float64
	for twin := range sel.Twins {
		stored = append(stored, spell.Code(twin))
	}
	wanted, left := &manifest.Wanted{Codes: spell.Long(stored)}, int64(mostTwinPoints)
	for i := range views {
		view := &views[i]
		if !series.IsText(view.Series.Name) {
			continue
		}
		found, err := s.Read(ctx, group, index, &Selection{IDs: []uint32{view.ID}, First: view.First, Last: sel.Last, Strings: wanted})
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(found.Strings, func(one string) bool { return sel.Twins[one] != 0 }) {
			continue
		}
		sealed, err := s.countSealed(ctx, views[i:i+1], sel.Last)
		if err != nil {
			return err
		}
		for _, hole := range view.Hidden { // a count passes over the runs that have masks
			left -= 8 * int64(len(hole.Mask))
		}
		if left -= sealed[0]; left < 0 {
			return cluster.Errorf(cluster.OverBudget, "%.300v has a string with the hash of another, and a request can tell those apart in %d points; a shorter range would fit", view.Series, mostTwinPoints)
		}
		if err := s.unseal(ctx, view, sel.Last); err != nil {
			return err
		}
		codes := view.V
		err = s.eachString(ctx, group, index, Selection{IDs: []uint32{view.ID}}, view.T, view.V, func(_ []int64, all []string) error {
			for k, one := range all {
				if code, ok := sel.Twins[one]; ok {
					codes[k] = code
				}
			}
			codes = codes[len(all):]
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// unseal replaces a view's runs with their points, in memory of its own.
func (s *Service) unseal(ctx context.Context, view *View, last int64) error {
	all := head.AppendPoints(nil, view.T, view.V, nil)
	for _, run := range view.Runs {
		if run.Last < view.First || run.First > last {
			continue
		}
		found, err := s.Store.Points(ctx, []cluster.FileRef{*run.File}, []manifest.Probe{{Series: view.ID}})
		if err != nil {
			return err
		}
		holes := view.Hidden.In(run.File.ID)
		for i, j := head.Span(found[0].T, view.First, last); i < j && holes.Masked(); i++ {
			if holes[0].Leaves(i) {
				all = head.AppendPoints(all, found[0].T[i:i+1], found[0].V[i:i+1], nil)
			}
		}
		for from, to := range holes.Around(view.First, last) {
			if i, j := head.Span(found[0].T, from, to); i < j {
				all = head.AppendPoints(all, found[0].T[i:j], found[0].V[i:j], nil)
			}
		}
	}
	head.SortByTime(all)
	view.Runs, view.Hidden, view.Renumbered = nil, nil, true
	view.T, view.V = head.AppendColumns(nil, nil, all)
	return nil
}
