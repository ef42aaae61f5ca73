package state

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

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

// mayName reports whether the record leaves it open that an erasure since some time names a point of a part.
func mayName(s *State, part []byte, arrived time.Duration) bool {
	return slices.ContainsFunc(s.BarredSince(1, arrived), func(b Barred) bool { return b.Reaching(part) != nil })
}

// knownToName returns the erasures that surely name one, and that a timekeeper can date.
func knownToName(s *State, part []byte, arrived time.Duration) (moments []Moment) {
	for _, b := range s.BarredSince(1, arrived) {
		moments = append(moments, b.Reaching(part)...)
	}
	return slices.DeleteFunc(moments, func(m Moment) bool { return m.Node == 0 })
}

func keepsOut(s *State, part []byte, arrived time.Duration) bool {
	return len(knownToName(s, part, arrived)) > 0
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

// Whatever is merged or aged, each erasure may still name the posts from before it, and replicas with other clocks agree.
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
		other.want("the latest is exact", !mayName(leader, numberAt("other", i), 0))
		if clock.at += time.Second; i >= 40 {
			clock.at += time.Minute << rng.IntN(18)
		}
		do(&AgeBars{leader.AgesToLog()}, nil)
		for k, at := range began {
			other.want("an earlier post may be named", mayName(leader, numberAt("v", int64(k)), at))
		}
		other.want("a later post is not", !mayName(leader, numberAt("v", 0), clock.at))
		other.want("nor is one of another time", !mayName(leader, numberAt("v", 1000), 0))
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
	restored.want("an unknown erasure may name all", mayName(restored.State, numberAt("other", 50), 0))
	restored.want("a record that lacks a bar is not shared", restored.do(&ShareBars{}, nil).Stale)
	restored.do(&ShareBars{Checked: 1, Barred: leader.BarredSince(0, math.MinInt64)}, nil)
	restored.want("the shared one is exact", mayName(restored.State, numberAt("v", 5), 0) && !mayName(restored.State, numberAt("other", 5), 0))
	restored.do(&Bar{}, nil)
	restored.want("a bar that states nothing may name all", mayName(restored.State, numberAt("other", 50), 0))
}

// Such a checkpoint has only the index of its last bar.
func TestACheckpointOfAnEarlierReleaseKeepsNoPostOut(t *testing.T) {
	r := replayed{New(0), t}
	r.do(&Bar{}, nil)
	r.restart()
	r.want("it keeps none out", mayName(r.State, numberAt("v", 5), 0) && !keepsOut(r.State, numberAt("v", 5), 0))
	r.do(&ShareBars{Checked: r.Applied, Barred: r.BarredSince(0, math.MinInt64)}, nil)
	r.restart()
	r.want("nor does its record, once shared", mayName(r.State, numberAt("v", 5), 0) && !keepsOut(r.State, numberAt("v", 5), 0))
}

func TestOnlyAReplaceThatTakesEffectKeepsPostsOut(t *testing.T) {
	r, spans := replayed{New(0), t}, []Replaced{{fieldOf("v"), 0, 9}}
	replace := func(awaited uint64) *Result {
		return r.do(&Replace{Spans: spans, Awaited: awaited, ID: WriteID{Low: r.Applied}, Barred: []Barred{{ReplaceExtent(spans), []Onset{{Moment: Moment{Node: 1}}}}}}, nil)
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
	r.want("the record is full", mayName(r.State, numberAt("other", 5), 0))
	r.want("the post is not kept out", !keepsOut(r.State, numberAt("other", 5), 0))
}

func TestAnExtentThatCannotBeReadIsKnownToNameNothing(t *testing.T) {
	r := replayed{New(0), t}
	r.do(&Bar{}, stating(DeleteExtent([]string{"{"}, nil, 0, 9), Moment{Node: 1}))
	r.want("it only may name a post", mayName(r.State, numberAt("v", 5), 0) && !keepsOut(r.State, numberAt("v", 5), 0))
}

// plainErasure is what a model remembers of a delete, for good.
type plainErasure struct {
	moment      Moment
	field       string
	first, last int64
	reached     bool // the posts' device
}

func TestTheRecordNamesAPostOnlyAsAPlainListOfDeletesDoes(t *testing.T) {
	for seed := range uint64(4) {
		rng, clock, r := rand.New(rand.NewPCG(seed, 2)), new(setClock), replayed{New(0), t}
		r.Clock = clock
		r.Apply(1, 1, Encode(&ShareBars{}, nil))
		var (
			plain   []plainErasure
			weights []int // no less than each takes in the record
		)
		for range 60 {
			first := rng.Int64N(10)
			e := plainErasure{Moment{1, rng.Uint64N(3), int64(clock.at)}, strconv.Itoa(rng.IntN(4)), first, first + rng.Int64N(4), rng.IntN(4) > 0}
			names, onset := []series.Series{fieldOf(e.field)}, Onset{Moment: e.moment}
			for range rng.IntN(3) / 2 * 30_000 {
				names = append(names, series.Series{Name: strconv.Itoa(rng.Int())})
			}
			if !e.reached {
				onset.Until = fieldOf("").Device
			}
			b := Barred{DeleteExtent(nil, names, e.first, e.last), []Onset{onset}}
			plain, weights = append(plain, e), append(weights, b.bytes()+4*onsetBytes)
			r.Apply(r.Applied+1, 1, Encode(&Bar{}, Statement([]Barred{b})))
			if clock.at += time.Second; rng.IntN(10) == 0 {
				clock.at += time.Minute << rng.IntN(17)
			}
			if r.Apply(r.Applied+1, 1, Encode(&AgeBars{r.AgesToLog()}, nil)); rng.IntN(5) == 0 {
				r.restart()
			}
			for range 10 {
				checkNaming(r, plain, weights, strconv.Itoa(rng.IntN(5)), rng.Int64N(14), clock.at)
			}
		}
		r.want("the record was full", r.bars.find(everything) >= 0)
	}
}

// checkNaming compares the erasures that the record knows to name a point with those that do.
func checkNaming(r replayed, plain []plainErasure, weights []int, field string, at int64, now time.Duration) {
	names := func(e plainErasure) bool { return e.field == field && e.first <= at && at <= e.last && e.reached }
	known := knownToName(r.State, numberAt(field, at), math.MinInt64)
	for _, moment := range known {
		r.want("it knows only of deletes that name the point", slices.ContainsFunc(plain, func(e plainErasure) bool { return e.moment == moment && names(e) }))
	}
	since := 0
	for i, e := range slices.Backward(plain) {
		since += weights[i]
		age := now - time.Duration(e.moment.Nanos)
		if names(e) && age < greatestAge && (since <= oldBarBytes || since <= barBytes && age < recentAge) {
			standsFor := func(m Moment) bool { return m.SameClock(e.moment) && m.Nanos >= e.moment.Nanos }
			r.want("within its bounds it knows of each", slices.ContainsFunc(known, standsFor))
		}
	}
}
