package state

import (
	"math"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/series"
)

// bring bestows a series' lost points, of which the last leaves its value.
func (x *expiring) bring(of series.Series, first, last int64) {
	value := valueAtTime(last)
	if series.IsStale(of.Name) {
		value.V = 0
	}
	x.apply(&Bestow{
		Checked: x.s.Applied, Values: []retention.Spared{{Series: of, Value: value}},
		Lost: []retention.Lost{retention.Lost{Series: of}.With(retention.Spans{{First: first, Last: last}})},
	})
}

// lose bestows single lost points that have left no value.
func (x *expiring) lose(of series.Series, times ...int64) {
	x.apply(&Bestow{Checked: x.s.Applied, Lost: []retention.Lost{retention.Lost{Series: of}.With(retention.SpansOf(times))}})
}

func markerAt(t int64) retention.Value { return retention.Value{Has: true, T: t, V: standIn} }

func (x *expiring) view(of series.Series) View {
	x.Helper()
	reading, _, err := x.s.Read(x.s.Applied, &Selection{Exact: []series.Series{of}, Kinds: new(series.NumbersAndText), First: math.MinInt64, Last: math.MaxInt64, Spared: true})
	if err != nil {
		x.Fatal(err)
	}
	return reading.Views[slices.IndexFunc(reading.Views, func(v View) bool { return v.Series == of })]
}

func (x *expiring) wantEnds(of series.Series, want ...int64) {
	x.Helper()
	if got := x.view(of).Ends; !slices.Equal(got, want) {
		x.Errorf("the values of %q end at %v, want %v", of.Name, got, want)
	}
}

func (x *expiring) wantValuesAt(of series.Series, want ...int64) {
	x.Helper()
	if got := x.s.State.logged(x.s.index.find(of)); !slices.EqualFunc(got, want, func(v retention.Value, t int64) bool { return v.T == t }) {
		x.Errorf("%q has logged %+v, want values at %v", of.Name, got, want)
	}
}

func TestLostPointsInTheKeptTimeEndAStoredValue(t *testing.T) {
	for _, storedFirst := range []bool{true, false} {
		x, mode := newExpiring(t, true), fieldOf("mode")
		if storedFirst {
			x.write(mode, false, 10)
		}
		if x.bring(mode, 20, 90); !storedFirst {
			x.wantEnds(mode)
			x.wantLogged(mode.Stale(), retention.Value{})
			x.write(mode, false, 10)
		}
		x.wantEnds(mode, 20)
		x.wantLogged(mode.Stale(), retention.Value{}) // the last lost point is spared
		x.erase(mode, 80, 95)
		x.wantEnds(mode, 20)
		x.wantLogged(mode.Stale(), markerAt(79))
		x.write(mode, false, 20, 50, 79)
		x.wantEnds(mode)
		x.wantLogged(mode.Stale(), markerAt(79)) // which ends no point of its own time
	}
}

func TestAnEndInsideALostSpanGoesWhenLaterPointsAreBack(t *testing.T) {
	x, power := newExpiring(t, true), fieldOf("power")
	x.bring(power.Text(), 10, 90)
	x.bring(power, 50, 50)
	x.wantEnds(power, 51)
	x.wantLogged(power.Stale(), retention.Value{})
	x.write(power.Text(), false, 60)
	x.wantEnds(power)
	x.wantLogged(power.Stale(), retention.Value{})
}

func TestALostNumberInTheKeptTimeEndsATextOfItsOwnTime(t *testing.T) {
	x, power := newExpiring(t, true), fieldOf("power")
	x.lose(power, 10)
	x.bring(power, 50, 50)
	x.bring(power.Text(), 10, 10)
	x.wantEnds(power.Text(), 11)
	x.wantLogged(power.Stale(), retention.Value{})
	x.write(power, false, 10)
	x.erase(power, 50, 50)
	x.wantEnds(power.Text())
	x.wantLogged(power.Stale(), markerAt(10))
}

func TestAPointThatIsStoredAgainLeavesAWrittenMarkerInPlace(t *testing.T) {
	x, mode := newExpiring(t, true), fieldOf("mode")
	x.bring(mode.Stale(), 20, 20)
	x.bring(mode, 50, 50)
	x.write(mode, false, 10, 50)
	x.keepFrom(30)
	x.spare(mode, 10)
	x.wantValuesAt(mode, 10, 50)
	x.wantLogged(mode.Stale(), retention.Value{Has: true, T: 20})
}

func TestAWrittenMarkerGoesOnEndingAValueBesideOneThatStandsIn(t *testing.T) {
	x, power := newExpiring(t, true), fieldOf("power")
	x.keepFrom(30)
	x.bring(power, 10, 10)
	x.bring(power.Stale(), 20, 20)
	x.lose(power.Text(), 50)
	x.wantLogged(power.Stale(), markerAt(50))
	x.wantValuesAt(power.Stale(), 20, 50)
	x.erase(power.Stale(), 20, 20)
	x.wantValuesAt(power.Stale(), 50)
	x.wantValuesAt(power, 10)
}

func TestADeleteVisitsADeviceThatHasOnlyLostPointsInItsRange(t *testing.T) {
	x, mode := newExpiring(t, true), fieldOf("mode")
	x.bring(mode, 20, 70)
	x.write(mode, false, 85) // which is still stored once it has expired, and so in no record
	x.keepFrom(100)
	for first, want := range map[int64]int{0: 0, 30: 1, 80: 1} {
		devices, err := x.s.Devices(&Target{Exact: []series.Series{mode}, First: first, Last: first + 10}, "", nil)
		if err != nil || len(devices) != want {
			t.Errorf("from %d it visits %q, want %d: %v", first, devices, want, err)
		}
	}
}

// expireUnspared lets two points of mode go as a release did that spared nothing.
func expireUnspared(t *testing.T) (*expiring, series.Series) {
	x, mode := newExpiring(t, false), fieldOf("mode")
	x.write(mode, false, 10, 50)
	x.apply(&Retain{Rules: []Rule{{KeepFrom: 100, KeepNanos: 1}}, Noted: true})
	return x, mode
}

func TestPointsThatExpiredUnsparedEndARestoredValue(t *testing.T) {
	x, mode := expireUnspared(t)
	x.apply(&KeepLosses{})
	x.keepFrom(100)
	x.wantLogged(mode.Stale(), retention.Value{})
	x.write(mode, true, 10)
	x.wantLogged(mode.Stale(), markerAt(99))
	x.erase(mode, math.MinInt64, math.MaxInt64)
	x.write(mode, true, 10)
	x.wantLogged(mode, valueAtTime(10))
	x.wantLogged(mode.Stale(), retention.Value{})
}

func TestUnsparedPointsEndARestoredValueAfterTheirTraceHasGone(t *testing.T) {
	for name, past := range map[string]func(*expiring){
		"sparing began first": func(x *expiring) { x.keepFrom(100) },
		"the series left the index": func(x *expiring) {
			x.erase(fieldOf("mode"), 0, 99) // from the head, as a seal would take them
			x.forget()
		},
	} {
		t.Run(name, func(t *testing.T) {
			x, mode := expireUnspared(t)
			past(x)
			x.apply(&KeepLosses{})
			x.keepFrom(100)
			for epoch, unspared := range []bool{true, false} {
				by := Writer{Key: 7, Epoch: uint64(1 + epoch)}
				x.apply(&Fence{Key: by.Key, Epoch: by.Epoch, Open: true, Unspared: unspared})
				left := &Bestow{Checked: x.s.Applied, By: by}
				if err := left.leaveOut(mode, []int64{10}, []float64{10}, nil); err != nil {
					t.Fatal(err)
				}
				if x.apply(left); unspared {
					x.wantLogged(mode, retention.Value{})
				} else {
					x.wantLogged(mode, valueAtTime(10))
				}
			}
		})
	}
}

func TestEachLostSpanEndsTheStoredValueBeforeIt(t *testing.T) {
	x, mode := newExpiring(t, true), fieldOf("mode")
	x.write(mode, false, 10, 50)
	x.bring(mode, 20, 30)
	x.bring(mode, 60, 90)
	x.bring(mode.Stale(), 40, 40)
	x.wantEnds(mode, 20, 60) // the marker is spared
	x.erase(mode, 15, 35)
	x.wantEnds(mode, 60)
}

func TestALostNumberEndsAStoredTextOfItsOwnTime(t *testing.T) {
	x, mode := newExpiring(t, true), fieldOf("mode")
	x.lose(mode, 20)
	x.bring(mode, 90, 90)
	x.write(mode.Text(), false, 10, 20)
	x.wantEnds(mode.Text(), 20, 21) // the later number is spared
}

func TestAValueHoldsUpToLostPointsBesideAWrittenMarker(t *testing.T) {
	x, mode := newExpiring(t, true), fieldOf("mode")
	x.bring(mode.Text(), 50, 50)
	x.bring(mode.Stale(), 50, 50)
	x.bring(mode, 60, 70)
	x.wantLogged(mode.Text(), valueAtTime(50))
	x.wantEnds(mode.Text(), 60)
}

// A restore brings the value of its backup, and a point that has expired since.
func TestEachValueInTheKeptTimeIsSparedAndEnded(t *testing.T) {
	x, mode := newExpiring(t, true), fieldOf("mode")
	x.keepFrom(25)
	for _, at := range []int64{60, 10, 30, 20} {
		x.bring(mode, at, at)
	}
	x.wantValuesAt(mode, 20, 30, 60)
	x.addRun(mode, 55, 80)
	x.write(mode, false, 60)
	x.lose(mode, 40, 50)
	x.wantValuesAt(mode, 20, 30, 60)
	x.wantEnds(mode, 40, 50)
	x.erase(mode, 30, 30)
	x.wantValuesAt(mode, 20, 60)
}

func TestAValueThatHasNoRoomEndsTheOneBeforeIt(t *testing.T) {
	x, mode := newExpiring(t, true), fieldOf("mode")
	for i := range int64(retention.MaxValues + 1) {
		x.bring(mode, 10+10*i, 10+10*i)
	}
	x.wantValuesAt(mode, 10, 30, 40, 50, 60, 70, 80, 90)
	x.wantEnds(mode, 20)
}

func TestAMirrorTakesAllTheValuesOfASeriesAtOnce(t *testing.T) {
	x, mode := newExpiring(t, true), fieldOf("mode")
	x.bring(mode, 20, 20)
	entry := &Bestow{Checked: x.s.Applied, Mirror: true, Values: retention.AppendSpared(nil, mode, retention.Values{valueAtTime(10), valueAtTime(30)})}
	x.apply(entry)
	if x.wantValuesAt(mode, 10, 30); len(x.s.Unbestowed(entry)) > 0 {
		t.Error("it would be logged again")
	}
}

func TestALostPointBeforeTheCutOffEndsAValueThoughALaterOneIsInTheKeptTime(t *testing.T) {
	x, mode := newExpiring(t, true), fieldOf("mode")
	x.keepFrom(65)
	x.lose(mode, 60, 70)
	x.bring(mode, 50, 50)
	x.wantEnds(mode, 60, 70)
}

func TestAPointThatExpiresBehindALoggedValueEndsOneOfAnotherKind(t *testing.T) {
	x, mode := newExpiring(t, true), fieldOf("mode")
	x.bring(mode, 70, 70)
	x.write(mode, false, 50)
	x.bring(mode.Text(), 40, 40)
	x.keepFrom(65)
	expired := x.view(mode).Expired
	if expired.Settle(valueAtTime(50)); !expired.Values.Equal(retention.Values{valueAtTime(50), valueAtTime(70)}) || expired.ToLog() != valueAtTime(50) {
		t.Errorf("a read finds %v, of which %v is to be logged", expired.Values, expired.ToLog())
	}
	x.wantTextEnded(mode, 40, 50)
	x.spare(mode, 50)
	x.wantValuesAt(mode, 50, 70)
	x.wantTextEnded(mode, 40, 50)
}

// wantTextEnded reads both kinds of a field, and wants both the text's spared value and the number that ends it.
// Like a query, it reads the expired points only where the first read points to them.
func (x *expiring) wantTextEnded(field series.Series, textAt, numberAt int64) {
	x.Helper()
	read := func(sel Selection) []View {
		reading, _, err := x.s.Read(x.s.Applied, &sel)
		if err != nil {
			x.Fatal(err)
		}
		return reading.Views
	}
	found := map[series.Series][]int64{}
	for _, v := range read(Selection{Exact: []series.Series{field, field.Text()}, Kinds: new(series.NumbersAndText), First: math.MinInt64, Last: numberAt + 1, Spared: true}) {
		if v.Expired == nil {
			continue
		}
		for _, value := range v.Expired.Values {
			found[v.Series] = append(found[v.Series], value.T)
		}
		if v.Expired.Unread() {
			for _, stored := range read(Selection{Exact: []series.Series{v.Series}, First: v.Expired.First, Last: v.Expired.Last, Expired: true}) {
				found[stored.Series] = append(found[stored.Series], stored.T...)
			}
		}
	}
	if !slices.Equal(found[field.Text()], []int64{textAt}) || !slices.Contains(found[field], numberAt) {
		x.Errorf("a read finds values at %v, want the text at %d and a number at %d", found, textAt, numberAt)
	}
}
