package pushdown

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shardline/shardline/client"
)

type textPoint struct {
	t    int64
	text string
}

// mergeTexts joins the series of one group, of which only text has several. Where they share the first or the last time, SQL takes
// the greatest string, and the cluster, which does not order strings, would take any.
func mergeTexts(all []*client.Windows) *client.Windows {
	if len(all) < 2 {
		return cmp.Or(all...)
	}
	counts, firsts, lasts := map[int64]int64{}, map[int64]textPoint{}, map[int64]textPoint{}
	offer := func(best map[int64]textPoint, window int64, p textPoint, later bool) {
		if b, has := best[window]; !has || p.t == b.t && p.text > b.text || p.t != b.t && p.t > b.t == later {
			best[window] = p
		}
	}
	for _, w := range all {
		for i, window := range w.T {
			count := counts[window]
			if w.Count != nil {
				count += w.Count[i]
			}
			counts[window] = count
			if w.FirstT != nil {
				offer(firsts, window, textPoint{w.FirstT[i], w.FirstText[i]}, false)
			}
			if w.LastT != nil {
				offer(lasts, window, textPoint{w.LastT[i], w.LastText[i]}, true)
			}
		}
	}
	merged := &client.Windows{T: slices.Sorted(maps.Keys(counts))}
	for _, window := range merged.T {
		first, last := firsts[window], lasts[window]
		merged.Count = append(merged.Count, counts[window])
		merged.FirstT, merged.FirstText = append(merged.FirstT, first.t), append(merged.FirstText, first.text)
		merged.LastT, merged.LastText = append(merged.LastT, last.t), append(merged.LastText, last.text)
	}
	return merged
}
