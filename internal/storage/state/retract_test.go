package state

import (
	"testing"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/series"
)

func TestOnlyTheOpenEpochChangesAStandby(t *testing.T) {
	var b batch.Builder
	name := series.Series{Name: "power", Device: series.NewDevice(map[string]string{"turbine": "T1"})}
	b.AddColumn(name.Device, name.Name, []int64{5}, []float64{1}, 0)
	first, second := Writer{standbyKey, 1}, Writer{standbyKey, 2}
	fence := func(epoch uint64, following, open bool) Entry {
		f := StandbyFence(epoch, following)
		f.Open = open
		return &f
	}
	retract := func(by Writer, seen uint64) Entry {
		return &Retract{By: by, Spans: []Replaced{{name, 0, 9}}, Seen: seen}
	}
	s, part := New(0), b.Split(1)[0].Data
	for i, step := range []struct {
		what   string
		entry  Entry
		points int64
	}{
		{"an epoch opens", fence(1, true, true), 0},
		{"a client writes", &Write{}, 0},
		{"the round writes", &Write{By: first}, 1},
		{"a late copy of its earlier erasure", retract(first, 2), 1},
		{"the next epoch opens", fence(2, true, true), 1},
		{"the first erases", retract(first, 5), 1},
		{"the second erases", retract(second, 5), 0},
		{"it closes", fence(2, true, false), 0},
		{"a client writes between rounds", &Write{}, 0},
		{"a promotion", fence(3, false, false), 0},
		{"a client writes after it", &Write{}, 1},
		{"the second erases after it", retract(second, 11), 1},
	} {
		var rest []byte
		if w, writes := step.entry.(*Write); writes {
			w.ID.Low, w.Checked, rest = uint64(i), uint64(i), part
		}
		if s.Apply(uint64(i+1), 1, Encode(step.entry, rest)); s.Stats().HeadPoints != step.points {
			t.Fatalf("%s: the group has %d points, want %d", step.what, s.Stats().HeadPoints, step.points)
		}
	}
}
