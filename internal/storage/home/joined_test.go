package home_test

import (
	"bytes"
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/admission/memory"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

// A gateway tries such a part again until its time is up, as with a closed time or a slice that cannot be reached.
func TestAPostThatItsLeaderCannotCheckFailsNoOtherOfItsPart(t *testing.T) {
	onOneNode(t, func(r *rig) {
		joined := false
		r.beforeWrite = func(_ context.Context, request []byte) error {
			if !bytes.Contains(request, []byte("unchecked")) {
				return nil
			}
			joined = joined || bytes.Contains(request, []byte("f0"))
			return cluster.Errorf(cluster.Unavailable, "it cannot be checked")
		}
		line := write.NewLine(r.process, 2, memory.Share{Most: 1 << 30}, slog.New(slog.DiscardHandler))
		line.Use(write.Way{Cluster: r.Writer, Homes: r.Control.WriteHomes})
		var b batch.Builder
		good, errs := r.partOf(1), []error{nil, context.Canceled}
		b.AddColumn(series.NewDevice(map[string]string{"id": "b"}), "unchecked", []int64{good[0].First}, []float64{1}, 1)
		for i, parts := range []write.Parts{b.Split(1), good} {
			p := parts.Post(write.Sender{Arrived: r.process.Now()})
			p.Answer = func(err error) { errs[i] = err }
			line.Add(p)
		}
		r.process.Sleep(10 * time.Second)
		r.require(joined && errs[1] == nil && r.pointsLeft() > 0, "joined is %v, and they got %v", joined, errs)
	})
}
