package write

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/home"
)

func postOf(ids ...string) []batch.Part {
	var b batch.Builder
	for _, id := range ids {
		b.AddColumn(series.NewDevice(map[string]string{"id": id}), "v", []int64{1}, []float64{1}, 1)
	}
	return b.Split(2)
}

// withOutbox runs a script on an Outbox whose writes fail as fault says for any of their devices. It returns the log,
// and the devices that were stored.
func withOutbox(t *testing.T, most int64, fault func(device string) error, script func(*Outbox)) (log string, stored []string) {
	synctest.Test(t, func(*testing.T) {
		var text bytes.Buffer
		var mu sync.Mutex
		o := NewOutbox(sched.Real, most, slog.New(slog.NewTextHandler(&text, nil)))
		o.Use(func(_ context.Context, _ Sender, parts []batch.Part) error {
			var devices []string
			var r batch.Reader
			for _, part := range parts {
				for r.Reset(part.Data); r.Next(); {
					if devices = append(devices, string(r.Device)); fault(string(r.Device)) != nil {
						return fault(string(r.Device))
					}
				}
			}
			mu.Lock()
			defer mu.Unlock()
			stored = append(stored, devices...)
			return nil
		})
		script(o)
		time.Sleep(3 * dropsLoggedEvery)
		log = text.String()
	})
	return log, stored
}

var errDown = cluster.Errorf(cluster.Unavailable, "down")

func TestAFullOutboxLosesOnlyWhatItCountsAndLogs(t *testing.T) {
	const posts, most = 1000, 300 * partOverhead
	var mended atomic.Bool
	fault := func(string) error {
		if mended.Load() {
			return nil
		}
		return errDown
	}
	var stats OutboxStats
	log, stored := withOutbox(t, most, fault, func(o *Outbox) {
		for i := range posts {
			if o.Add(Sender{Client: "meter"}, postOf(fmt.Sprint(i))); o.Stats().Bytes > most {
				t.Errorf("it holds %d bytes", o.Stats().Bytes)
			}
		}
		time.Sleep(time.Hour)
		mended.Store(true)
		time.Sleep(time.Minute)
		stats = o.Stats()
	})
	if want := (OutboxStats{Stored: int64(len(stored)), Dropped: int64(posts - len(stored))}); stats != want || len(stored) < 250 {
		t.Errorf("got %+v, want %+v, with an outbox's worth stored", stats, want)
	}
	if strings.Count(log, "\n") != 2 || !strings.Contains(log, fmt.Sprintf("count=%d client=meter", stats.Dropped-1)) {
		t.Errorf("the log has\n%s", log)
	}
}

func TestADeleteKeepsOutOnlyTheDevicesThatItNames(t *testing.T) {
	fault := func(device string) error {
		if strings.Contains(device, "gone") {
			return cluster.Errorf(cluster.Overloaded, "overtaken: %s", home.SenderHasLeft)
		}
		return nil
	}
	log, stored := withOutbox(t, 1<<20, fault, func(o *Outbox) { o.Add(Sender{}, postOf("a", "b", "gone", "c", "d")) })
	if slices.Sort(stored); len(slices.Compact(stored)) != 4 || !strings.Contains(log, "count=1") {
		t.Errorf("it stored %q, and logged %s", stored, log)
	}
}

func TestAStoppingNodeLogsWhatItsOutboxStillHas(t *testing.T) {
	log, _ := withOutbox(t, 1<<20, func(string) error { return errDown }, func(o *Outbox) {
		o.Add(Sender{}, postOf("a"))
		o.Add(Sender{}, postOf("b"))
		ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
		defer cancel()
		o.Close(ctx)
	})
	if !strings.Contains(log, `count=2 reason="the node is stopping"`) {
		t.Errorf("the log has %q", log)
	}
}
