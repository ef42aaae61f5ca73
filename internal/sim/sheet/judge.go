package sheet

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/anishathalye/porcupine"
	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/reference"
)

// Op is one try of a request, and its answer. One of Write, Delete, Replace and Read is set.
type Op struct {
	Call, Return int64
	Answered     bool // if not, a change may take effect at any later time, or never

	Write              *Write   `json:",omitempty"`
	Replays, Conflicts int      `json:",omitempty"` // in points
	Delete             *Delete  `json:",omitempty"`
	Deleted            [2]int   `json:",omitzero"` // series and points
	Replace            *Replace `json:",omitempty"`
	// Read is the raw points of a snapshot that was taken between Call and Return, though perhaps read much later.
	Read *[Devices]Tags `json:",omitempty"`
}

// Full reports whether a sheet that has had so many requests should get no more. The search for an order grows
// with their number, and far faster with the number that were not answered.
func Full(requests, unanswered int) bool { return requests >= 60 || unanswered >= 5 }

// Judge returns an error unless, for each device, one order of the requests explains all their answers. In it each
// try of a write takes effect at most once, and each delete at most once however often it was sent.
func (s *Sheet) Judge(ops []Op) error {
	ops, err := joinDeletes(ops)
	if err != nil {
		return fmt.Errorf("sheet %s: %w", s.Name, err)
	}
	for device := range Devices {
		var history []porcupine.Operation
		for i := range ops {
			op := &ops[i]
			if op.Write != nil && op.Write.Device != device || op.Delete != nil && op.Delete.Cells(device) == 0 || op.Replace != nil && op.Replace.Device != device {
				continue
			}
			entry := porcupine.Operation{Input: op, Call: op.Call, Return: op.Return}
			if !op.Answered {
				entry.Return = math.MaxInt64
			}
			history = append(history, entry)
		}
		model := porcupine.Model{
			Init: func() any { return Tags{} },
			Hash: func(state any) uint64 { tags := state.(Tags); return xxhash.Sum64(tags[:]) },
			Step: func(state, op, _ any) (bool, any) { return s.step(device, state.(Tags), op.(*Op)) },
		}
		if !porcupine.CheckOperations(model, history) {
			return fmt.Errorf("no order explains device %d of sheet %+v:%s", device, *s, describe(device, history))
		}
	}
	return nil
}

// joinDeletes makes one operation of all tries of a delete. It is over once any has been answered.
func joinDeletes(ops []Op) (joined []Op, _ error) {
	for _, op := range ops {
		at := slices.IndexFunc(joined, func(first Op) bool { return op.Delete != nil && first.Delete != nil && *first.Delete == *op.Delete })
		if at < 0 {
			joined = append(joined, op)
			continue
		}
		first := &joined[at]
		if op.Answered && first.Answered && op.Deleted != first.Deleted {
			return nil, fmt.Errorf("the delete %+v was answered with %v and with %v", *op.Delete, first.Deleted, op.Deleted)
		}
		call := min(first.Call, op.Call)
		if op.Answered && (!first.Answered || op.Return < first.Return) {
			*first = op
		}
		first.Call = call
	}
	return joined, nil
}

// step returns whether a device that holds these tags would give the operation's answer, and what it holds then.
func (s *Sheet) step(device int, tags Tags, op *Op) (bool, Tags) {
	switch {
	case op.Write != nil:
		replays, conflicts := 0, 0
		for cell, old := range tags {
			switch {
			case !op.Write.Cells.Has(cell):
			case old == 0:
				tags[cell] = op.Write.Tag
			case old == op.Write.Tag:
				replays += s.cellPoints()
			default:
				conflicts += s.cellPoints()
			}
		}
		return !op.Answered || replays == op.Replays && conflicts == op.Conflicts, tags
	case op.Replace != nil:
		after, allowed := op.Replace.apply(tags)
		return allowed || !op.Answered, after
	case op.Delete != nil:
		var (
			lost   [Fields]int
			points int
		)
		for cell, old := range tags {
			if op.Delete.Cells(device).Has(cell) && old != 0 {
				tags[cell], lost[cell/Blocks], points = 0, 1+s.Twins, points+s.cellPoints()
			}
		}
		if op.Answered && op.Delete.Device == All { // the other devices have a share in the counts
			return points <= op.Deleted[1], tags
		}
		return !op.Answered || op.Deleted == [2]int{lost[0] + lost[1], points}, tags
	}
	return op.Read[device] == tags, tags
}

func describe(device int, history []porcupine.Operation) string {
	var out strings.Builder
	for _, entry := range history {
		op := entry.Input.(*Op)
		fmt.Fprintf(&out, "\n    %d to %d, answered %t: ", op.Call, op.Return, op.Answered)
		switch {
		case op.Write != nil:
			fmt.Fprintf(&out, "write %v: %d replays, %d conflicts", op.Write.Tags(), op.Replays, op.Conflicts)
		case op.Delete != nil:
			fmt.Fprintf(&out, "delete %+v: %v", *op.Delete, op.Deleted)
		case op.Replace != nil:
			fmt.Fprintf(&out, "replace %016b by %v, if within %v", op.Replace.erased(), op.Replace.Tags(), op.Replace.Seen)
		default:
			fmt.Fprintf(&out, "read %v", op.Read[device])
		}
	}
	return out.String()
}

// CheckAnswers compares a chart, and the series that a look-up listed for its range, with their snapshot's tags.
func (s *Sheet) CheckAnswers(tags *[Devices]Tags, req *chart.Request, lines []chart.Line, listed []series.Series) error {
	var want []series.Series
	for field := range Fields {
		for device := range Devices {
			for twin, name := range s.Series(device, field) {
				t, v := s.Column(tags[device], field, twin)
				raw, _ := reference.Clip(t, v, req.Start, req.End)
				if len(raw) == 0 {
					continue
				}
				want = append(want, name)
				t, v = reference.Chart(req.Method, t, v, req.Start, req.End, req.Points)
				if line := find(lines, name); line == nil || line.RawPoints != int64(len(raw)) || !same(line, t, v) {
					return fmt.Errorf("the chart %+v of %v, which holds %v, is %+v, but the reference gives %v and %v", *req, name, tags[device], line, t, v)
				}
			}
		}
	}
	slices.SortFunc(want, series.Compare)
	if len(lines) != len(want) || !slices.Equal(listed, want) {
		return fmt.Errorf("%v have points in [%d, %d), but a chart has %d series and a look-up lists %v", want, req.Start, req.End, len(lines), listed)
	}
	return nil
}

func find(lines []chart.Line, name series.Series) *chart.Line {
	if at := slices.IndexFunc(lines, func(l chart.Line) bool { return l.Series == name }); at >= 0 {
		return &lines[at]
	}
	return nil
}

func same(line *chart.Line, t []int64, v []float64) bool {
	return slices.Equal(line.T, t) && slices.Equal(line.V, v)
}
