package state

import (
	"fmt"
	"runtime"
	"testing"
	"time"
)

// The record is the part of a state that deletes make grow. Its own count of bytes is an estimate, so this asks the heap.
func TestTheRecordOfDeletesLevelsOffInTheHeap(t *testing.T) {
	const perRound, timekeepers = 2500, 3
	clock, r := new(setClock), replayed{New(0), t}
	r.Clock = clock
	r.do(&ShareBars{}, nil)
	empty := liveHeap()
	afterRound := func() int64 {
		for range perRound {
			clock.at += 10 * time.Millisecond
			barred := Barred{Extent: DeleteExtent([]string{fmt.Sprintf(`power{turbine="T%d"}`, r.Applied)}, nil, 0, int64(r.Applied))}
			for node := range uint32(timekeepers) {
				barred.Onsets = append(barred.Onsets, Onset{Moment: Moment{1, uint64(node), int64(clock.at)}})
			}
			r.Apply(r.Applied+1, 1, Encode(&Bar{}, Statement([]Barred{barred})))
		}
		r.do(&AgeBars{r.AgesToLog()}, nil)
		return liveHeap() - empty
	}
	afterRound()
	full, later := afterRound(), afterRound()
	if full < barBytes/2 || full > barBytes*5/4 || later > full+full/16 {
		t.Errorf("a full record takes %d bytes, and %d after more deletes; its limit is %d", full, later, barBytes)
	}
	clock.at += 2 * recentAge
	r.do(&AgeBars{r.AgesToLog()}, nil)
	if old := liveHeap() - empty; old > 2*oldBarBytes {
		t.Errorf("after two hours it takes %d bytes, and its limit is %d", old, oldBarBytes)
	}
	runtime.KeepAlive(r)
}
