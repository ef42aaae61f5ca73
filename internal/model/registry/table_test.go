package registry

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"testing"
)

func TestAPutIsWholeAndCanBeRepeated(t *testing.T) {
	var table Table
	create := NewPut(Boards, Change{Key: "a", Value: []byte("1"), Checked: true})
	for index, c := range []struct {
		put  *Put
		want Outcome
	}{
		{create, Outcome{Version: 1}},
		{create, Outcome{Version: 1}},
		{NewPut(Boards, Change{Key: "b", Value: []byte("1")}, Change{Key: "a", Value: []byte("2"), Checked: true}), Outcome{Clash: true, Version: 1}},
		{NewPut(Boards, Change{Key: "a", Value: []byte("2"), Checked: true, Version: 1}), Outcome{Version: 4}},
		{NewPut(Boards, Change{Key: "a", Checked: true, Version: 1}), Outcome{Clash: true, Version: 4}},
		{&Put{Changes: []Change{{Key: "b", Value: []byte("1")}}, Limit: 150}, Outcome{Full: true}},
		{&Put{Changes: []Change{{Key: "a"}}}, Outcome{Version: 7}},
		{NewPut(Boards, Change{Key: "a", Value: []byte("3"), Checked: true, Version: 4}), Outcome{Clash: true}},
		{create, Outcome{Version: 9}},
	} {
		if got := table.Apply(c.put, uint64(index+1)); got != c.want || table.Get("b").Version != 0 {
			t.Fatalf("put %d gave %+v, want %+v; the table has %v", index+1, got, c.want, table.Items())
		}
	}
}

func TestARollingTableKeepsItsNewest(t *testing.T) {
	var table Table
	for i := range uint64(9) {
		table.Apply(&Put{Changes: []Change{{Key: strconv.Itoa(int(9 - i)), Value: []byte("x")}}, Limit: 3 * (itemBytes + 2), Rolls: true}, i+1)
	}
	if got := table.Items(); len(got) != 3 || got[0].Version != 7 {
		t.Errorf("it has %v", got)
	}
}

func TestTheDigestTellsWhetherACopyIsWhole(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	var table, mirror Table
	live := func(of *Table) []Item {
		return slices.DeleteFunc(of.Items(), func(it Item) bool { return it.Value == nil })
	}
	index, whole, lacking := uint64(0), 0, 0
	for round := range 12 {
		for range []int{5, 500, 12000}[round%3] {
			put := NewPut(Grants)
			for range 1 + rng.IntN(3) {
				c := Change{Key: strconv.Itoa(rng.IntN(20000))}
				if rng.IntN(2) == 0 {
					c.Value = bytes.Repeat([]byte{byte(rng.Uint32())}, 1+rng.IntN(400))
				}
				put.Changes = append(put.Changes, c)
			}
			index++
			table.Apply(put, index)
		}
		for more := true; more; {
			page := table.Page(mirror.Latest())
			for _, it := range page.Items {
				mirror.Set(it)
			}
			more = page.More
		}
		same := reflect.DeepEqual(live(&table), live(&mirror))
		if same != (table.Digest() == mirror.Digest()) {
			t.Fatalf("round %d: the copy is the same: %v, but its digest says otherwise", round, same)
		}
		if whole++; !same {
			whole, lacking, mirror = whole-1, lacking+1, Table{}
		}
	}
	if whole == 0 || lacking == 0 {
		t.Errorf("%d copies were whole and %d were not, want some of each", whole, lacking)
	}
}
