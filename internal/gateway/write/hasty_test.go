package write

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline/internal/admission/memory"
	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sim"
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

// hastyFleet sends to a simulated Cluster that stores one part after another, and that is down for a while. A try that fails
// takes that a fifth of a write's time.
type hastyFleet struct {
	leaders
	*sim.Process
	world    *sim.World
	line     *Line
	patience time.Duration
	repeats  bool

	down, back, freeAt, lastSlowWait time.Duration
	stored                           map[string]int // times, by device
}

const hastyWriteTime = 2 * time.Millisecond

func withHastyFleet(t *testing.T, script func(*hastyFleet)) {
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		f := &hastyFleet{world: sim.NewWorld(seed), stored: map[string]int{}}
		return sim.Result{Err: f.world.Run(func() {
			f.Process = f.world.Main()
			f.line = NewLine(f.Process, 2, memory.Share{Most: 1 << 30}, slog.New(slog.DiscardHandler))
			f.line.Use(Way{Cluster: f, Homes: func() cluster.Homes { return cluster.ByHash(1) }})
			script(f)
		})}
	})
}

func (f *hastyFleet) occupy(d time.Duration) (wait time.Duration) {
	f.freeAt = max(f.freeAt, f.Now()) + d
	return f.freeAt - f.Now()
}

func (f *hastyFleet) UntilTick() time.Duration { return tick - f.Now()%tick }

func (f *hastyFleet) Send(ctx context.Context, trip *Trip) {
	devices := devicesOf(trip.Parts[0])
	f.Go(func() {
		if f.Now() > f.down && sched.Sleep(ctx, f.Process, max(0, f.back-f.Now())) != nil ||
			sched.Sleep(ctx, f.Process, f.occupy(hastyWriteTime*time.Duration(len(devices)))) != nil {
			trip.land(0, batch.Outcome{}, errDown)
			return
		}
		for _, id := range devices {
			f.stored[id]++
		}
		trip.land(0, batch.Outcome{}, nil)
	})
}

func (f *hastyFleet) send(r reading, until time.Duration) {
	began := f.Now()
	for ; f.Now() < until; f.Sleep(100 * time.Millisecond) {
		var err error
		left, answered := false, sched.NewSignal()
		f.line.Add(&Post{
			Sender: Sender{Client: "fleet", Arrived: f.Now(), Left: func() bool { return left }},
			Source: r, Points: hastyPoints, Bytes: 10 * hastyPoints, Answer: func(outcome error) { err = outcome; answered.Notify() },
		})
		if left = f.Wait(context.Background(), answered, f.patience) != nil; left && !f.repeats || !left && err == nil {
			break
		}
		f.Sleep(f.occupy(hastyWriteTime / 5))
	}
	if f.Now()-began > time.Second {
		f.lastSlowWait = f.Now()
	}
}

// run loads the cluster by a third. Writes must take under a second from 30 s after its outage on.
func (f *hastyFleet) run() {
	const before, outage, after, every = 10 * time.Second, 5 * time.Second, 40 * time.Second, 3 * hastyWriteTime
	const writes = int((before + outage + after) / every)
	f.down, f.back = before, before+outage
	for i := range writes {
		f.Go(func() { f.send(reading(i), f.back+2*after) })
		f.Sleep(f.world.Between(every/2, 3*every/2))
	}
	f.Sleep(after + 2*asideUntil)
	stores := 0
	for _, times := range f.stored {
		stores += times
	}
	stats, recovery := f.line.Stats(), f.lastSlowWait-f.back
	if len(f.stored) != writes || stats.Dropped+stats.Bytes != 0 || stores-writes > int(outage/every) || recovery > 30*time.Second {
		f.world.Failf("%d writes of %d were stored, %d times in all, and were slow for %v; the line has %+v", len(f.stored), writes, stores, recovery, stats)
	}
}

func TestHastySendersDoNotProlongAnOutage(t *testing.T) {
	for _, patience := range []time.Duration{time.Second, 2 * time.Second, 10 * time.Second} {
		t.Run(patience.String(), func(t *testing.T) {
			withHastyFleet(t, func(f *hastyFleet) { f.patience, f.repeats = patience, true; f.run() })
		})
	}
}

// A third of the cluster stores what comes, and the rest should take 10 s for what it is owed.
func TestHastySendersLetAClusterCatchUpAfterALongOutage(t *testing.T) {
	const outage, after, every = 20 * time.Second, 5 * time.Second, 3 * hastyWriteTime
	var behind atomic.Bool
	withHastyFleet(t, func(f *hastyFleet) {
		f.patience, f.repeats, f.down, f.back = 2*time.Second, true, time.Second, time.Second+outage
		sent, owed := 0, 0
		for ; f.Now() < f.back+after; f.Sleep(f.world.Between(every/2, 3*every/2)) {
			r := reading(sent)
			f.Go(func() { f.send(r, f.back+after) })
			if sent++; f.Now() < f.back {
				owed = sent - len(f.stored)
			}
		}
		if sent-len(f.stored) > owed*4/5 {
			behind.Store(true)
		}
	})
	var broken error
	if behind.Load() {
		broken = errors.New("the cluster does not catch up")
	}
	knownbug.Expect(t, "hasty_senders_outlast_a_long_outage", broken, "the cluster does not catch up")
}

func TestWritesThatGiveWayAreStoredThoughNobodyRepeatsThem(t *testing.T) {
	withHastyFleet(t, func(f *hastyFleet) { f.patience = time.Second; f.run() })
}

func TestEqualWritesAreKeptOnceAndWithTheLatestArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ages []time.Duration
		l, end := lineTo(func(_ context.Context, _ batch.Part, standing func() Standing) (batch.Outcome, error) {
			ages = append(ages, standing().Age)
			return batch.Outcome{}, nil
		}, 2, 1, 8*postBytes, slog.DiscardHandler)
		time.Sleep(time.Minute)
		for i := range 100 {
			l.Keep(Sender{Arrived: l.rt.Now() - time.Duration((i+50)%100)*time.Second/2}, postOf("a"))
		}
		end()
		synctest.Wait()
		if stats := l.Stats().KeptStats; len(ages) != 1 || ages[0] > time.Second || stats != (KeptStats{Stored: 100}) {
			t.Errorf("it was stored at the ages %v, and counted as %+v", ages, stats)
		}
	})
}

func TestAWriteWhoseSenderHasLeftGivesWayToThoseThatWait(t *testing.T) {
	withHastyFleet(t, func(f *hastyFleet) {
		const gone = 2000
		f.Sleep(time.Minute)
		for i := range gone { // they lay unread while the node stood still
			f.line.Add(&Post{
				Sender: Sender{Arrived: f.Now() - 2*time.Second, Left: func() bool { return true }},
				Source: reading(i), Points: hastyPoints, Answer: func(error) {},
			})
		}
		began := f.Now()
		err := f.line.Write(&Post{Sender: Sender{Arrived: began}, Source: reading(0), Points: hastyPoints})
		took := f.Now() - began
		if f.Sleep(time.Minute); err != nil || took > time.Second || len(f.stored) != gone {
			f.world.Failf("a repeat took %v (%v), and %d of %d were stored", took, err, len(f.stored), gone)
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
