package sheet

import (
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
)

func TestJudge(t *testing.T) {
	s := &Sheet{Name: "a", Step: 1, Width: 10}
	write := func(tag uint8) Op { return Op{Answered: true, Write: &Write{Cells: 1, Tag: tag}} }
	read := func(tag uint8) Op { return Op{Answered: true, Read: &[Devices]Tags{{tag}}} }
	unanswered := func(op Op) Op { op.Answered = false; return op }
	del := Op{Answered: true, Delete: &Delete{ID: "x", To: 1}, Deleted: [2]int{1, 10}}
	miscounted, refused := del, write(2)
	miscounted.Deleted[1], refused.Conflicts = 9, 10
	for name, c := range map[string]struct {
		ops  []Op
		kept bool
	}{
		"a correction":                      {[]Op{write(1), del, read(0), write(2), del, read(2)}, true},
		"a client repeats its write":        {[]Op{write(1), del, write(1), read(1)}, true},
		"a lost write lands late":           {[]Op{write(2), unanswered(write(1)), del, read(0), read(1)}, true},
		"a lost delete lands late":          {[]Op{write(1), unanswered(del), read(1), read(0)}, true},
		"a repeat erases the correction":    {[]Op{write(1), del, write(2), del, read(0)}, false},
		"a point comes back":                {[]Op{write(1), del, read(0), read(1)}, false},
		"a lost write lands twice":          {[]Op{unanswered(write(1)), read(1), del, read(1)}, false},
		"a read misses the delete":          {[]Op{write(1), del, read(1)}, false},
		"a deleted point still conflicts":   {[]Op{write(1), del, refused}, false},
		"a wrong count":                     {[]Op{write(1), miscounted}, false},
		"a repeat gives a different answer": {[]Op{write(1), del, miscounted}, false},
	} {
		for i := range c.ops {
			c.ops[i].Call, c.ops[i].Return = int64(2*i), int64(2*i+1)
		}
		if err := s.Judge(c.ops); (err == nil) != c.kept {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestDecodeWantsWholeCells(t *testing.T) {
	s := &Sheet{Name: "a", Base: -50, Step: 3, Width: 10}
	want := Tags{Blocks + 1: 7, Blocks + 5: 9}
	line := chart.Line{Series: s.Series(2, 1)[0]}
	line.T, line.V = s.Column(want, 1, 0)
	if got, err := s.Decode([]chart.Line{line}); err != nil || got[2] != want {
		t.Errorf("got %v, %v", got, err)
	}
	line.T, line.V = line.T[:19], line.V[:19]
	if _, err := s.Decode([]chart.Line{line}); err == nil {
		t.Error("a cell that lacks a point was taken")
	}
}
