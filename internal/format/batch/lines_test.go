package batch

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/model/series"
)

// A device's points make the same Part as one line, and with each in a row of its own.
func TestLinesAreSplitAsColumnsAre(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	for range 300 {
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
		got, want := lines.Split(3), columns.Split(3)
		for i := range want {
			if !bytes.Equal(got[i].Data, want[i].Data) || got[i].Points != want[i].Points || !slices.Equal(lines.Indexes(got[i]), columns.Indexes(want[i])) {
				t.Fatalf("got %+v, want %+v", got[i], want[i])
			}
		}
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
