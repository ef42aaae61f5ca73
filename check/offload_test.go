package main

import (
	"testing"
	"time"

	"github.com/shardline/shardline/check/rig"
	"github.com/shardline/shardline/internal/storage/store/s3test"
)

func TestPromisesHoldForOffloadedPoints(t *testing.T) {
	if !s3test.MinIO.Installed() {
		t.Skip("minio is not installed")
	}
	run := localCmd{Options: rig.Options{Nodes: 3, Slice: time.Hour, Offload: true, Cold: true}, Calm: 500 * time.Millisecond, Rate: 5}
	run.Fault = []string{"lying-store", "store-down", "empty-disk"}
	wantKept(t, run, "points acknowledged", "deletes", "charts compared, lttb", "exports compared")
}
