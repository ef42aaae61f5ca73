package state

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

type setClock struct{ at time.Duration }

func (c *setClock) Now() time.Duration { return c.at }

func fieldOf(name string) series.Series {
	return series.Series{Name: name, Device: series.NewDevice(map[string]string{"id": "a"})}
}

func numberAt(name string, at int64) []byte {
	var b batch.Builder
	b.AddColumn(fieldOf(name).Device, name, []int64{at}, []float64{1}, 0)
	return b.Split(1)[0].Data
}

func textAt(name string, at int64) []byte {
	var b batch.Builder
	b.AddText(fieldOf(name), []int64{at}, []string{"RUN"}, 0)
	return b.Split(1)[0].Data
}

func stating(extent Extent, moment Moment) []byte {
	return Statement([]Barred{{extent, []Onset{{Moment: moment}}}})
}

// restart leaves the state with only what its checkpoint has.
func (r replayed) restart() {
	index, data := r.Applied, r.Snapshot()
	r.reset()
	r.want("the checkpoint is read", r.Restore(index, data) == nil)
}

func keepsOut(s *State, part []byte, arrived time.Duration) bool {
	return slices.ContainsFunc(s.BarredSince(1, arrived), func(b Barred) bool { return b.Reaching(part) != nil })
}

func TestAnExtentHasJustItsSeriesKindsAndTimes(t *testing.T) {
	replaced := ReplaceExtent([]Replaced{{fieldOf("mode"), 0, 9}, {fieldOf("wind"), 100, 109}, {fieldOf("state").Text(), 0, 9}})
	deleted := DeleteExtent([]string{`wind{id=~"a|b"}`}, []series.Series{fieldOf("mode")}, 0, 9)
	for i, c := range []struct {
		part              []byte
		replaced, deleted bool
	}{
		{numberAt("mode", 9), true, true},
		{textAt("mode", 9), false, true},
		{numberAt("mode", 10), false, false},
		{numberAt("wind", 0), false, true},
		{textAt("wind", 0), false, true},
		{numberAt("wind", 100), true, false},
		{textAt("state", 0), true, false},
		{numberAt("state", 0), false, false},
	} {
		if replaced.Touches(c.part) != c.replaced || deleted.Touches(c.part) != c.deleted || ReplaceExtent(nil).Touches(c.part) {
			t.Errorf("case %d is judged wrongly", i)
		}
	}
}

// Whatever is merged or aged, each erasure keeps out the posts from before it, and replicas with other clocks agree.
func TestAFullRecordForgetsNoErasure(t *testing.T) {
	rng, clock := rand.New(rand.NewPCG(1, 2)), new(setClock)
	leader, other := New(0), replayed{New(0), t}
	leader.Clock = clock
	do := func(e Entry, rest []byte) {
		leader.Apply(leader.Applied+1, 1, Encode(e, rest))
		other.do(e, rest)
		other.want("the replicas agree", leader.hash() == other.hash())
	}
	do(&ShareBars{}, nil)
	var began []time.Duration
	for i := range int64(60) {
		spans := []Replaced{{fieldOf("v"), i, i}}
		for range rng.IntN(2) * 20_000 {
			spans = append(spans, Replaced{fieldOf(strconv.Itoa(rng.Int())), i, i})
		}
		began = append(began, clock.at)
		do(&Bar{}, stating(ReplaceExtent(spans), Moment{1, rng.Uint64N(5), int64(clock.at)}))
		other.want("the latest is exact", !keepsOut(leader, numberAt("other", i), 0))
		if clock.at += time.Second; i >= 40 {
			clock.at += time.Minute << rng.IntN(18)
		}
		do(&AgeBars{leader.AgesToLog()}, nil)
		for k, at := range began {
			other.want("an earlier post is kept out", keepsOut(leader, numberAt("v", int64(k)), at))
		}
		other.want("a later post is not", !keepsOut(leader, numberAt("v", 0), clock.at))
		other.want("nor is one of another time", !keepsOut(leader, numberAt("v", 1000), 0))
		other.want("the record is bounded", len(leader.Snapshot()) <= barBytes+4<<10)
	}
}

func TestBarsOfEarlierReleasesAreInNoCheckpointUntilTheyAreShared(t *testing.T) {
	former, _ := (&formerStatement{Selectors: []string{"v"}, Last: 9}).MarshalMsg(nil)
	leader, restored := New(0), replayed{New(0), t}
	leader.Apply(1, 1, Encode(&Bar{}, former))
	restored.do(&Bar{}, former)
	restored.restart()
	restored.want("the replicas agree", leader.hash() == restored.hash() && leader.storedBars() == nil)
	restored.want("an unknown erasure keeps all out", keepsOut(restored.State, numberAt("other", 50), 0))
	restored.want("a record that lacks a bar is not shared", restored.do(&ShareBars{}, nil).Stale)
	restored.do(&ShareBars{Checked: 1, Barred: leader.BarredSince(0, math.MinInt64)}, nil)
	restored.want("the shared one is exact", keepsOut(restored.State, numberAt("v", 5), 0) && !keepsOut(restored.State, numberAt("other", 5), 0))
	restored.do(&Bar{}, nil)
	restored.want("a bar that states nothing keeps all out", keepsOut(restored.State, numberAt("other", 50), 0))
}

func TestOnlyAReplaceThatTakesEffectKeepsPostsOut(t *testing.T) {
	r, spans := replayed{New(0), t}, []Replaced{{fieldOf("v"), 0, 9}}
	replace := func(awaited uint64) *Result {
		return r.do(&Replace{Spans: spans, Awaited: awaited, ID: WriteID{Low: r.Applied}, Barred: []Barred{{ReplaceExtent(spans), []Onset{{}}}}}, nil)
	}
	r.do(&ShareBars{}, nil)
	r.do(&Bar{}, Statement(nil))
	awaited := r.Applied + 1
	r.want("one that nobody awaits keeps nothing out", replace(awaited-1).Stale && !keepsOut(r.State, numberAt("v", 5), 0))
	for range 2 {
		r.want("two take effect side by side", !replace(awaited).Stale)
	}
	r.want("a post is then kept out", keepsOut(r.State, numberAt("v", 5), 0))
	r.want("one from before the bar stays out", replace(awaited-1).Stale)
	r.do(&Bar{}, nil)
	r.want("a later delete bars the rest", replace(awaited).Stale)
}

func TestALaterDeleteThatStopsSoonerStandsForNoEarlierOne(t *testing.T) {
	r, own := replayed{New(0), t}, fieldOf("v").Device
	reaching := func(nanos int64, until string) []Barred {
		return []Barred{{DeleteExtent([]string{"v"}, nil, 0, 9), []Onset{{Moment: Moment{1, 1, nanos}, Until: until}}}}
	}
	r.do(&ShareBars{}, nil)
	for i, c := range []struct {
		until  string
		out    bool
		onsets int
	}{{own, false, 1}, {own + "\x00", true, 1}, {own, true, 2}, {"", true, 1}, {own, true, 2}} {
		r.want("it is news to the group", len(r.Unbarred(reaching(int64(i), c.until))) == 1)
		r.do(&Delete{ID: WriteID{Low: uint64(i)}, Checked: r.Applied, Barred: reaching(int64(i), c.until)}, nil)
		r.want("only a device that was reached is kept out", keepsOut(r.State, numberAt("v", 5), 0) == c.out)
		r.want("the record has no more than it needs", len(r.bars) == 1 && len(r.bars[0].Onsets) == c.onsets)
	}
	r.want("its going further is news too", len(r.Unbarred(reaching(4, ""))) == 1)
}

func FuzzStatement(f *testing.F) {
	former, _ := (&formerStatement{Selectors: []string{"v"}}).MarshalMsg(nil)
	f.Add(former)
	f.Add(stating(everything, Moment{1, 2, 3}))
	f.Fuzz(func(t *testing.T, rest []byte) {
		r := replayed{New(0), t}
		r.do(&ShareBars{}, nil)
		r.do(&Bar{}, rest)
		r.want("it bars", r.Bars(2))
	})
}

func TestAReplicaRegainsItsBarsOnlyFromOneThatHasComeAsFar(t *testing.T) {
	bar := stating(DeleteExtent([]string{"v"}, nil, 0, 9), Moment{Node: 1})
	other, restored := New(0), replayed{New(0), t}
	restored.do(&Bar{}, bar)
	restored.restart()
	restored.RegainBars(nil, 0)
	restored.want("a record that lags is not taken", restored.LacksBars() && keepsOut(restored.State, numberAt("v", 5), 0))
	other.Apply(1, 1, Encode(&Bar{}, bar))
	restored.want("an override loses none", other.Restore(1<<24, other.Snapshot()) == nil && !other.LacksBars())
	restored.RegainBars(other.BarredSince(0, math.MinInt64), 1)
	restored.want("the other is", !restored.LacksBars() && keepsOut(restored.State, numberAt("v", 5), 0) && !keepsOut(restored.State, numberAt("other", 5), 0))
	restored.Apply(2, 1, Encode(&Bar{}, nil))
	restored.RegainBars(other.BarredSince(0, math.MinInt64), 1)
	restored.want("a later bar that states nothing stays", keepsOut(restored.State, numberAt("other", 5), 0))
}

func TestAChildRegainsTheBarsThatItsParentHadAtTheSplit(t *testing.T) {
	clock, parent := new(setClock), replayed{New(0), t}
	parent.Clock = clock
	apply := func(r replayed, e Entry, rest []byte) { r.Apply(r.Applied+1, 1, Encode(e, rest)) }
	erase := func(r replayed, name string) {
		apply(r, &Bar{}, stating(DeleteExtent([]string{name}, nil, 0, 9), Moment{Node: 1, Nanos: int64(clock.at)}))
	}
	born := func() replayed {
		origin := parent.Origin()
		child := replayed{New(origin.Child), t}
		child.Clock = clock
		child.want("it starts without them", child.Restore(origin.Index, origin.State) == nil && child.LacksBars())
		return child
	}
	erase(parent, "forgotten")
	parent.restart()
	clock.at = time.Minute
	apply(parent, &Split{Modulus: 2}, nil)
	child := born()
	child.TakeBequest(parent.State)
	child.want("a guess is as old as the parent's", keepsOut(child.State, numberAt("other", 5), 0) && !keepsOut(child.State, numberAt("other", 5), 1))

	erase(parent, "before")
	apply(parent, &Split{Modulus: 4}, nil)
	erase(parent, "after")
	child = born()
	child.TakeBequest(parent.State)
	child.want("the guess stays, until a replica knows better", keepsOut(child.State, numberAt("forgotten", 5), 0) && child.LacksBars())
	child.want("the rest is exact", keepsOut(child.State, numberAt("before", 5), 1) && !keepsOut(child.State, numberAt("after", 5), 1))

	erase(child, "own")
	child.restart()
	child.TakeBequest(parent.State)
	child.want("they do not stand for the child's own", keepsOut(child.State, numberAt("own", 5), 1))

	child = born()
	apply(parent, &Split{Modulus: 8, Bare: true}, nil)
	child.TakeBequest(parent.State)
	child.want("nor are another child's taken", keepsOut(child.State, numberAt("before", 5), 1))
}

func TestADeleteThatPassesOverADeviceStandsForNoneThatErasedIt(t *testing.T) {
	r := replayed{New(0), t}
	r.do(&ShareBars{}, nil)
	for i, except := range [][]Visited{nil, {{Homes: cluster.ByHash(1)}}} {
		r.do(&Bar{}, Statement([]Barred{{DeleteExtent([]string{"v"}, nil, 0, 9), []Onset{{Moment: Moment{1, 1, int64(i)}, Except: except}}}}))
		r.want("an earlier post is kept out", keepsOut(r.State, numberAt("v", 5), 0))
	}
}

func TestAFullRecordKeepsOutNoPostOfAnotherSeries(t *testing.T) {
	r := replayed{New(0), t}
	r.do(&ShareBars{}, nil)
	for i := range 15 {
		var names []series.Series
		for k := range 20_000 {
			names = append(names, fieldOf(strconv.Itoa(i*20_000+k)))
		}
		r.do(&Bar{}, stating(DeleteExtent(nil, names, 0, 9), Moment{1, 1, int64(i)}))
	}
	var broken error
	if keepsOut(r.State, numberAt("other", 5), 0) {
		broken = errors.New("a post is kept out")
	}
	knownbug.Expect(t, "full_record_drops_unrelated_posts", broken, "a post is kept out")
}
