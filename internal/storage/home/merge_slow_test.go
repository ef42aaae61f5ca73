package home_test

import (
	"context"
	"testing"
	"time"
)

func TestAMergeEndsHoweverSlowItIs(t *testing.T) {
	onOneNode(t, func(r *rig) {
		r.mergeTakes = 10 * time.Minute
		r.store(line{"a", 1, r.now()})
		for layer := range int64(2) {
			r.store(line{"a", 1, r.now() - int64(3*week) + layer})
			r.must(r.Leaders.Seal(context.Background()))
		}
		r.process.Sleep(3 * r.mergeTakes)
		r.require(r.metric("compact") > 0, "the merge has not ended")
	})
}
