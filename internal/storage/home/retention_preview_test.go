package home_test

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
)

// The clock is unset, so that the cut-off stands still.
func TestAPreviewCountsUpToTheNanosecondBeforeTheCutoff(t *testing.T) {
	onOneNode(t, func(r *rig) {
		exempt := admin.RetentionChange{RetentionRule: admin.RetentionRule{Selector: "f0"}}
		for _, change := range []admin.RetentionChange{exempt, {RetentionRule: admin.RetentionRule{Keep: time.Hour}}} {
			_, err := r.ChangeRetention(context.Background(), change)
			r.must(err)
		}
		cutoff := r.Home.LastCutoff(0)
		r.require(time.Duration(r.now()-cutoff).Truncate(time.Second) == time.Hour, "the cut-off is %v ago", time.Duration(r.now()-cutoff))
		r.process.Skew = -50 * year
		r.store(line{"a", 1, cutoff - 2}, line{"a", 1, cutoff - 1}, line{"a", 1, cutoff}, line{"a", 1, cutoff + 1})

		exempt.Delete = true
		loss, err := r.PreviewRetention(context.Background(), exempt)
		r.require(err == nil && loss.Points == 2, "the preview counts %d points: %v", loss.Points, err)
		_, err = r.ChangeRetention(context.Background(), exempt)
		r.require(err == nil && r.pointsLeft() == 2, "the change leaves %d points: %v", r.pointsLeft(), err)
	})
}
