package upkeep

import (
	"slices"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/placement"
)

// leastStripedShare is the least part of a full file that is cut off to lie by its stripe. Each file costs memory and opening.
const leastStripedShare = 8

// Merge is one of a job's merges.
type Merge struct {
	*manifest.Merge
	Stripe cluster.Stripe // that its files are expected to have, so that they need not move once they are made
}

// byStripe divides a merge of some files into one for each stripe. Each point of its inputs is in exactly one.
func byStripe(l *placement.Layout, m *manifest.Merge, files []*file, filePoints int64) []Merge {
	stripeOf := expectedStripes(l, m, files, filePoints)
	var series [1 + cluster.Stripes][]manifest.MergeSeries
	cuts, stripe := slices.Clone(m.Cuts), cluster.Stripe(0)
	for i, of := range m.Series {
		if first := of.Series &^ (cluster.StripeSeries - 1); i == 0 || m.Series[i-1].Series < first {
			if stripe = stripeOf(first); stripe != 0 && m.Into().Length < cluster.LeastSparseSpan {
				cuts = append(cuts, first, first+cluster.StripeSeries)
			}
		}
		series[stripe] = append(series[stripe], of)
	}
	if len(series[0]) == len(m.Series) {
		return []Merge{{Merge: m}}
	}
	slices.Sort(cuts)
	whole := *m // makes nothing, but has the job replace all inputs
	whole.Series = nil
	merges := []Merge{{Merge: &whole}}
	for stripe, some := range series {
		if len(some) > 0 {
			part := partOf(m, some)
			part.Cuts = slices.Compact(slices.Clone(cuts))
			merges = append(merges, Merge{part, cluster.Stripe(stripe)})
		}
	}
	return merges
}

// expectedStripes returns the stripe that a merge should give the block which begins at a series.
func expectedStripes(l *placement.Layout, m *manifest.Merge, files []*file, filePoints int64) func(first uint32) cluster.Stripe {
	ref, extent := &cluster.FileRef{ID: cluster.FileID{Group: m.Group}, Stage: cluster.Finished, Span: m.Span}, files[0].Extent
	for _, f := range files {
		extent.First, extent.Last = min(extent.First, f.Extent.First), max(extent.Last, f.Extent.Last)
	}
	if !m.Sift || l.StripeOf(ref, m.Window, cluster.Extent{First: extent.First, Last: extent.Last}) == 0 {
		return func(uint32) cluster.Stripe { return 0 }
	}
	lowest, highest := seriesOf(files)
	uncut := m.Into().Length >= cluster.LeastSparseSpan || lowest/cluster.StripeSeries == highest/cluster.StripeSeries
	return func(first uint32) cluster.Stripe {
		extent.FirstSeries, extent.LastSeries = first, first+cluster.StripeSeries-1
		if b := (block{files: files}).part(extent.FirstSeries, extent.LastSeries); !uncut && b.share(b.files) < filePoints/leastStripedShare {
			return 0
		}
		return l.StripeOf(ref, m.Window, extent)
	}
}

// partOf returns a merge of some of another's series, which reads only the inputs that have those.
func partOf(m *manifest.Merge, series []manifest.MergeSeries) *manifest.Merge {
	part, places := *m, map[int]int{}
	part.Series, part.Inputs = series, nil
	for i := range series {
		files := make([]int, len(series[i].Files))
		for k, input := range series[i].Files {
			if _, listed := places[input]; !listed {
				places[input], part.Inputs = len(part.Inputs), append(part.Inputs, m.Inputs[input])
			}
			files[k] = places[input]
		}
		series[i].Files = files
	}
	return &part
}
