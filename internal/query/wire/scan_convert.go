package wire

import (
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/formula"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/sampling/derive"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// What the parts of a scan are charged, for the memory that they hold or the bytes that they move.
const (
	scanSeriesBytes, scanSourceBytes = 256, 320
	// StateBytes is for one span of an answer of states: in a reply, decoded, and in the answer.
	StateBytes = 64
	// MostShared is how many unsealed points of each series of ScanAsk.Shared may travel.
	MostShared = 512 << 10
)

// ScanBill charges a series that a scan reads.
func ScanBill(p *SeriesPlan) Bill {
	raw, slices := p.Size()
	for i := range p.Segments {
		slices += max(0, int(p.Segments[i].Runs)-1)
	}
	bytes := scanSeriesBytes + 2*(len(p.Series.Name)+len(p.Series.Device)) + scanSourceBytes*slices + 4*len(p.Loose) + p.holesBytes()
	return Bill{Series: 1, RawPoints: raw, Bytes: int64(bytes)}
}

// ScanProgramOf is the form in which a derive.Program travels.
func ScanProgramOf(p *derive.Program) ScanProgram {
	out := ScanProgram{Expr: termsOf(p.Expr), Where: termsOf(p.Where), Beside: termsOf(p.Beside), Holds: p.Holds, Hold: p.Hold}
	out.Pointwise, out.CutsRises = p.Pointwise, p.CutsRises
	for _, in := range p.Inputs {
		out.Inputs = append(out.Inputs, scanInput(in))
	}
	return out
}

// Derive undoes ScanProgramOf.
func (p *ScanProgram) Derive() *derive.Program {
	out := &derive.Program{Expr: formulaOf(p.Expr), Where: formulaOf(p.Where), Beside: formulaOf(p.Beside), Holds: p.Holds, Hold: p.Hold}
	out.Pointwise, out.CutsRises = p.Pointwise, p.CutsRises
	for _, in := range p.Inputs {
		out.Inputs = append(out.Inputs, derive.Input(in))
	}
	return out
}

func termsOf(f formula.Formula) (terms []foldTerm) {
	for _, step := range f {
		terms = append(terms, foldTerm(step))
	}
	return terms
}

func formulaOf(terms []foldTerm) (f formula.Formula) {
	for _, term := range terms {
		f = append(f, formula.Step(term))
	}
	return f
}

// ScanCarryOf is the form in which a derive.Carry travels.
func ScanCarryOf(c derive.Carry) ScanCarry { return ScanCarry{c.T, c.V, c.Has} }

// Derive undoes ScanCarryOf.
func (c ScanCarry) Derive() derive.Carry {
	return derive.Carry{Point: chart.Point{T: c.T, V: c.V}, Has: c.Has}
}

// SetTrace fills in the trace.
func (s *Scanned) SetTrace(t derive.Trace) {
	s.Breaks, s.At, s.Tail = t.Breaks, t.At, ScanCarryOf(t.Tail)
}

// Trace undoes SetTrace.
func (s *Scanned) Trace() derive.Trace {
	return derive.Trace{Breaks: s.Breaks, At: s.At, Tail: s.Tail.Derive()}
}

// StretchEndsOf is the form in which a fold.Ends travels.
func StretchEndsOf(group, id uint32, e fold.Ends) StretchEnds {
	return StretchEnds{Group: group, ID: id, FirstT: e.First.T, LastT: e.Last.T, FirstV: e.First.V, LastV: e.Last.V}
}

// Fold undoes StretchEndsOf.
func (e *StretchEnds) Fold() fold.Ends {
	return fold.Ends{First: chart.Point{T: e.FirstT, V: e.FirstV}, Last: chart.Point{T: e.LastT, V: e.LastV}}
}

// TooManyStates refuses a request whose states have turned out to pass their allowance.
func TooManyStates(allowance int64) error {
	return OverBudget(chart.BudgetBytes+allowance, "the series have over %d states in all; a min_length, a shorter range or fewer series would fit", allowance/StateBytes)
}

// TextTests returns the program's Tests, by input.
func (p *ScanProgram) TextTests(shared selector.Searches) map[int]*derive.TextTest {
	byInput := map[int]*derive.TextTest{}
	for _, one := range p.Tests {
		test := &derive.TextTest{Codes: one.Codes}
		if byInput[one.Input] = test; one.Pattern != nil {
			test.Pattern = shared.Of(*one.Pattern)
		}
	}
	return byInput
}

// SetSpared takes the points of a derive.Spared.
func (f *ScanFeed) SetSpared(points []derive.Carry) {
	for i, p := range points {
		if i == 0 {
			f.Spared = ScanCarryOf(p)
		} else {
			f.LaterSpared = append(f.LaterSpared, ScanCarryOf(p))
		}
	}
}
