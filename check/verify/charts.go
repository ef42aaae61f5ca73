package verify

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/check/history"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/reference"
)

// checkCharts holds each answer to the reference, run on all the raw points of its snapshot.
func (b *board) checkCharts() {
	for _, op := range b.reads {
		whole := b.wholes[op.Snapshot]
		if whole == nil || whole == op {
			continue
		}
		want := expected(op.Question, whole.Lines)
		if op.Kind == history.Export {
			b.Checked["exports compared"]++
		} else if op.Kind == history.Lookup {
			b.Checked["look-ups compared"]++
		} else if op.Kind == history.Aggregate {
			b.Checked["aggregates compared"]++
		} else if op.Neighbours {
			b.Checked["neighbours compared"]++
		} else if !op.Whole() {
			b.Checked["charts compared, "+op.Way()]++
		}
		for _, line := range op.Lines {
			b.Checked["gaps compared"] += len(line.Gaps)
		}
		if op.Patched > 0 {
			b.Checked["patched lines compared, "+op.Way()] += op.Patched
		}
		if !slices.EqualFunc(op.Lines, want, sameLine) {
			b.fail(Inexact, "%s, %+v, does not follow from the points in %s: %s", describe(op), op.Question, describe(whole), difference(op.Lines, want))
		}
	}
}

// difference describes the first line in which an answer departs from the expected one.
func difference(got, want []history.Line) string {
	i := 0
	for i < min(len(got), len(want)) && sameLine(got[i], want[i]) {
		i++
	}
	at := func(lines []history.Line) string {
		if i == len(lines) {
			return "no line"
		}
		return fmt.Sprintf("series %d with %d of %d points", lines[i].S, len(lines[i].T), lines[i].Raw)
	}
	return fmt.Sprintf("it has %s, for %s", at(got), at(want))
}

func expected(q history.Question, raw []history.Line) []history.Line {
	var lines []history.Line
	for s := range history.Series(history.Devices * history.ManyFields) {
		line := history.Line{S: s}
		if i := slices.IndexFunc(raw, func(l history.Line) bool { return l.S == s }); i >= 0 {
			line.T, line.V = reference.Clip(raw[i].T, raw[i].V, q.Start, q.End)
			line.Raw = int64(len(line.T))
			if q.Neighbours {
				line.Before, line.After = reference.Neighbours(raw[i].T, raw[i].V, q.Start, q.End)
			}
		}
		comesEmpty := q.Objects != 0 && q.Kind != history.Export // an export is only points
		if !q.Asks(s) || line.Raw == 0 && line.Before == nil && !comesEmpty {
			continue
		}
		if q.Kind == history.Lookup {
			line = history.Line{S: s}
		}
		if q.Gaps > 0 {
			for _, g := range reference.Gaps(line.T, line.V, q.Start, q.End, int64(q.Gaps)) {
				line.Gaps = append(line.Gaps, history.Gap{T: [2]int64{g.BeforeT, g.AfterT}, V: [2]float64{g.BeforeV, g.AfterV}})
			}
		}
		if q.Kind == history.Chart {
			line.T, line.V = reference.OnGrid(chart.Method(q.Method), line.T, line.V, q.Drawn(), q.Points)
		}
		if q.Kind == history.Aggregate {
			table := new(chart.Table)
			for _, w := range reference.Aggregate(line.T, line.V, q.Start, q.End, q.Every) {
				table.Append(q.Functions, &w)
			}
			line = history.Line{S: s, Windows: table}
		}
		lines = append(lines, line)
	}
	return lines
}

func sameLine(a, b history.Line) bool {
	sameBits := func(x, y float64) bool { return math.Float64bits(x) == math.Float64bits(y) }
	return a.S == b.S && a.Raw == b.Raw && slices.Equal(a.T, b.T) && slices.EqualFunc(a.V, b.V, sameBits) &&
		slices.EqualFunc(a.Gaps, b.Gaps, func(x, y history.Gap) bool { return x.T == y.T && slices.EqualFunc(x.V[:], y.V[:], sameBits) }) &&
		fmt.Sprint(a.Before, a.After, a.Windows) == fmt.Sprint(b.Before, b.After, b.Windows) // the text of a number has all its bits
}

// checkTokens requires that a token lasts 30 s, and that one question at one snapshot has one body.
func checkTokens(r *Report, ops []*history.Op) {
	const life = int64(30 * time.Second)
	type asked struct {
		history.Question
		snapshot string
	}
	first, issued := map[asked]*history.Op{}, map[string]int64{}
	for _, op := range ops {
		if op.Status == 410 && op.Return < issued[op.At]+life {
			r.fail(Token, "%s finds expired the token of a read at %s", describe(op), clock(issued[op.At]))
		}
		if op.Status != 200 || op.Malformed != "" {
			continue
		}
		if op.At == "" {
			issued[op.Snapshot] = op.Call
		} else if op.Snapshot != op.At {
			r.fail(Token, "%s answers at another snapshot than it was asked for", describe(op))
		}
		key := asked{op.Question, op.Snapshot}
		if earlier := first[key]; earlier == nil {
			first[key] = op
		} else if op.Kind != history.Export {
			r.Checked["bodies compared at one token"]++
			if op.Call-earlier.Call > life/2 {
				r.Checked["bodies compared after 15 s or more"]++
			}
			if op.Digest != earlier.Digest {
				r.fail(Token, "%s and %s differ", describe(earlier), describe(op))
			}
		}
	}
}
