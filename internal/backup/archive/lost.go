package archive

import (
	"fmt"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/series"
)

// Extents returns for each series one span that has all its points in the files that pass a test.
func (m *Image) Extents(counts func(*File) bool) map[series.Series]retention.Span {
	extents := map[series.Series]retention.Span{}
	m.EachRun(func(f *File, name series.Series, span retention.Span) {
		if !counts(f) {
			return
		}
		if known, has := extents[name]; has {
			span = retention.Span{First: min(known.First, span.First), Last: max(known.Last, span.Last)}
		}
		extents[name] = span
	})
	return extents
}

// EveryFile is a test for Extents.
func EveryFile(*File) bool { return true }

// EachRun visits the stretches of each run that may have points left.
func (m *Image) EachRun(visit func(*File, series.Series, retention.Span)) {
	for i := range m.Files {
		f := &m.Files[i]
		for _, run := range f.Runs {
			for _, s := range m.SeriesOf(&run) {
				if from := max(run.First, s.KeepFrom); from <= run.Last {
					for first, last := range s.Hidden.In(f.Ref.ID).Around(from, run.Last) {
						visit(f, s.Name, retention.Span{First: first, Last: last})
					}
				}
			}
		}
	}
}

// RecordsLost reports whether all the backup's groups do.
func (b *Backup) RecordsLost() bool {
	return !slices.ContainsFunc(b.Groups, func(g Group) bool { return !g.RecordsLost })
}

// LostIn returns the records of lost spans of a group's image. If the backup is from before there were any, they have whatever
// may be lost: all that its retention rules had expired, and all up to a spared value.
func (b *Backup) LostIn(group cluster.GroupID, image *Image) (all []retention.Lost) {
	if b.Groups[group].RecordsLost {
		return image.Lost
	}
	rules := retention.Cutoffs(retention.SpellList(b.Rules()), b.Taken.UnixNano(), nil)
	policy, extents := retention.NewPolicy(rules, nil), image.Extents(EveryFile)
	add := func(name series.Series, keepFrom int64, spared retention.Value) {
		cutoff := policy.KeepFrom(policy.Place(name, 0))
		if extent, has := extents[name]; has { // whose points had not expired, or were held back
			cutoff = min(cutoff, extent.First)
		}
		if lost := retention.MayHaveLost(name, max(cutoff, keepFrom), spared); !lost.Empty() {
			all = append(all, lost)
		}
	}
	values := map[series.Series]retention.Value{}
	for _, one := range image.Spared {
		values[one.Series] = one.Value
	}
	for _, s := range image.Series {
		add(s.Name, s.KeepFrom, values[s.Name])
		delete(values, s.Name)
	}
	for _, one := range image.Spared {
		if _, hasNoPoints := values[one.Series]; hasNoPoints {
			add(one.Series, math.MinInt64, one.Value)
		}
	}
	if slices.ContainsFunc(rules, func(r retention.Rule) bool { return r.KeepNanos > 0 }) {
		all = append(all, retention.Lost{Rules: rules})
	}
	return all
}

func (m *Image) checkLost(shape Shape) error {
	for _, lost := range m.Lost {
		isNamedWell := lost.Unnamed() || len(lost.Rules) == 0 && (&Series{Name: lost.Series}).sound(shape)
		if !isNamedWell || !lost.Sound() {
			return fmt.Errorf("the lost spans of %.200v are malformed", lost.Series)
		}
	}
	return nil
}
