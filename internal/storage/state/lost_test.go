package state

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/series"
)

// expiring is a script whose state goes through a checkpoint after each entry.
type expiring struct {
	*testing.T
	s script
}

// newExpiring gives the device of fieldOf a point that stays.
func newExpiring(t *testing.T, keepsLosses bool) *expiring {
	x := &expiring{t, script{New(0)}}
	if keepsLosses {
		x.apply(&KeepLosses{})
	}
	x.write(fieldOf("alive"), false, 1000)
	return x
}

func (x *expiring) apply(e Entry, rest ...byte) {
	x.Helper()
	if x.s.apply(e, rest).Stale {
		x.Fatalf("%T is stale", e)
	}
	next := New(0)
	if err := next.Restore(x.s.Applied, x.s.Snapshot()); err != nil {
		x.Fatal(err)
	}
	x.s.State = next
}

// write gives each point its time for a value.
func (x *expiring) write(of series.Series, carries bool, times ...int64) {
	var b batch.Builder
	for _, t := range times {
		b.AddColumn(of.Device, of.Name, []int64{t}, []float64{float64(t)}, 0)
	}
	x.apply(&Write{ID: WriteID{Low: x.s.Applied}, Checked: x.s.Applied, Carries: carries}, b.Split(1)[0].Data...)
}

// addRun stores two points in a slice, and returns the series' ID.
func (x *expiring) addRun(of series.Series, first, last int64) uint32 {
	x.apply(&Begin{Define: []series.Series{of}})
	id, job := x.s.index.find(of).id, x.s.Applied
	built := manifest.Built{Ref: cluster.FileRef{ID: cluster.FileID{Job: job}}, Runs: []manifest.RunInfo{{Series: id, Count: 2, First: first, Last: last}}}
	x.apply(&Bulk{Job: job, Checked: job, Files: []manifest.Built{built}})
	return id
}

func (x *expiring) keepFrom(cutoff int64) {
	x.apply(&Retain{Rules: []Rule{{KeepFrom: cutoff, KeepNanos: 1}}, Noted: true, Spares: true})
}

// spare logs the last of a series' expired points.
func (x *expiring) spare(of series.Series, times ...int64) {
	r, last := x.s.index.find(of), times[len(times)-1]
	found := Found{Series: r.id, Before: r.keepFrom, Value: retention.Value{Has: true, T: last, V: float64(last)}}
	found.Lost = found.Lost.With(retention.SpansOf(times))
	x.apply(&Spare{Checked: x.s.Applied, Found: []Found{found}, Spans: x.s.keepsLosses()})
}

func (x *expiring) erase(of series.Series, first, last int64) {
	x.apply(&Replace{ID: WriteID{High: x.s.Applied}, Checked: x.s.Applied, Spans: []Replaced{{of, first, last}}})
}

func (x *expiring) forget() {
	x.apply(&Tidy{Floor: x.s.Applied})
	vacant, _ := x.s.Vacancies()
	x.apply(&Forget{Series: vacant, Checked: x.s.Applied})
}

func (x *expiring) wantLost(of series.Series, want ...retention.Span) {
	x.Helper()
	if got := x.s.LostAtMost(of); !slices.Equal(got, want) {
		x.Errorf("%v has lost %v, want %v", of, got, want)
	}
}

func (x *expiring) wantLogged(of series.Series, want retention.Value) {
	x.Helper()
	var got retention.Value
	if r := x.s.index.find(of); r != nil {
		got = x.s.sparings.now(r.id).Value
	}
	if got != want {
		x.Errorf("%q has logged %+v, want %+v", of.Name, got, want)
	}
}

func pointAtTime(t int64) retention.Span { return retention.Span{First: t, Last: t} }

func valueAtTime(t int64) retention.Value { return retention.Value{Has: true, T: t, V: float64(t)} }

func TestAFileThatThePurgeTimeHasPassedIsStillRead(t *testing.T) {
	x, mode := newExpiring(t, true), fieldOf("mode")
	x.write(mode, false, 10)
	id := x.s.index.find(mode).id
	x.apply(&Begin{})
	job := x.s.Applied
	x.keepFrom(100)
	x.spare(mode, 10)
	built := manifest.Built{Ref: cluster.FileRef{ID: cluster.FileID{Job: job}}, Runs: []manifest.RunInfo{{Series: id, Count: 2, First: 20, Last: 30}}}
	x.apply(&Bulk{Job: job, Checked: job, Files: []manifest.Built{built}})

	reading, _, err := x.s.Read(x.s.Applied, &Selection{IDs: []uint32{id}, First: math.MinInt64, Last: math.MaxInt64, Spared: true, NamesOnly: true})
	if err != nil {
		t.Fatal(err)
	}
	if got := reading.Views[0].Expired; !got.Values.Equal(retention.Values{valueAtTime(10)}) || got.First != 20 || got.Last != 99 {
		t.Errorf("a read finds %+v, want the value of time 10 and the span from 20 to 99", got)
	}
	x.wantLost(mode, pointAtTime(10), retention.Span{First: 20, Last: 30})
}

func TestOnlyPointsThatAreCarriedAreLostForBeingTooOld(t *testing.T) {
	x, mode := newExpiring(t, true), fieldOf("mode")
	x.keepFrom(100)
	x.write(mode, false, 40)
	x.write(mode, true, 10, 20, 100)
	x.wantLost(mode, pointAtTime(10), pointAtTime(20))
	x.wantLogged(mode, valueAtTime(20))
}

func TestAMarkerStandsForALostPointOnlyWhileThatHasLeftNoValue(t *testing.T) {
	x, mode := newExpiring(t, true), fieldOf("mode")
	x.keepFrom(100)
	x.apply(&Bestow{Checked: x.s.Applied, Values: []retention.Spared{{Series: mode.Text(), Value: retention.Value{Has: true, T: 5, Text: "RUN"}}}})
	x.write(mode, true, 10, 20)
	x.wantLogged(mode.Stale(), retention.Value{})
	x.erase(mode, 15, 25)
	x.wantLogged(mode.Stale(), retention.Value{Has: true, T: 10, V: standIn})
	x.erase(mode, 8, 12)
	x.wantLogged(mode.Stale(), retention.Value{})
	x.wantLost(mode, pointAtTime(10), pointAtTime(20))
}

func TestALostNumberEndsATextOfItsOwnTime(t *testing.T) {
	x, power := newExpiring(t, true), fieldOf("power")
	x.keepFrom(100)
	x.apply(&Bestow{Checked: x.s.Applied, Values: []retention.Spared{{Series: power.Text(), Value: retention.Value{Has: true, T: 10, Text: "Bad"}}}})
	x.write(power, true, 10, 20)
	x.erase(power, 15, 25)
	x.wantLogged(power.Stale(), retention.Value{Has: true, T: 11, V: standIn})
}

func TestLostPointsThatAreStoredAgainHoldOnIfTheirLastIsKnown(t *testing.T) {
	for erased, want := range map[int64]retention.Value{
		40: {},
		28: markerAt(27), // which may have been a point
	} {
		x, mode, history := newExpiring(t, true), fieldOf("mode"), []int64{10, 12, 14, 16, 18, 20, 22, 24, 26, 28}
		x.keepFrom(100)
		x.write(mode, true, history...)
		x.erase(mode, erased, 50)
		x.keepFrom(0)
		again := slices.DeleteFunc(history[4:], func(t int64) bool { return t == erased })
		x.write(mode, false, again...)
		x.wantLogged(mode.Stale(), want)
		x.keepFrom(100)
		x.spare(mode, again...)
		x.wantLogged(mode.Stale(), want)
	}
}

func TestAnEndedValueStaysEndedWhenTheCutOffGoesBack(t *testing.T) {
	for _, ender := range []series.Series{fieldOf("power").Text(), fieldOf("power").Stale()} {
		x, power := newExpiring(t, true), fieldOf("power")
		x.keepFrom(100)
		x.write(power, true, 10)
		x.apply(&Bestow{
			Checked: x.s.Applied, Values: []retention.Spared{{Series: ender, Value: retention.Value{Has: true, T: 90}}},
			Lost: []retention.Lost{retention.Lost{Series: ender}.With(retention.Spans{{First: 12, Last: 90}})},
		})
		x.wantLogged(power, valueAtTime(10))
		x.keepFrom(50)
		x.wantLogged(power, valueAtTime(10))
		x.wantEnds(power, 12)
	}
}

func TestARenameFromSomeTimeOnLeavesEarlierLostPointsToEndValues(t *testing.T) {
	x, power := newExpiring(t, true), fieldOf("power")
	x.keepFrom(100)
	x.apply(&Bestow{Checked: x.s.Applied, Values: []retention.Spared{{Series: power.Text(), Value: retention.Value{Has: true, T: 5, Text: "Bad"}}}})
	x.write(power, true, 10, 20)
	x.apply(&Bestow{Checked: x.s.Applied, Mirror: true, Values: []retention.Spared{{Series: power}}, Within: &retention.Span{First: 15, Last: math.MaxInt64}})
	x.wantLogged(power, retention.Value{})
	x.wantLogged(power.Stale(), retention.Value{Has: true, T: 10, V: standIn})
}

func TestARenameLeavesAPointThatExpiredAfterItsReadForALaterStep(t *testing.T) {
	for _, isLogged := range []bool{false, true} {
		x, mode := newExpiring(t, true), fieldOf("mode")
		x.write(mode, false, 10, 50)
		x.keepFrom(30)
		clearing := &Bestow{Awaited: x.s.Applied + 1, Mirror: true, Values: []retention.Spared{{Series: mode}}}
		if x.keepFrom(60); isLogged {
			x.spare(mode, 10, 50)
		}
		clearing.Checked = x.s.Applied
		x.apply(clearing)
		r := x.s.index.find(mode)
		if x.s.mayStoreNow(r, 10, 10) || !isLogged && !x.s.mayStoreNow(r, x.s.purgeFrom(r), 50) {
			t.Error("just the point of time 50 should be left")
		}
		if isLogged {
			x.wantValuesAt(mode, 50)
		}
	}
}

// The run lies around the lost point, and does not have it.
func TestAnOlderArchiveIsStillEndedByALostPoint(t *testing.T) {
	x, mode := newExpiring(t, true), fieldOf("mode")
	x.keepFrom(100)
	x.write(mode, true, 20, 40)
	x.erase(mode, 30, 50)
	x.keepFrom(0)
	x.apply(&Begin{})
	job, run := x.s.Applied, manifest.RunInfo{Series: x.s.index.find(mode).id, Count: 2, First: 10, Last: 60}
	x.apply(&Bulk{Job: job, Checked: job, Files: []manifest.Built{{Ref: cluster.FileRef{ID: cluster.FileID{Job: job}}, Runs: []manifest.RunInfo{run}}}})
	x.wantLogged(mode.Stale(), retention.Value{Has: true, T: 20, V: standIn})
}

// A restore brings the point that is too old first.
func TestAnEarlierValueIsSparedBesideOneInTheKeptTime(t *testing.T) {
	x, mode := newExpiring(t, true), fieldOf("mode")
	x.write(mode, false, 10, 50)
	x.keepFrom(100)
	x.spare(mode, 10, 50)
	x.keepFrom(30)
	x.write(mode, true, 10)
	x.wantValuesAt(mode, 10, 50)
	x.write(mode, true, 50)
	x.wantValuesAt(mode, 10, 50)
}

func TestLostSpansOutlastTheirSeriesAndTheRule(t *testing.T) {
	x, mode := newExpiring(t, true), fieldOf("mode")
	x.write(mode, false, 10, 20, 200)
	x.keepFrom(100)
	x.erase(mode, math.MinInt64, math.MaxInt64)
	x.apply(&Retain{Noted: true, Spares: true})
	if x.forget(); x.s.index.find(mode) != nil {
		t.Fatal("the series is still in the index")
	}
	x.wantLost(mode, pointAtTime(10), pointAtTime(20))
	x.write(mode, false, 5)
	x.wantLost(mode, pointAtTime(10), pointAtTime(20))
	x.wantLost(fieldOf("other"))
}

func TestTheOldestRecordsByNameAreFoldedIntoOneForNewSeries(t *testing.T) {
	x, all := newExpiring(t, true), &Bestow{}
	empty := x.s.IndexBytes()
	for i := range int64(2 * leastForgotten) {
		all.Lost = append(all.Lost, retention.Lost{Series: fieldOf(fmt.Sprint("gone", i)), Spans: retention.Spans{pointAtTime(i)}})
	}
	all.Checked = x.s.Applied
	x.apply(all)
	if took := x.s.IndexBytes() - empty; took < 100*leastForgotten || took > 200*leastForgotten {
		t.Errorf("they take %d bytes", took)
	}
	folded := retention.Span{First: 0, Last: leastForgotten + leastForgotten/8 - 1}
	x.write(fieldOf("gone0"), false, 5)
	x.wantLost(fieldOf("gone0"), folded)
	x.wantLost(fieldOf("gone1"), folded)
	x.wantLost(fieldOf(fmt.Sprint("gone", folded.Last+1)), pointAtTime(folded.Last+1))
	x.wantLost(fieldOf("alive"))
}

func TestRecordsByNameAreBoundedByTheirBytes(t *testing.T) {
	x, all := newExpiring(t, true), &Bestow{}
	empty := x.s.IndexBytes()
	for i := range int64(leastForgotten) {
		device := series.NewDevice(map[string]string{"id": fmt.Sprintf("%1000d", i)})
		all.Lost = append(all.Lost, retention.Lost{Series: series.Series{Name: "f", Device: device}, Spans: retention.Spans{pointAtTime(i)}})
	}
	all.Checked = x.s.Applied
	x.apply(all)
	if took := x.s.IndexBytes() - empty; took < 3<<20 || took > 6<<20 {
		t.Errorf("they take %d bytes", took)
	}
	x.wantLost(all.Lost[leastForgotten-1].Series, pointAtTime(leastForgotten-1))
}

func TestDataWithoutARecordHasLostWhateverItMay(t *testing.T) {
	x, mode, kept := newExpiring(t, false), fieldOf("mode"), fieldOf("kept")
	keep := func(cutoff int64) {
		x.apply(&Retain{Rules: []Rule{{Selector: "kept", KeepFrom: math.MinInt64}, {KeepFrom: cutoff, KeepNanos: 1}}, Noted: true, Spares: true})
	}
	x.write(mode, false, 10, 200)
	x.write(kept, false, 3)
	keep(100)
	x.spare(mode, 10)
	x.erase(mode, 0, 50)
	keep(40)
	if bytes.Contains(x.s.Snapshot(), []byte("Losses")) {
		t.Error("the state has what earlier releases do not know")
	}
	for range 2 {
		x.wantLost(mode, retention.Before(40)...)
		x.wantLost(kept)
		x.wantLost(fieldOf("unknown"), retention.Before(40)...)
		x.wantLost(series.Series{Name: "kept", Device: series.NewDevice(map[string]string{"turbine": "new"})})
		x.apply(&KeepLosses{})
	}
}

func TestOnlyResultsNeedTheTimeBeforeAFormerCutOff(t *testing.T) {
	for name, past := range map[string]func(*expiring){
		"restored": func(x *expiring) { x.apply(&Fence{Key: 1, Epoch: 1}) },
		"relaxed":  func(x *expiring) { x.keepFrom(2000); x.apply(&Retain{Noted: true}) },
	} {
		for now, want := range map[int64]retention.Spans{0: nil, 2000: retention.Before(2000)} {
			x, mode := newExpiring(t, false), fieldOf("mode")
			past(x)
			x.write(mode, false, 1500)
			x.apply(&KeepLosses{Now: now})
			x.wantLost(fieldOf("gone"), want...)
			x.wantLost(mode, want.Within(1499, 1499)...)
			x.write(fieldOf("new"), false, 5)
			x.wantLost(fieldOf("new"))
			if got := x.s.Unrecorded(fieldOf("new")); !slices.Equal(got, want) {
				t.Errorf("%s: the unrecorded time is %v, want %v", name, got, want)
			}
		}
	}
}

func TestASeriesThatWasGivenAwayBeforeTheRecordGetsNone(t *testing.T) {
	x := newExpiring(t, false)
	x.apply(&Write{ID: WriteID{High: 1}}, fleetPart(8, 1, 500).Data...)
	x.keepFrom(100)
	x.apply(&Split{Modulus: 2})
	x.apply(&KeepLosses{})
	all, err := x.s.Losses(x.s.Applied, &LostSelection{First: math.MinInt64, Last: math.MaxInt64})
	isForeign := func(l Loss) bool { return !l.Lost.Unnamed() && cluster.HomeOf(l.Lost.Series.Device, 2) != 0 }
	if err != nil || len(all) < 2 || slices.ContainsFunc(all, isForeign) {
		t.Errorf("the records are %v: %v", all, err)
	}
}

func TestAMoveLearnsOfAValueThatARenameTook(t *testing.T) {
	for _, keepsLosses := range []bool{false, true} {
		x, mode := newExpiring(t, keepsLosses), fieldOf("mode")
		x.write(mode, false, 10)
		x.keepFrom(100)
		since := x.s.Applied
		x.apply(&Bestow{Checked: since, Mirror: true, Values: []retention.Spared{{Series: mode}}})
		homes := cluster.Homes{First: 1, Count: 1}
		leaving, _, err := x.s.Leavers(homes, homes, 0, since, x.s.Applied, x.s.index.find(mode).id)
		if want := []Erasure{{math.MinInt64, 99}}; err != nil || !slices.Equal(leaving[0].Erased, want) {
			t.Errorf("the leavers are %+v, want the erasure %v: %v", leaving, want, err)
		}
	}
}

// The run has no point between the two cut-offs.
func TestADeleteThatTheCutOffOvertakesLosesNoPoint(t *testing.T) {
	x, mode := newExpiring(t, true), fieldOf("mode")
	id := x.addRun(mode, 10, 90)
	x.keepFrom(20)
	x.spare(mode, 10)
	looked := x.s.Applied
	x.keepFrom(50)
	x.apply(&Delete{ID: WriteID{Low: 1}, Checked: looked, Recorded: looked, First: 0, Last: 100, Series: []uint32{id}, Sealed: []int64{1}, Newest: id, Done: true})
	x.wantLost(mode, pointAtTime(10))
}
