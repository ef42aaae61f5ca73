package write

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/series"
)

const hastyPoints = 2000

// reading is the same points each time that it is sent.
type reading int

var hastyTimes = func() (times []int64) {
	for i := range int64(hastyPoints) {
		times = append(times, i+1)
	}
	return times
}()

func (r reading) Fill(b *batch.Builder, _ *batch.Report) error {
	b.AddColumn(series.NewDevice(map[string]string{"id": fmt.Sprint(int(r))}), "v", hastyTimes, make([]float64, hastyPoints), 1)
	return nil
}

// hastyFleet sends to a cluster that stores one part after another, and that stands still for a while. A try that fails takes
// the cluster a fifth of a write's time.
type hastyFleet struct {
	line       *Line
	patience   time.Duration
	repeats    bool
	down, back time.Time

	mu           sync.Mutex
	freeAt       time.Time
	stored       map[string]int // times, by device
	lastSlowWait time.Time
}

const hastyWriteTime = 2 * time.Millisecond

func (f *hastyFleet) occupy(d time.Duration) (wait time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	wait = max(time.Until(f.freeAt), 0) + d
	f.freeAt = time.Now().Add(wait)
	return wait
}

func (f *hastyFleet) store(ctx context.Context, part batch.Part, _ func() Standing) (batch.Outcome, error) {
	devices := devicesOf(part)
	if time.Now().After(f.down) && sched.Sleep(ctx, sched.Real, max(0, time.Until(f.back))) != nil ||
		sched.Sleep(ctx, sched.Real, f.occupy(hastyWriteTime*time.Duration(len(devices)))) != nil {
		return batch.Outcome{}, errDown
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, id := range devices {
		f.stored[id]++
	}
	return batch.Outcome{}, nil
}

func (f *hastyFleet) send(ctx context.Context, r reading) {
	for began := time.Now(); ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		var left atomic.Bool
		answer := make(chan error, 1)
		f.line.Add(&Post{
			Sender: Sender{Client: "fleet", Arrived: f.line.rt.Now(), Left: left.Load},
			Source: r, Points: hastyPoints, Bytes: 10 * hastyPoints, Answer: func(err error) { answer <- err },
		})
		select {
		case <-time.After(f.patience):
			if left.Store(true); !f.repeats {
				return
			}
			f.occupy(hastyWriteTime / 5)
		case err := <-answer:
			if err != nil {
				time.Sleep(f.occupy(hastyWriteTime / 5))
				continue
			}
			f.mu.Lock()
			defer f.mu.Unlock()
			if time.Since(began) > time.Second {
				f.lastSlowWait = time.Now()
			}
			return
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.lastSlowWait = time.Now()
}

// run loads the cluster by a third, and returns how long after its outage some write still took over a second.
func (f *hastyFleet) run(t *testing.T, outage time.Duration) (recovery time.Duration) {
	var end func()
	f.stored = map[string]int{}
	f.line, end = lineTo(f.store, 2, 1, 1<<30, slog.DiscardHandler)
	const before, after, every = 10 * time.Second, 50 * time.Second, 3 * hastyWriteTime
	ctx, cancel := context.WithTimeout(t.Context(), before+outage+after+time.Second)
	defer cancel()
	f.down, f.back = time.Now().Add(before), time.Now().Add(before+outage)
	writes := int((before + outage + after) / every)
	var all sync.WaitGroup
	for i := range writes {
		all.Go(func() { f.send(ctx, reading(i)) })
		time.Sleep(every)
	}
	all.Wait()
	time.Sleep(2 * asideUntil)
	end()
	synctest.Wait()
	stores := 0
	for _, times := range f.stored {
		stores += times
	}
	t.Logf("%d writes were stored %d times, and waits were as usual after %v", len(f.stored), stores, f.lastSlowWait.Sub(f.back))
	if stats := f.line.Stats(); len(f.stored) != writes || stats.Dropped+stats.Bytes != 0 || stores-writes > int(outage/every) {
		t.Errorf("%d writes of %d were stored, %d times in all, and the line has %+v", len(f.stored), writes, stores, stats)
	}
	return f.lastSlowWait.Sub(f.back)
}

func TestHastySendersDoNotProlongAnOutage(t *testing.T) {
	for _, patience := range []time.Duration{time.Second, 2 * time.Second, 10 * time.Second} {
		t.Run(patience.String(), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				if recovery := (&hastyFleet{patience: patience, repeats: true}).run(t, 5*time.Second); recovery > 30*time.Second {
					t.Errorf("writes were slow for %v after the outage", recovery)
				}
			})
		})
	}
}

func TestWritesThatGiveWayAreStoredThoughNobodyRepeatsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { (&hastyFleet{patience: time.Second}).run(t, 5*time.Second) })
}

func TestEqualWritesAreKeptOnceAndWithTheLatestArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ages []time.Duration
		l, end := lineTo(func(_ context.Context, _ batch.Part, standing func() Standing) (batch.Outcome, error) {
			ages = append(ages, standing().Age)
			return batch.Outcome{}, nil
		}, 2, 1, 8*postBytes, slog.DiscardHandler)
		time.Sleep(time.Minute)
		for i := range time.Duration(100) {
			l.Keep(Sender{Arrived: l.rt.Now() - (i+50)%100*time.Second/2}, postOf("a"))
		}
		end()
		synctest.Wait()
		if stats := l.Stats().KeptStats; len(ages) != 1 || ages[0] > time.Second || stats != (KeptStats{Stored: 100}) {
			t.Errorf("it was stored at the ages %v, and counted as %+v", ages, stats)
		}
	})
}

func TestAWriteWhoseSenderHasLeftGivesWayToThoseThatWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const gone = 2000
		f := &hastyFleet{stored: map[string]int{}}
		l, end := lineTo(f.store, 2, 1, 1<<30, slog.DiscardHandler)
		time.Sleep(time.Minute)
		for i := range gone { // they lay unread while the node stood still
			l.Add(&Post{
				Sender: Sender{Arrived: l.rt.Now() - 2*time.Second, Left: func() bool { return true }},
				Source: reading(i), Points: hastyPoints, Answer: func(error) {},
			})
		}
		began := time.Now()
		err := l.Write(&Post{Sender: Sender{Arrived: l.rt.Now()}, Source: reading(0), Points: hastyPoints})
		if took := time.Since(began); err != nil || took > time.Second {
			t.Errorf("a repeat took %v: %v", took, err)
		}
		end()
		if synctest.Wait(); len(f.stored) != gone {
			t.Errorf("%d of %d were stored", len(f.stored), gone)
		}
	})
}

func TestAFloodWithNoOutageIsRefusedPromptlyHoweverGreat(t *testing.T) {
	runLine(t, 2, 10*time.Millisecond, func(r *lineRun) {
		if r.offer(10_000, r.each/10); r.late > r.shed/10 {
			t.Errorf("%d were refused at once, and %d after a wait", r.shed, r.late)
		}
	})
}
