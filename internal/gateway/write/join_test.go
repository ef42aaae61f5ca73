package write

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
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

// row is a line of a request. Its value says what the cluster makes of it.
type row struct {
	id string
	t  int64
	v  float64
}

const (
	asNew = iota
	asReplay
	asConflict
	asTooOld
	asNoRoom
	asDamage // the source fails there
)

type rows []row

var errDamaged = errors.New("damaged")

func (rs rows) Fill(b *batch.Builder, _ *batch.Report) error {
	for i, r := range rs {
		if r.v == asDamage {
			return errDamaged
		}
		b.AddColumn(series.NewDevice(map[string]string{"id": r.id}), "v", []int64{r.t}, []float64{r.v}, i+1)
	}
	return nil
}

func judge(part batch.Part) (o batch.Outcome) {
	var r batch.Reader
	for r.Reset(part.Data); r.Next(); {
		for k, v := range r.V {
			if ordinal := r.Ordinal + uint32(k); v == asReplay {
				o.Replays++
				o.Replayed.Add(ordinal)
			} else if v != asNew {
				list := []*[]uint32{&o.Conflicts, &o.TooOld, &o.NoRoom}[int(v)-asConflict]
				*list = append(*list, ordinal)
			}
		}
	}
	return o
}

// answered is a post with what became of it.
type answered struct {
	*Post
	err  error
	took time.Duration
}

// postTogether has some posts share a tick. change may alter each.
func postTogether(t *testing.T, store leaders, groups int, requests []rows, change func(int, *Post)) (got []answered) {
	synctest.Test(t, func(*testing.T) {
		l, end := lineTo(store, 2, groups, 1<<30, slog.DiscardHandler)
		defer end()
		l.pacer.took, got = slow, make([]answered, len(requests))
		began := time.Now()
		for i, request := range requests {
			p := &Post{Source: request, Points: len(request)}
			p.Answer = func(err error) { got[i] = answered{p, err, time.Since(began)} }
			if change != nil {
				change(i, p)
			}
			l.Add(p)
		}
	})
	return got
}

func TestJoinedPostsGetTheAnswersThatTheyWouldAlone(t *testing.T) {
	for seed := range uint64(60) {
		rng, groups := rand.New(rand.NewPCG(seed, 0)), 1+int(seed%5)
		requests := make([]rows, 1+rng.IntN(40))
		for i := range requests {
			for range rng.IntN(1 << rng.IntN(9)) {
				requests[i] = append(requests[i], row{fmt.Sprint(rng.IntN(20)), int64(rng.IntN(500) - 1), float64(rng.IntN(1 + rng.IntN(asDamage)))})
			}
			if rng.IntN(10) == 0 {
				requests[i] = append(requests[i], row{v: asDamage})
			}
		}
		var sent atomic.Int64
		store := func(_ context.Context, part batch.Part, _ func() Standing) (batch.Outcome, error) {
			sent.Add(int64(part.Points))
			return judge(part), nil
		}
		for i, got := range postTogether(t, store, groups, requests, nil) {
			var (
				b    batch.Builder
				want batch.Report
			)
			if err := requests[i].Fill(&b, &want); !errors.Is(got.err, err) {
				t.Fatalf("seed %d: post %d got %v, want %v", seed, i, got.err, err)
			} else if err != nil {
				continue
			}
			for _, part := range b.Split(groups) {
				want.AddOutcomes(&b, []batch.Part{part}, []batch.Outcome{judge(part)})
			}
			if sent.Add(-int64(b.Points())); asJSON(got.Report) != asJSON(want) || got.Stored != b.Points()-want.Refused {
				t.Fatalf("seed %d: post %d stored %d and got %+v, want %+v", seed, i, got.Stored, got.Report, want)
			}
		}
		if sent.Load() != 0 {
			t.Fatalf("seed %d: %d points too many were sent", seed, sent.Load())
		}
	}
}

func asJSON(report batch.Report) string {
	text, _ := json.Marshal(report)
	return string(text)
}

func devicePosts(count int) (requests []rows) {
	for i := range count {
		requests = append(requests, rows{{id: fmt.Sprint(i), t: 1}})
	}
	return requests
}

func TestATickMakesOnePartForEachGroupAndAGroupInTroubleHoldsUpNoOther(t *testing.T) {
	var parts atomic.Int64
	var stuck []string
	store := func(ctx context.Context, part batch.Part, _ func() Standing) (batch.Outcome, error) {
		if parts.Add(1); part.Group != 0 {
			return batch.Outcome{}, nil
		}
		stuck = devicesOf(part)
		<-ctx.Done()
		return batch.Outcome{}, ctx.Err()
	}
	for i, got := range postTogether(t, store, 4, devicePosts(100), nil) {
		if fails := slices.Contains(stuck, fmt.Sprint(i)); fails != (got.err != nil) || fails != (got.took > tick) {
			t.Errorf("post %d got %v after %v", i, got.err, got.took)
		}
	}
	if parts.Load() != 4 {
		t.Errorf("%d parts were sent", parts.Load())
	}
}

func TestAPostThatIsSlowToCheckHoldsUpNoOther(t *testing.T) {
	store := func(_ context.Context, part batch.Part, _ func() Standing) (batch.Outcome, error) {
		if part.First < 0 {
			time.Sleep(3 * time.Second)
		}
		return batch.Outcome{}, nil
	}
	requests := devicePosts(10)
	requests[5][0].t = -1 // which its glance has missed
	for i, got := range postTogether(t, store, 1, requests, nil) {
		if got.err != nil || (i == 5) != (got.took > tick) {
			t.Errorf("post %d got %v after %v", i, got.err, got.took)
		}
	}
}

// A delete of device 0 has overtaken the tick. Device 1 repeats its point, which may have been stored by the joined part.
func TestADeleteKeepsOutOnlyThePostOfASenderThatLeft(t *testing.T) {
	var stored sync.Map
	store := func(_ context.Context, part batch.Part, standing func() Standing) (batch.Outcome, error) {
		if standing().Left && slices.Contains(devicesOf(part), "0") {
			return batch.Outcome{}, cluster.Errorf(cluster.Overloaded, "overtaken: %s", home.SenderHasLeft)
		}
		for _, id := range devicesOf(part) {
			stored.Store(id, nil)
		}
		return judge(part), nil
	}
	requests := devicePosts(10)
	requests[1][0].v, requests[2][0].v = asReplay, asConflict
	for i, got := range postTogether(t, store, 1, requests, func(i int, p *Post) { p.Left = func() bool { return i == 0 } }) {
		if _, isStored := stored.Load(fmt.Sprint(i)); isStored != (i > 0) || (got.err == nil) != (i > 1) || (got.Report.Refused == 1) != (i == 2) {
			t.Errorf("post %d got %v and %+v, and stored is %v", i, got.err, got.Report, isStored)
		}
	}
}

// Were it kept, it would be dropped as deleted.
func TestAPostIsNotTakenForOvertakenBecauseItsJoinedPartWas(t *testing.T) {
	store := func(ctx context.Context, _ batch.Part, _ func() Standing) (batch.Outcome, error) {
		<-ctx.Done()
		return batch.Outcome{}, cluster.Errorf(cluster.Overloaded, "overtaken: %s", home.SenderHasLeft)
	}
	for i, got := range postTogether(t, store, 1, devicePosts(3), nil) {
		if got.err == nil || IsOvertaken(got.err) {
			t.Errorf("post %d got %v", i, got.err)
		}
	}
}

func TestReplaysThatCannotBeTracedAreNotGuessedAt(t *testing.T) {
	store := func(_ context.Context, part batch.Part, _ func() Standing) (batch.Outcome, error) {
		return batch.Outcome{Replays: judge(part).Replays}, nil
	}
	requests := devicePosts(3)
	requests[2][0].v = asReplay
	for i, got := range postTogether(t, store, 1, requests, nil) {
		if (got.err != nil) != (i == 2) || got.Report.Replays > 0 {
			t.Errorf("post %d got %v and %+v", i, got.err, got.Report)
		}
	}
}

// Each is stored long before the next comes.
func TestLiveWritesThatNeverOverlapStillShareTicks(t *testing.T) {
	runLine(t, 2, time.Millisecond, func(r *lineRun) {
		var all sync.WaitGroup
		for i := range 100 {
			p := r.post("agent", 3000)
			p.First, p.Last = time.Now().Add(-time.Second).UnixNano(), time.Now().UnixNano()
			all.Go(func() {
				if err := r.line.Write(p); err != nil || p.Unhurried != (i > 0) {
					t.Errorf("post %d got %v, and unhurried is %v", i, err, p.Unhurried)
				}
			})
			time.Sleep(25 * time.Millisecond)
		}
		all.Wait()
	})
}

func TestABurstOfManyOpeningsTakesNoMoreTicksThanASmallOne(t *testing.T) {
	runLine(t, 2, 50*time.Microsecond, func(r *lineRun) {
		var all sync.WaitGroup
		began := time.Now()
		for range 1000 {
			p := r.post("agent", 300)
			p.Rested = true
			all.Go(func() { _ = r.line.Write(p) })
		}
		if all.Wait(); time.Since(began) > tick {
			t.Errorf("it took %v", time.Since(began))
		}
	})
}

// integer is one such point of device "a".
type integer int64

func (at integer) Fill(b *batch.Builder, _ *batch.Report) error {
	b.AddTyped(series.Series{Name: "v", Device: series.NewDevice(map[string]string{"id": "a"})}, series.Integer, []int64{int64(at)}, []float64{asNew}, 1)
	return nil
}

func TestAJoinedPostsFloatChangesNoOthersType(t *testing.T) {
	var integers atomic.Int64
	store := func(_ context.Context, part batch.Part, _ func() Standing) (batch.Outcome, error) {
		var r batch.Reader
		for r.Reset(part.Data); r.Next(); {
			if r.Type == series.Integer {
				integers.Add(int64(len(r.V)))
			}
		}
		return judge(part), nil
	}
	got := postTogether(t, store, 1, []rows{{{"a", 1, asReplay}}, {{"a", 2, asNew}}}, func(i int, p *Post) {
		if i == 1 {
			p.Source = integer(2)
		}
	})
	if integers.Load() != 1 || got[0].err != nil || got[1].err != nil {
		t.Errorf("%d integers arrived, and the answers are %v and %v", integers.Load(), got[0].err, got[1].err)
	}
}
