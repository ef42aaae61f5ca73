package cluster

import (
	"fmt"
	"slices"
	"testing"
)

func TestASplitMovesOnlyDevicesOfItsParent(t *testing.T) {
	for _, first := range []int{1, 3, 16, 20} {
		for count := first; count < 8*first; count++ {
			before, after, moved := Homes{First: first, Count: count}, Homes{First: first, Count: count + 1}, 0
			child := GroupID(count)
			for i := range 4000 {
				device := fmt.Sprint("turbine=", i)
				from, to := before.Of(device), after.Of(device)
				want := before.Lineage(device)
				if from != to {
					moved, want = moved+1, append(want, child)
				}
				switch {
				case from != to && (from != after.ParentOf(child) || to != child):
					t.Fatalf("%v: %s moves from %d to %d", after, device, from, to)
				case before.Even() && from != HomeOf(device, count):
					t.Fatalf("%v: %s is at home in %d, and in a new cluster in %d", before, device, from, HomeOf(device, count))
				case !slices.Equal(after.Lineage(device), want) || want[len(want)-1] != to:
					t.Fatalf("%v: %s has the lineage %v, want %v up to %d", after, device, after.Lineage(device), want, to)
				}
			}
			if moved == 0 {
				t.Fatalf("%v: no device moves", after)
			}
		}
	}
}
