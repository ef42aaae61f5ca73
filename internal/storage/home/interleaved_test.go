package home_test

import (
	"context"
	"testing"
)

// interleave defines devices' series one field at a time, so that no two of a device have adjacent IDs.
func (r *rig) interleave(fields int, devices ...string) {
	for field := range fields {
		for _, device := range devices {
			r.store(line{device, field + 1, r.now()})
		}
	}
}

func TestHistoryOfInterleavedSeriesLeavesRoomForOthers(t *testing.T) {
	const weeks, fields = 500, 300
	for _, otherWeeks := range []int{0, 1} { // the neighbours are in the request, but not in its windows
		onOneNode(t, func(r *rig) {
			r.interleave(fields, "T1", "T2")
			lines := r.history(weeks, fields)
			for range otherWeeks {
				lines = append(lines, line{"T2", fields, r.now() - 2*weeks*int64(week)})
			}
			_, err := r.write(lines...)
			r.must(err)
			r.must(r.Leaders.Seal(context.Background()))
			fullness := r.metric("shardline_index_fullness")
			r.require(fullness > 0.45 && fullness < 0.65, "the index is %.2f full, want about half", fullness)
			r.store(r.newcomers(0, 300)...)
		})
	}
}

// Together the series are one stretch, whatever their order in the request.
func TestInterleavedSeriesThatComeTogetherTakeNoMore(t *testing.T) {
	const weeks, fields = 500, 300
	onOneNode(t, func(r *rig) {
		r.interleave(fields, "T1", "T2")
		lines := r.history(weeks, fields)
		for _, l := range lines[:weeks] {
			lines = append(lines, line{"T2", fields, l.t})
		}
		r.store(lines...)
	})
}

func TestInterleavedSeriesWithTheirOwnTimesStayInTheIndex(t *testing.T) {
	const weeks, fields = 500, 300
	onOneNode(t, func(r *rig) {
		r.interleave(fields, "own0", "own1")
		_, err := r.write(append(r.ownHistory(0, weeks, fields), r.ownHistory(1, weeks, fields)...)...)
		r.must(err)
		r.must(r.Leaders.Seal(context.Background()))
		fullness := r.metric("shardline_index_fullness")
		r.require(fullness <= 1, "the index is %.2f full", fullness)
	})
}
