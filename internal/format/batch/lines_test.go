package batch

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/model/series"
)

// A device's points make the same columns as one line, and with each in a row of its own.
func TestLinesAreSplitAsColumnsAre(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	shorter := 0
	for round := range 600 {
		var lines, columns Builder
		fields := rng.Perm(1 + rng.IntN(80))
		for d := range 20 {
			device := fmt.Appendf(nil, "turbine\xff%d\xff", d-rng.IntN(20)/19)
			lines.BeginLine(lines.Device(device), d)
			for _, field := range fields {
				name, as, at := fmt.Append(nil, field), series.Type(field%2), int64(d)
				switch rng.IntN(500) {
				case 0:
					continue
				case 1:
					name = fmt.Append(nil, rng.IntN(90))
				case 2:
					as ^= 1
				case 3:
					at++
				}
				v := []float64{rng.Float64(), float64(rng.IntN(1e6)) / 100}[rng.IntN(2)]
				columns.BeginLine(columns.Device(device), d)
				for _, b := range []*Builder{&lines, &columns} {
					if field == 70 {
						b.Add(b.TextName(b.Name(name)), at, b.Code(fmt.Sprint("a long string of device ", d)))
					} else {
						b.Add(b.Name(name).As(as), at, v)
					}
				}
			}
		}
		if round%2 == 0 {
			lines.ListFields()
		}
		got, want := lines.Split(3), columns.Split(3)
		for i := range want {
			if !slices.Equal(describe(t, got[i]), describe(t, want[i])) || !slices.Equal(lines.Indexes(got[i]), columns.Indexes(want[i])) {
				t.Fatalf("got %q, want %q", describe(t, got[i]), describe(t, want[i]))
			}
			if round%2 == 1 && !bytes.Equal(got[i].Data, want[i].Data) {
				t.Fatalf("a part for cluster version 6 is %x, want %x", got[i].Data, want[i].Data)
			}
			if checkSkipping(t, got[i].Data); len(got[i].Data) < len(want[i].Data) {
				shorter++
			}
		}
	}
	if shorter < 400 {
		t.Errorf("only %d parts gained by listing their fields", shorter)
	}
}

func describe(t *testing.T, part Part) []string {
	t.Helper()
	var r Reader
	r.Reset(part.Data)
	all := append(r.Strings(), fmt.Sprint(part.Points, part.First, part.Last))
	for r.Next() {
		all = append(all, fmt.Sprintf("%q %q %v %v %v %v %v", r.Device, r.Name, r.NewDevice, r.Type, r.Ordinal, r.T, r.V))
	}
	if r.Err() != nil {
		t.Fatal(r.Err())
	}
	return all
}

// listedExample has four lines with the same fields.
func listedExample() []byte {
	var b Builder
	for d := range 4 {
		for field := range orderedColumns {
			if field == 0 {
				b.BeginLine(b.Device(fmt.Appendf(nil, "k\xff%d\xff", d)), d)
			}
			b.Add(b.Name(fmt.Append(nil, field)), 5, float64(d*field))
		}
	}
	b.ListFields()
	return b.Split(1)[0].Data
}

func TestADamagedListMisleadsNoReader(t *testing.T) {
	data := listedExample()
	if skipped := checkSkipping(t, data); skipped < 3*(orderedColumns-1) {
		t.Errorf("only %d columns were skipped", skipped)
	}
	for i, was := range data {
		checkSkipping(t, data[:i+1])
		for b := range 256 {
			data[i] = byte(b)
			checkSkipping(t, data)
		}
		data[i] = was
	}
}

func TestManyColumnsComeInTheOrderOfTheirNames(t *testing.T) {
	var (
		b     Builder
		r     Reader
		names []string
	)
	for _, field := range rand.New(rand.NewPCG(1, 0)).Perm(200) {
		b.AddColumn("k\xffa\xff", fmt.Sprint(field), []int64{1}, []float64{1}, 1)
	}
	for r.Reset(b.Split(1)[0].Data); r.Next(); {
		names = append(names, string(r.Name))
	}
	if len(names) != 200 || !slices.IsSorted(names) {
		t.Errorf("the columns are %v", names)
	}
}
