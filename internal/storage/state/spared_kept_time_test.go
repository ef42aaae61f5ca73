package state

import (
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/base/knownbug"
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

func markerAt(t int64) retention.Value { return retention.Value{Has: true, T: t, V: standIn} }

func (x *expiring) wantEnds(of series.Series, want ...int64) {
	x.Helper()
	reading, _, err := x.s.Read(x.s.Applied, &Selection{Exact: []series.Series{of}, Kinds: new(series.NumbersAndText), First: math.MinInt64, Last: math.MaxInt64, Spared: true})
	if err != nil {
		x.Fatal(err)
	}
	if at := slices.IndexFunc(reading.Views, func(v View) bool { return v.Series == of }); !slices.Equal(reading.Views[at].Ends, want) {
		x.Errorf("the values of %q end at %v, want %v", of.Name, reading.Views[at].Ends, want)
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
			x.write(mode, false, 10)
		}
		x.wantEnds(mode, 20)
		x.erase(mode, 80, 95)
		x.wantEnds(mode, 20)
		x.write(mode, false, 20, 50, 79)
		x.wantEnds(mode)
		x.wantLogged(mode.Stale(), retention.Value{})
	}
}

func TestAnEndInsideALostSpanGoesWhenLaterPointsAreBack(t *testing.T) {
	x, power := newExpiring(t, true), fieldOf("power")
	x.bring(power.Text(), 10, 90)
	x.bring(power, 50, 50)
	x.wantEnds(power, 51)
	x.write(power.Text(), false, 60)
	x.wantEnds(power)
}

func TestALostNumberInTheKeptTimeEndsATextOfItsOwnTime(t *testing.T) {
	x, power := newExpiring(t, true), fieldOf("power")
	x.bring(power, 10, 10)
	x.bring(power, 50, 50)
	x.bring(power.Text(), 10, 10)
	x.wantEnds(power.Text(), 11)
	x.write(power, false, 10)
	x.erase(power, 50, 50)
	x.wantEnds(power.Text())
}

func TestAPointThatIsStoredAgainLeavesAWrittenMarkerInPlace(t *testing.T) {
	x, mode := newExpiring(t, true), fieldOf("mode")
	x.bring(mode.Stale(), 20, 20)
	x.bring(mode, 50, 50)
	x.write(mode, false, 10, 50)
	x.keepFrom(30)
	x.spare(mode, 10)
	x.wantLogged(mode, valueAtTime(10))
	x.wantLogged(mode.Stale(), retention.Value{Has: true, T: 20})
}

func TestAValueGoesWithTheWrittenMarkerThatEndedIt(t *testing.T) {
	x, power := newExpiring(t, true), fieldOf("power")
	x.keepFrom(30)
	x.bring(power, 10, 10)
	x.bring(power.Stale(), 20, 20)
	x.apply(&Bestow{Checked: x.s.Applied, Lost: []retention.Lost{retention.Lost{Series: power.Text()}.With(retention.Spans{pointAtTime(50)})}})
	x.wantLogged(power.Stale(), markerAt(50))
	x.wantLogged(power, retention.Value{})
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
	x.bring(mode, 20, 20)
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
func TestAValueInTheKeptTimeTakesThePlaceOfOneWhosePointIsBack(t *testing.T) {
	x, mode := newExpiring(t, true), fieldOf("mode")
	x.bring(mode, 60, 60)
	x.bring(mode, 30, 30)
	x.wantLogged(mode, valueAtTime(60))
	x.write(mode, false, 60)
	x.wantLogged(mode, valueAtTime(30))
	x.write(mode, false, 80)
	x.apply(&Bestow{Checked: x.s.Applied, Lost: []retention.Lost{retention.Lost{Series: mode}.With(retention.Spans{pointAtTime(40), pointAtTime(50)})}})
	x.wantEnds(mode, 40, 50)
}

func TestARunAroundALoggedValueBringsNoEarlierOneForward(t *testing.T) {
	x, mode := newExpiring(t, true), fieldOf("mode")
	x.bring(mode, 60, 60)
	x.bring(mode, 30, 30)
	x.addRun(mode, 50, 80)
	x.wantLogged(mode, valueAtTime(60))
}

func TestAValueWhosePointIsStoredDisplacesNone(t *testing.T) {
	x, mode := newExpiring(t, true), fieldOf("mode")
	x.bring(mode, 20, 20)
	x.write(mode, false, 30)
	x.bring(mode, 30, 30)
	x.wantLogged(mode, valueAtTime(20))
}

func TestALostPointBeforeTheCutOffEndsAValueThoughALaterOneIsInTheKeptTime(t *testing.T) {
	x, mode := newExpiring(t, true), fieldOf("mode")
	x.keepFrom(65)
	x.apply(&Bestow{Checked: x.s.Applied, Lost: []retention.Lost{retention.Lost{Series: mode}.With(retention.Spans{pointAtTime(60), pointAtTime(70)})}})
	x.bring(mode, 50, 50)
	x.wantEnds(mode, 60, 70)
}

// The numbers' logged value lies in the kept time, so the one that expires leaves none.
func TestAPointThatExpiresBehindALoggedValueEndsOneOfAnotherKind(t *testing.T) {
	x, mode := newExpiring(t, true), fieldOf("mode")
	x.bring(mode, 70, 70)
	x.write(mode, false, 50)
	x.bring(mode.Text(), 40, 40)
	x.keepFrom(65)
	var shown error
	if !slices.Contains(x.s.sparings.now(x.s.index.find(mode.Text()).id).Ends, 50) {
		shown = errors.New("the text holds until the number is purged")
	}
	found := Found{Series: x.s.index.find(mode).id, Before: 65, Value: valueAtTime(70), Lost: retention.Lost{}.With(retention.Spans{pointAtTime(50)})}
	x.apply(&Spare{Checked: x.s.Applied, Found: []Found{found}, Spans: true})
	x.wantEnds(mode.Text(), 50)
	knownbug.Expect(t, "longer_retention_after_reload_loses_held_value", shown, "the text holds until the number is purged")
}

// Nothing tells it from a span whose points are all back.
func TestAPointThatIsStoredAmongLostOnesEndsAtTheNext(t *testing.T) {
	x, mode := newExpiring(t, true), fieldOf("mode")
	x.bring(mode, 20, 90)
	x.write(mode, false, 50)
	var shown error
	if ends := x.s.sparings.now(x.s.index.find(mode).id).Ends; !slices.ContainsFunc(ends, func(t int64) bool { return 50 < t && t < 90 }) {
		shown = errors.New("its value holds up to the last")
	}
	knownbug.Expect(t, "rename_to_longer_retention_keeps_ended_value", shown, "its value holds up to the last")
}
