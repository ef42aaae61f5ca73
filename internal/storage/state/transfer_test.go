package state

import (
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

// allIn returns the Homes of a generation that has all devices in one group.
func allIn(group cluster.GroupID, generation uint64) cluster.Homes {
	return cluster.Homes{First: 2, Count: 2, Placed: &cluster.Placement{Generation: generation, Map: cluster.Map{Regions: []cluster.Region{{Group: group}}}}}
}

var zeroToOne = Round{Number: 5, Before: allIn(0, 1), After: allIn(1, 5)}

func TestAHaltStopsWhatWasPlannedBeforeIt(t *testing.T) {
	r, part := replayed{New(0), t}, fleetPart(2, 2, 9).Data
	r.write(Writer{}, 1)
	before := r.Applied
	r.do(&Halt{Round: zeroToOne, Try: 1}, nil)
	r.want("a write is stale", r.do(&Write{ID: WriteID{High: 1}, Checked: before}, part).Stale && r.Detains(part, 1))
	r.want("a delete is stale", r.do(&Delete{Checked: r.Applied, Done: true}, nil).Stale)
	r.want("no point expires", r.do(&Retain{}, nil).Stale)

	r.do(&Halt{Round: zeroToOne, Try: 1, Lift: true}, nil)
	r.want("a late copy of the halt does nothing", r.do(&Halt{Round: zeroToOne, Try: 1}, nil).Stale && !r.Detains(part, 1))
	r.do(&Halt{Round: zeroToOne, Try: 2}, nil)
	r.want("nor does a late lift", r.do(&Halt{Round: zeroToOne, Try: 1, Lift: true}, nil).Stale && r.Detains(part, 1))
	r.want("only this try's pass is the last", r.DeleteProgress(5, 1) == nil && r.DeleteProgress(5, 2) != nil)
	r.want("an older topology ends nothing", r.do(&Settle{Ended: 4, Homes: zeroToOne.Before}, nil).Stale && r.Halted)

	r.do(&Settle{Ended: 6, Homes: zeroToOne.After}, nil)
	r.want("older parts must be divided again", r.Misroutes(2, 1) && !r.Misroutes(2, 5))
	r.want("the round cannot begin again", r.do(&Halt{Round: zeroToOne, Try: 3}, nil).Stale)
}

func TestTheCopiesOfHaltedDevicesChangeOnlyInALaterTry(t *testing.T) {
	r := replayed{New(1), t}
	begin := func(try uint32) Writer {
		r.want("copies begin", !r.do(&Expect{Round: zeroToOne, Try: try}, nil).Stale)
		return CopyWriter(r.Applied)
	}
	first := begin(1)
	r.want("they take points", r.write(first, 1))
	second := begin(1)
	r.want("a new leader begins from nothing", r.HeadPoints == 0 && !r.write(first, 2) && r.write(second, 1))
	r.want("only it can finish", r.do(&Ready{Copy: first.Epoch, Try: 1}, nil).Stale && !r.do(&Ready{Copy: second.Epoch, Try: 1}, nil).Stale)
	r.want("a late order erases nothing", r.do(&Expect{Round: zeroToOne, Try: 1}, nil).Stale && !r.write(second, 2) && r.HeadPoints == 4)
	r.want("a later try goes on", !r.do(&Expect{Round: zeroToOne, Try: 2, Copy: second.Epoch}, nil).Stale && r.write(second, 2))
	r.do(&Settle{Ended: 6, Homes: zeroToOne.Before}, nil)
	r.want("a round that fails leaves nothing", r.HeadPoints == 0 && !r.write(second, 3))
}

func TestADeviceThatReturnsChangesNoEarlierSnapshot(t *testing.T) {
	r := replayed{New(1), t}
	r.write(Writer{}, 1)
	then, name := r.Applied, r.index.series[0].series()
	r.do(&Settle{Ended: 1, Homes: zeroToOne.Before}, nil)
	r.do(&Expect{Round: zeroToOne, Try: 1}, nil)
	copies := r.Applied
	for keepFrom := range int64(3) {
		r.do(&Align{Copy: copies, Series: []Aligned{{Name: name, Whole: true, KeepFrom: 5 + keepFrom}}, Era: true}, nil)
	}
	reading, _, err := r.Read(then, &Selection{Exact: []series.Series{name}, Last: 9})
	r.want("the snapshot has its point", err == nil && len(reading.Views) == 1 && len(reading.Views[0].T) == 1)
	r.want("a transfer takes one era", len(r.eras) == 1 && r.index.series[0].keepFrom == 7)
}

func TestASeriesThatHasExpiredWholeKeepsItsCutoffInATransfer(t *testing.T) {
	r := replayed{New(1), t}
	r.do(&Retain{Rules: []Rule{{KeepFrom: 10, KeepNanos: 100}}}, nil)
	r.do(&Expect{Round: zeroToOne, Try: 1}, nil)
	otherReset := Rule{KeepFrom: 90, KeepNanos: 100, Resets: 1}
	r.do(&Ready{Copy: r.Applied, Try: 1, Cutoffs: []Rule{{KeepFrom: 20, KeepNanos: 100}, otherReset}}, nil)
	r.do(&Settle{Ended: 6, Homes: zeroToOne.After}, nil)
	r.want("an expired point stays out", r.write(Writer{}, 19) && r.HeadPoints == 0)
	r.want("a later one is taken", r.write(Writer{}, 20) && r.HeadPoints == 4)
}

func TestAPinInATransferNeverSeesTheCopies(t *testing.T) {
	r := replayed{New(1), t}
	r.do(&Expect{Round: zeroToOne, Try: 1}, nil)
	copies := CopyWriter(r.Applied)
	r.write(copies, 1)
	r.do(&Ready{Copy: copies.Epoch, Try: 1}, nil)
	pin, name := r.Applied, r.index.series[0].series()
	r.do(&Settle{Ended: 6, Homes: zeroToOne.After}, nil)
	r.do(&Tidy{Floor: r.Applied, Pin: []uint64{pin}}, nil)
	views := func(homes cluster.Homes) int {
		reading, _, err := r.Read(pin, &Selection{Exact: []series.Series{name}, Last: 9, Generation: homes.Generation()})
		r.want("the pin can be read", err == nil)
		return len(reading.Views)
	}
	r.want("a snapshot that has the device at its giver sees no copy", views(zeroToOne.Before) == 0)
	r.want("one that has it here sees it", views(zeroToOne.After) == 1)
}
