package state

import (
	"errors"
	"math"
	"testing"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/selector"
)

func TestAReadStopsAtItsLimitOfRuns(t *testing.T) {
	const devices, files = 10, 20
	r := replayed{New(0), t}
	for at := range int64(files) {
		r.do(&Write{ID: WriteID{Low: r.Applied + 1}, Checked: r.Applied}, fleetPart(devices, 1, at).Data)
		r.sealAs(manifest.RunInfo{Count: 1, First: at, Last: at, More: devices - 1})
	}
	selection := func(most int) *Selection {
		return &Selection{Selectors: []selector.Selector{{}}, Last: math.MaxInt64, MaxRuns: most}
	}
	for _, prepare := range []func(){func() {}, r.shelveAll} {
		prepare()
		_, _, err := r.Read(r.Applied, selection(devices*files))
		r.want("the limit may be reached", err == nil)
		_, _, err = r.Read(r.Applied, selection(devices*files-1))
		r.want("but not passed", errors.Is(err, ErrTooManyRuns))
	}

	r.mu.RLock()
	defer r.mu.RUnlock()
	rd := r.newReading(r.Applied, selection(devices))
	r.want("shelved runs count before they have all been recalled", !rd.recall(r.index.series, everyFile))
}
