package compact

import (
	"encoding/hex"
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
)

var exampleBasis = chart.Basis{Snapshot: "s", Start: 60e9, End: 120e9, Method: chart.LTTBTime, Points: 4, GapNanos: 5e9}

func exampleAnswer() []byte {
	lines := []chart.Line{
		{
			Series: series.Series{Name: "a", Device: series.NewDevice(map[string]string{"k": "v"})}, Key: 7, RawPoints: 9,
			T: []int64{61e9, 70e9, 72e9}, V: []float64{1.5, -2, 1.25}, Gaps: []chart.Gap{{BeforeT: 61e9, AfterT: 70e9, BeforeV: 1.5, AfterV: -2}},
		},
		{RawPoints: 60, T: []int64{60e9}, V: []float64{3}, Patch: &chart.Patch{Of: 1, Until: 100e9, T: []int64{119e9}, V: []float64{math.Pi}}},
		{RawPoints: 7, T: []int64{60e9, 62e9, 64e9, 68e9, 70e9, 72e9}, V: []float64{1, 3, 2, 0, 3, 1}, Patch: &chart.Patch{Of: 2, Until: 72e9}},
	}
	var e Encoder
	data := e.AppendHeader(nil, &exampleBasis, len(lines))
	for i := range lines {
		data = e.AppendLine(data, &lines[i])
	}
	return data
}

func exampleHeld() ([]byte, *chart.Held) {
	held := &chart.Held{Basis: exampleBasis, Lines: []chart.HeldLine{
		{Key: 7, Marks: []int64{61e9, 70e9, 73e9}}, {Key: 300, RawPoints: true, Marks: []int64{60e9 + 1}}, {Marks: []int64{}},
		{Key: 1, Marks: []int64{61e9, 69e9, 73e9}},
	}}
	var e HeldEncoder
	data := e.AppendHeader(nil, &held.Basis, len(held.Lines))
	for i := range held.Lines {
		data = e.AppendLine(data, &held.Lines[i])
	}
	return data, held
}

// Other people's programs read and write these bytes.
func TestTheFormatStaysAsItIs(t *testing.T) {
	held, _ := exampleHeld()
	for got, want := range map[string]string{
		hex.EncodeToString(exampleAnswer()): "534843010173096c7474622d74696d65e303c307202b03" +
			"0007016101016b017609030b4b1322b009ec15a814020b4b21789402" + "103c01032018c302019b0100c0d18591aafbc3a4800400" +
			"08070603811313042008020408cb01630000",
		hex.EncodeToString(held): "534843010173096c7474622d74696d65e303c307202b04" + "07060b1b0602" + "ac02030803" + "0000" + "01060b230002",
	} {
		if got != want {
			t.Errorf("got  %s\nwant %s", got, want)
		}
	}
}

func TestParse(t *testing.T) {
	data := exampleAnswer()
	a, err := Parse(data, 3)
	if err != nil || a.Basis != exampleBasis || len(a.Lines) != 3 {
		t.Fatalf("got %+v, %v", a, err)
	}
	whole, patch := a.Lines[0], a.Lines[1]
	if whole.Of != -1 || whole.Key != 7 || whole.Name != "a" || whole.Labels["k"] != "v" || whole.RawPoints != 9 || whole.Gaps.Len() != 2 {
		t.Errorf("got %+v", whole)
	}
	if times, _ := patch.Tail.AppendTo(nil, nil, patch.Until); patch.Of != 1 || patch.Until != 100e9 || !slices.Equal(times, []int64{119e9}) {
		t.Errorf("got %+v", patch)
	}
	if _, err := Parse(data, 2); err == nil {
		t.Error("a patch of a line that is not held was accepted")
	}
	for n := range data {
		if _, err := Parse(data[:n], 3); err == nil {
			t.Errorf("the first %d bytes were accepted", n)
		}
	}
}

func TestParseHeld(t *testing.T) {
	data, want := exampleHeld()
	if got, err := ParseHeld(data, 4); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
	if _, err := ParseHeld(data, 3); err == nil {
		t.Error("too many lines were accepted")
	}
}

func FuzzParse(f *testing.F) {
	f.Add(exampleAnswer())
	f.Fuzz(func(t *testing.T, data []byte) {
		a, err := Parse(data, 3)
		if err != nil {
			return
		}
		for _, l := range a.Lines {
			for _, p := range []Points{l.Points, l.Tail, l.Gaps} {
				if times, _ := p.AppendTo(nil, nil, 0); len(times) != p.Len() || l.Of >= 3 {
					t.Fatalf("%+v has %d points", l, len(times))
				}
			}
		}
	})
}

func FuzzParseHeld(f *testing.F) {
	data, _ := exampleHeld()
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		held, err := ParseHeld(data, 100)
		if err != nil {
			return
		}
		for _, l := range held.Lines {
			for i, mark := range l.Marks {
				if mark < held.Start || mark >= held.End || i > 0 && mark <= l.Marks[i-1] {
					t.Fatalf("the marks %v of [%d, %d) were accepted", l.Marks, held.Start, held.End)
				}
			}
		}
	})
}

func TestABasisOnTheGridKeepsItsStep(t *testing.T) {
	for _, step := range []uint64{1, 60e9, 1<<63 + 5} {
		basis := exampleBasis
		basis.Step = step
		answer, err := Parse(new(Encoder).AppendHeader(nil, &basis, 0), 0)
		if err != nil || answer.Basis != basis {
			t.Errorf("an answer: got %+v and %v, want %+v", answer, err, basis)
		}
		held, err := ParseHeld(new(HeldEncoder).AppendHeader(nil, &basis, 0), 0)
		if err != nil || held.Basis != basis {
			t.Errorf("held: got %+v and %v, want %+v", held, err, basis)
		}
	}
}
