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

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/home"
)

// withKeeper runs a script on a Line that keeps so many bytes, and whose parts fail as fault says for any of their devices.
// It returns the log, and the devices that were stored.
func withKeeper(t *testing.T, most int64, fault func(device string) error, script func(*Line)) (log string, stored []string) {
	synctest.Test(t, func(*testing.T) {
		var text bytes.Buffer
		var mu sync.Mutex
		l, end := lineTo(func(_ context.Context, part batch.Part, _ func() Standing) (batch.Outcome, error) {
			for _, device := range devicesOf(part) {
				if err := fault(device); err != nil {
					return batch.Outcome{}, err
				}
			}
			mu.Lock()
			defer mu.Unlock()
			stored = append(stored, devicesOf(part)...)
			return batch.Outcome{}, nil
		}, 2, 2, 2*most, slog.NewTextHandler(&text, nil))
		script(l)
		end()
		synctest.Wait()
		log = text.String()
	})
	return log, stored
}

var errDown = cluster.Errorf(cluster.Unavailable, "down")

func TestALineThatKeepsTooManyLosesOnlyWhatItCountsAndLogs(t *testing.T) {
	const posts, most = 1000, 300 * postBytes
	var mended atomic.Bool
	fault := func(string) error {
		if mended.Load() {
			return nil
		}
		return errDown
	}
	var stats KeptStats
	log, stored := withKeeper(t, most, fault, func(o *Line) {
		for i := range posts {
			if o.Keep(Sender{Client: "meter"}, postOf(fmt.Sprint(i))); o.Stats().KeptBytes > most {
				t.Errorf("it holds %d bytes", o.Stats().KeptBytes)
			}
		}
		time.Sleep(5 * time.Minute)
		mended.Store(true)
		time.Sleep(time.Minute)
		stats = o.Stats().KeptStats
	})
	if want := (KeptStats{Stored: int64(len(stored)), Dropped: int64(posts - len(stored))}); stats != want || len(stored) < 250 {
		t.Errorf("got %+v, want %+v, with as many as fit stored", stats, want)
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
	log, stored := withKeeper(t, 1<<20, fault, func(o *Line) { o.Keep(Sender{}, postOf("a", "b", "gone", "c", "d")) })
	if slices.Sort(stored); len(slices.Compact(stored)) != 4 || !strings.Contains(log, "count=1") {
		t.Errorf("it stored %q, and logged %s", stored, log)
	}
}

func TestAKeptWriteOutlastsADeleteThatFails(t *testing.T) {
	var failed atomic.Bool
	fault := func(string) error {
		if failed.Load() {
			return nil
		}
		return cluster.Errorf(cluster.Overloaded, "overtaken: %s", home.StillErasing)
	}
	log, stored := withKeeper(t, 1<<20, fault, func(o *Line) {
		o.Keep(Sender{}, postOf("a", "b"))
		time.Sleep(time.Minute)
		failed.Store(true)
		time.Sleep(time.Minute)
	})
	if len(stored) != 2 || log != "" {
		t.Errorf("it stored %q, and logged %s", stored, log)
	}
}

func TestAStoppingNodeLogsWhatItStillKeeps(t *testing.T) {
	log, _ := withKeeper(t, 1<<20, func(string) error { return errDown }, func(o *Line) {
		o.Keep(Sender{}, postOf("a"))
		o.Keep(Sender{}, postOf("b"))
		ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
		defer cancel()
		o.Close(ctx)
	})
	if !strings.Contains(log, `count=2 reason="the node is stopping"`) {
		t.Errorf("the log has %q", log)
	}
}

func TestAKeptWriteKeepsItsLongStrings(t *testing.T) {
	want := []string{"a gearbox that runs hot", "the brake is worn through"}
	var b batch.Builder
	for i, text := range want {
		b.AddText(series.Series{Name: "alarm", Device: devicesOf(postOf(fmt.Sprint(i))[0])[0]}, []int64{1}, []string{text}, 1)
	}
	kept, got := Parts(b.Split(1)), []string(nil)
	for _, parts := range append(kept.byDevice(), kept, kept.within(func([]byte) series.Names {
		return func(name []byte) bool { return string(name) == "alarm" }
	})) {
		var again batch.Builder
		var r batch.Reader
		_ = parts.Fill(&again, nil)
		r.Reset(again.Split(1)[0].Data)
		got = append(got, r.Strings()...)
	}
	if !slices.Equal(got, slices.Repeat(want, 3)) {
		t.Errorf("by device, whole and within a scope it has %q", got)
	}
}
