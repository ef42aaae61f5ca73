package home_test

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/admission/memory"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/home"
)

// post writes parts as a sender's request.
func (r *rig) post(from write.Sender, parts write.Parts) error {
	line := write.NewLine(r.process, 2, memory.Share{Most: 1 << 30}, slog.New(slog.DiscardHandler))
	line.Use(write.Way{Cluster: r.Writer, Homes: r.Control.WriteHomes})
	return line.Write(parts.Post(from))
}

// overtake has the deletes run after a write has arrived and its sender has left. They come while the write waits at its
// gateway, or while it is on its way to the leader.
func (r *rig) overtake(points int, onItsWay bool, deletes ...chart.Deletion) error {
	r.process.Sleep(2 * time.Second)
	left, parts := false, r.partOf(points)
	from := write.Sender{Arrived: r.process.Now(), Left: func() bool { return left }}
	meanwhile := func(context.Context, []byte) error {
		r.beforeWrite, left = nil, true
		for _, d := range deletes {
			r.delete(d)
		}
		return nil
	}
	if onItsWay {
		r.beforeWrite = meanwhile
	} else {
		_ = meanwhile(context.Background(), nil)
		r.process.Sleep(3 * time.Second)
	}
	return r.post(from, parts)
}

func eachOvertaking(t *testing.T, script func(r *rig, points int, onItsWay bool)) {
	for _, points := range partSizes {
		for _, onItsWay := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d points, on its way %v", points, onItsWay), func(t *testing.T) {
				onOneNode(t, func(r *rig) { script(r, points, onItsWay) })
			})
		}
	}
}

func TestAWriteWhoseSenderLeftUndoesNoDelete(t *testing.T) {
	f0, other := chart.Deletion{Selectors: []string{"f0"}}, chart.Deletion{Selectors: []string{"other"}}
	exact := chart.Deletion{Exact: []series.Series{{Name: "f0", Device: series.NewDevice(map[string]string{"id": "a"})}}}
	long := chart.Deletion{Selectors: []string{`{id="` + strings.Repeat("x", 50<<10) + `"}`}}
	eachOvertaking(t, func(r *rig, points int, onItsWay bool) {
		for i, deletes := range [][]chart.Deletion{{f0}, {exact}, {other, f0, other}, {f0, long, long, long}} {
			err := r.overtake(points, onItsWay, deletes...)
			r.require(err != nil && r.pointsLeft() == 0, "case %d got %v, and %d points are stored", i, err, r.pointsLeft())
		}
	})
}

func TestAWriteWhoseSenderLeftOutlivesDeletesOfOtherPoints(t *testing.T) {
	eachOvertaking(t, func(r *rig, points int, onItsWay bool) {
		earlier := chart.Deletion{Selectors: []string{"f0"}, Start: 1, End: r.now() - int64(time.Hour)}
		long := chart.Deletion{Selectors: slices.Repeat([]string{`{id="` + strings.Repeat("x", 50<<10) + `"}`}, 3)}
		r.must(r.overtake(points, onItsWay, chart.Deletion{Selectors: []string{"other"}}, earlier, long))
		r.require(r.pointsLeft() == int64(points), "%d points are stored", r.pointsLeft())
	})
}

// The kernel's time of arrival is as early as it can be.
func TestACorrectionWhoseSenderLeftIsStored(t *testing.T) {
	onOneNode(t, func(r *rig) {
		for _, held := range []time.Duration{0, time.Second, 10 * time.Minute} {
			r.delete(chart.Deletion{Selectors: []string{"f0"}})
			from := write.Sender{Arrived: r.process.Now() - 20*time.Millisecond, Left: func() bool { return true }}
			r.process.Sleep(held)
			err := r.post(from, r.partOf(1))
			r.require(err == nil && r.pointsLeft() == 1, "held for %v, it got %v, and %d points are stored", held, err, r.pointsLeft())
		}
	})
}

// writeAfterDelete has a write arrive, a delete run, and the write go on a while later. Its connection stays open.
func (r *rig) writeAfterDelete(selector string, later time.Duration, from write.Sender) error {
	r.process.Sleep(2 * time.Second)
	from.Arrived, from.Left = r.process.Now(), func() bool { return false }
	if from.Held == nil {
		from.Held = func() time.Duration { return r.process.Now() - from.Arrived }
	}
	r.delete(chart.Deletion{Selectors: []string{selector}})
	r.process.Sleep(later)
	return r.post(from, r.partOf(1))
}

func TestAnOverdueWriteUndoesNoDelete(t *testing.T) {
	const overdue = 5 * time.Second
	for name, c := range map[string]struct {
		deleted string
		from    write.Sender
		stored  int64
	}{
		"its points are deleted":   {"f0", write.Sender{}, 0},
		"others are":               {"other", write.Sender{}, 1},
		"it is from the Go client": {"other", write.Sender{Withdraws: true}, 1},
		"its upload was slow":      {"f0", write.Sender{Held: func() time.Duration { return 0 }}, 1},
		"it is part of a stream":   {"f0", write.Sender{Patient: true}, 1},
	} {
		onOneNode(t, func(r *rig) {
			err := r.writeAfterDelete(c.deleted, overdue, c.from)
			r.require((err == nil) == (c.stored > 0) && r.pointsLeft() == c.stored, "%s: it got %v, and %d points are stored", name, err, r.pointsLeft())
		})
	}
}

// A node cannot tell a sender that has given up unseen from one that waits, whose write must succeed.
func TestAWriteThatIsNotYetDueComesAfterADelete(t *testing.T) {
	onOneNode(t, func(r *rig) {
		r.must(r.writeAfterDelete("f0", 2*time.Second, write.Sender{}))
		r.require(r.pointsLeft() == 1, "%d points are stored", r.pointsLeft())
	})
}

// partSizes go through the log, and straight into files.
var partSizes = []int{1, 40_000}

func (r *rig) partOf(points int) []batch.Part {
	times := make([]int64, points)
	for i := range times {
		times[i] = r.now() - int64(points-i)
	}
	var b batch.Builder
	b.AddColumn(series.NewDevice(map[string]string{"id": "a"}), "f0", times, make([]float64, points), 1)
	return b.Split(1)
}

// The write's only copy is held up until its sender has given up. It arrives at each moment of the delete, and after it.
func TestAWriteThatTimedOutUndoesNoDelete(t *testing.T) {
	for _, points := range partSizes {
		onOneNode(t, func(r *rig) {
			for lead := -100 * time.Millisecond; lead < 60*time.Millisecond; lead += 500 * time.Microsecond {
				var held []byte
				r.beforeWrite = func(ctx context.Context, request []byte) error {
					held = request
					return sched.Sleep(ctx, r.process, time.Hour)
				}
				ctx, cancel := r.process.WithTimeout(context.Background(), time.Second)
				_, err := r.Writer.Write(ctx, r.partOf(points))
				cancel()
				r.require(err != nil && held != nil, "the write was not held up")
				r.beforeWrite = nil
				r.must(sched.Each(r.process, 2, 2, func(i int) error {
					if i == 0 {
						r.process.Sleep(max(0, lead))
						r.delete(chart.Deletion{Selectors: []string{"f0"}})
					} else {
						r.process.Sleep(max(0, -lead))
						_, _ = r.Home.Net.Call(context.Background(), 1, home.WriteMethod, held) // a refusal is right
					}
					return nil
				}))
				r.store(line{"other", 1, r.now()}) // for a cut that covers the copy
				r.require(r.pointsLeft() == 1, "a copy of %d points that came %v before the delete is stored", points, lead)
			}
		})
	}
}

func TestAWriteWithdrawnOnItsWayUndoesNoDelete(t *testing.T) {
	for _, deleted := range []string{"f0", "other"} { // another node has stored it, so it goes either way
		onOneNode(t, func(r *rig) {
			left := false
			r.beforeWrite = func(context.Context, []byte) error {
				left = true
				r.delete(chart.Deletion{Selectors: []string{deleted}})
				return nil
			}
			err := r.post(write.Sender{Withdraws: true, Left: func() bool { return left }}, r.partOf(1))
			r.require(err != nil && r.pointsLeft() == 0, "it got %v, and %d points are stored", err, r.pointsLeft())
		})
	}
}

func TestSteadyDeletesFailNoWrite(t *testing.T) {
	const deleters, writes = 4, 20
	for _, points := range partSizes {
		onOneNode(t, func(r *rig) {
			r.beforeWrite = func(ctx context.Context, _ []byte) error { return sched.Sleep(ctx, r.process, 100*time.Millisecond) }
			done := false
			r.must(sched.Each(r.process, deleters+1, deleters+1, func(i int) error {
				for i < deleters && !done {
					r.delete(chart.Deletion{Selectors: []string{"other"}})
				}
				defer func() { done = true }()
				for n := 0; i == deleters && n < writes; n++ {
					if err := r.post(write.Sender{}, r.partOf(points)); err != nil {
						return err
					}
				}
				return nil
			}))
			r.require(r.pointsLeft() == int64(writes*points), "%d points are stored", r.pointsLeft())
		})
	}
}

// The second sender waits, and repeats a point of a device that the delete names for other times.
func TestAPostThatADeleteKeepsOutFailsNoOtherThatWasJoinedWithIt(t *testing.T) {
	for _, withdraws := range []bool{false, true} {
		onOneNode(t, func(r *rig) {
			at, left := r.now()-int64(time.Second), false
			r.store(line{"b", 1, at - 1})
			l := write.NewLine(r.process, 2, memory.Share{Most: 1 << 30}, slog.New(slog.DiscardHandler))
			l.Use(write.Way{Homes: r.Control.WriteHomes, Cluster: beforeSend{r.Writer, func(trip *write.Trip) {
				if trip.Requests > 1 && !left {
					left = true
					r.delete(chart.Deletion{Selectors: []string{"f0"}, Start: at, End: at + 1})
				}
			}}})
			r.must(sched.Each(r.process, 3, 3, func(i int) error {
				var b batch.Builder
				b.AddColumn(series.NewDevice(map[string]string{"id": "cab"[i : i+1]}), "f0", []int64{at - 1, at}, []float64{1, 1}, 1)
				p := write.Parts(b.Split(1)).Post(write.Sender{
					Arrived: r.process.Now(), Rested: true, Withdraws: withdraws, Left: func() bool { return left && i == 1 },
				})
				r.process.Sleep(time.Duration(i) * time.Microsecond) // the first has nobody to wait for, and leaves alone
				err := l.Write(p)
				r.require((err != nil) == (i == 1) && p.Report.Replays == i/2, "post %d got %v and %+v", i, err, p.Report)
				return nil
			}))
		})
	}
}

type beforeSend struct {
	*write.Client
	do func(*write.Trip)
}

func (b beforeSend) Send(ctx context.Context, trip *write.Trip) {
	b.do(trip)
	b.Client.Send(ctx, trip)
}

func TestAPartThatWasStoredBeforeADeleteIsNotRefusedAfterIt(t *testing.T) {
	onOneNode(t, func(r *rig) {
		r.beforeWrite = func(ctx context.Context, request []byte) error {
			r.beforeWrite = nil
			_, err := r.Home.Net.Call(ctx, 1, home.WriteMethod, slices.Clone(request))
			r.delete(chart.Deletion{Selectors: []string{"f0"}})
			return err
		}
		err := r.post(write.Sender{Arrived: r.process.Now(), Left: func() bool { return true }}, r.partOf(1))
		r.require(err == nil && r.pointsLeft() == 0, "it got %v, and %d points are stored", err, r.pointsLeft())
	})
}
