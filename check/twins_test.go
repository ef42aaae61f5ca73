package main

import (
	"testing"
	"time"

	"github.com/shardline/shardline/check/rig"
)

func TestPromisesHoldWithTwinsAndChangingAddresses(t *testing.T) {
	run := localCmd{Options: rig.Options{Nodes: 3, Slice: time.Minute}, Calm: 500 * time.Millisecond, Rate: 20}
	run.Fault = []string{"move", "replaced-wakes", "swap", "cloned", "replaced-returns"}
	wantKept(t, run, "points acknowledged", "fresh snapshots put in order")
}
