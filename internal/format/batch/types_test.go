package batch

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/model/series"
)

func typesOf(t *testing.T, data []byte) (all []series.Type) {
	t.Helper()
	var r Reader
	for r.Reset(data); r.Next(); {
		if !r.Numbered && string(r.Name) != "k" || r.V[0] != 8 {
			t.Errorf("read %q with %v", r.Name, r.V)
		}
		all = append(all, r.Type)
	}
	if r.Err() != nil {
		t.Fatal(r.Err())
	}
	return all
}

func TestAColumnKeepsItsTypeInEveryForm(t *testing.T) {
	const f, i = series.Float, series.Integer
	var b Builder
	for device, pieces := range [][]series.Type{{i}, {f}, {i, i, i}, {i, f, i}, {f, i}, {i, f}} {
		for at, as := range pieces {
			b.AddTyped(series.Series{Name: "k", Device: fmt.Sprintf("d\xff%d\xff", device)}, as, []int64{int64(at)}, []float64{8}, 0)
		}
	}
	part, want := b.Split(1)[0], []series.Type{i, f, i, f, f, f}
	numbered := NewNumberer(nil)
	var r Reader
	for r.Reset(part.Data); r.Next(); {
		numbered.Add(&r, uint32(r.Devices))
	}
	for version, data := range map[byte][]byte{typedVersion: part.Data, typedNumberedVersion: numbered.Data} {
		if got := typesOf(t, data); !slices.Equal(got, want) || data[len(magic)] != version {
			t.Errorf("version %d has %v, want version %d with %v", data[len(magic)], got, version, want)
		}
	}
	halves, err := halve(part)
	var got []series.Type
	for _, half := range halves.Parts {
		got = append(got, typesOf(t, half.Data)...)
	}
	if slices.Sort(got); err != nil || !slices.Equal(got, []series.Type{f, f, f, f, i, i}) {
		t.Errorf("the halves have %v: %v", got, err)
	}
}
