package home_test

import (
	"testing"

	"github.com/shardline/shardline/internal/base/sched"
)

// Each request fits alone, and all of them do once the files are merged.
func TestRequestsThatRaceForRoomForSeriesLoseNothing(t *testing.T) {
	const all = 2100
	for _, senders := range []int{2, 7, 60} {
		onOneNode(t, func(r *rig) {
			r.leaveUnevenFiles(300)
			r.must(sched.Each(r.process, senders, senders, func(i int) error {
				r.storeAtLast(r.newcomers(i*all/senders, all/senders)...)
				return nil
			}))
		})
	}
}
