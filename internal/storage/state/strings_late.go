package state

import (
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/spell"
)

// Spell gives the long strings among some hits the codes that they have in the part, so that Write can compare them.
// fetch returns the strings with some codes that each probe's run has from its first time to its second.
func (l *Lookups) Spell(hits []manifest.Hit, fetch func(probes []manifest.Probe, long []float64) ([]string, error)) error {
	if len(l.strings) == 0 || len(hits) == 0 {
		return nil
	}
	var (
		brought = spell.Of(l.strings)
		spans   []manifest.Probe
		doubted [][]*manifest.Hit // in each span
		codes   []float64
	)
	settle := func() error {
		defer func() { spans, doubted, codes = nil, nil, nil }()
		if len(spans) == 0 {
			return nil
		}
		all, err := fetch(spans, spell.Long(codes))
		if found := spell.Of(all); err != nil || len(found.Twins()) == 0 && brought.Agrees(found) {
			return err
		}
		for i := 0; i < len(spans) && err == nil; i++ {
			err = l.respell(brought, doubted[i], func(first, last int64, long []float64) ([]string, error) {
				spans[i].Times = []int64{first, last}
				return fetch(spans[i:i+1], long)
			})
		}
		return err
	}
	for i := range hits {
		hit := &hits[i]
		if !l.points[hit.Probe].text || !brought.Has(hit.Value) {
			continue
		}
		probe := l.Probes[hit.Probe]
		at := probe.Times[hit.Time]
		if n := len(spans); n == 0 || doubted[n-1][0].Probe != hit.Probe || at < spans[n-1].Times[1] {
			probe.Times = []int64{at, at}
			spans, doubted = append(spans, probe), append(doubted, nil)
		}
		n := len(spans) - 1
		spans[n].Times[1], doubted[n] = at, append(doubted[n], hit)
		if len(codes) == 0 || codes[len(codes)-1] != hit.Value {
			codes = append(codes, hit.Value)
		}
		if len(codes) == spell.CodesPerFetch {
			if err := settle(); err != nil {
				return err
			}
		}
	}
	return settle()
}

// respell gives the hits in one run the codes of a book.
func (l *Lookups) respell(book *spell.Book, hits []*manifest.Hit, fetch func(first, last int64, long []float64) ([]string, error)) error {
	t, codes := make([]int64, len(hits)), make([]float64, len(hits))
	for i, hit := range hits {
		t[i], codes[i] = l.Probes[hit.Probe].Times[hit.Time], hit.Value
	}
	return spell.Each(t, codes, fetch, func(_ []int64, all []string) error {
		for _, s := range all {
			hits[0].Value, hits = book.Add(s), hits[1:]
		}
		return nil
	})
}
