package state

import (
	"testing"

	"github.com/shardline/shardline/internal/format/manifest"
)

// A replacement always lies on stored points. Their probes would be made under the lock, and never sent.
func TestAReplacementsPartIsDescribedWithoutItsFiles(t *testing.T) {
	const devices = 10
	r, part := replayed{New(0), t}, fleetPart(devices, 1, 5).Data
	r.do(&Write{ID: WriteID{Low: 1}}, part)
	r.sealAs(manifest.RunInfo{Count: 1, First: 5, Last: 5, More: devices - 1})
	for _, prepare := range []func(){func() {}, r.shelveAll} {
		prepare()
		full, err := r.Lookups(part, nil)
		r.want("a write has probes", err == nil && len(full.Probes) == devices)
		r.Fetch, r.FetchForWrite = nil, nil
		l, err := r.Describe(part)
		r.want("a replacement has none", err == nil && len(l.Probes) == 0)
		r.want("all else is the same", l.Columns == devices && l.First == 5 && l.Last == 5 && l.AllKnown() == full.AllKnown() && l.maxSeriesCost == full.maxSeriesCost)
	}
}
