package wire

import (
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/fold"
)

//go:generate go tool msgp -file fold.go -o fold_gen.go -io=false -tests=false -unexported
//msgp:vartuple FoldRequest FoldSpec foldTerm foldOperand FoldAsk FoldHold Quote FoldPrice QuotedGroup FoldSize Folded Sheet StretchEnds Batch Patch PatchPart
//msgp:replace cluster.GroupID with:uint32

// FoldMethod takes a FoldRequest. A fold has three rounds. The home replicas each give a Quote.
// They then fold their heads and levels, and answer with a Folded, which has the rest as batches. The holders fold those.
const FoldMethod = "query.Fold"

// FoldRequest has either Homes or Batches, and a result for each.
type FoldRequest struct {
	Ticket     Ticket
	Spec       FoldSpec
	Start, End int64
	Quote      bool
	Allowance  int64 // the most bytes of all the request's sheets
	Selectors  []string
	Homes      []FoldAsk
	Batches    []Batch
	// Timeout and KeepSealed are as in a ResolveRequest.
	Timeout    time.Duration
	KeepSealed bool
	Kinds      uint8 // a series.Kinds
	Lean       bool  // always set, for release 0.6.1
}

// FoldSpec is a fold.Spec.
type FoldSpec struct {
	Every, Offset   int64
	Edges           []int64
	Reducers, Where []foldTerm
	Operands        []foldOperand
	By, Fields      []string
	Apart, Previous bool
	BinsOf          string
	BinWidth        float64
	Untimed         bool
	ExactIncrease   bool // both are always set, for release 0.6.1
	DecimalEdges    bool
	ByLabels        bool // always set; a gateway of release 0.6.1 tells devices apart by their points
	CutsLines       bool
	Holds           []FoldHold // only a home replica needs them
	CutsRises       bool       // it needs cluster.Version8
}

// FoldHold is one of a fold.Spec's Holds.
type FoldHold struct {
	Name string
	Hold int64
}

type foldTerm struct {
	Op     string
	Number float64
}

type foldOperand struct{ Field, Selector string }

// FoldAsk is the question to one home group.
type FoldAsk struct {
	Group         cluster.GroupID
	Index, Layout uint64
	Exact         []series.Series
	Lone          []uint64 // the sorted hashes of its groups that have one series in the whole cluster
	UnusedFlag    bool     // both keep places that release 0.6.1 reads
	Unused        []msgp.Raw
	Generation    uint64 // of the snapshot
}

// Quote is what folding a home group's series will take.
type Quote struct {
	Layout                           uint64
	Groups                           []QuotedGroup
	Work, Away                       int64             // at home, and in batches
	Bytes                            int64             // of names and batches, on their ways
	Text                             bool              // some of the series are
	Apart                            FoldPrice         // in place of Groups, if each series is one
	Folded                           []byte            `msg:",zerocopy"` // the next round's result, if that cost next to nothing more
	Offloaded                        []cluster.FileRef // one of the batches' files that are, if any
	FromLevels, FromBoth, FromSlices int64             // the series whose summaries are enough, by what has those
}

// FoldPrice is a fold.Price.
type FoldPrice struct {
	Groups, Sheets, Windows, Points int64
	Kept, Bytes, ItemBytes          int64
}

// QuotedGroup is a home group's part of a fold's group.
type QuotedGroup struct {
	Hash   uint64
	Series int64
	Size   FoldSize
}

// FoldSize is a fold.Size.
type FoldSize struct {
	First, Last         int64
	Points              int64
	Stretches           int64
	Inner               int64
	Sheets, Cells, Kept int64
	Rounded             int64
}

// Folded is the result of a FoldAsk or of a Batch. All of a home group's refer to the Groups of its first.
type Folded struct {
	Sheets  []Sheet
	Ends    []StretchEnds
	Groups  []series.Series // see SameDevice
	Batches []Batch
	Unused  []msgp.Raw // keeps a place that release 0.6.1 reads
}

// SameDevice stands for that of the series before. No device is spelt so.
const SameDevice = "="

// MaxAggregateSeries is the most that a fold may have in one home group.
const MaxAggregateSeries = chart.BudgetBytes / 128

// Sheet is one of package fold.
type Sheet struct {
	Group uint32
	Data  []byte `msg:",zerocopy"`
}

// StretchEnds is a fold.Ends.
type StretchEnds struct {
	Group, ID     uint32
	FirstT, LastT int64
	FirstV, LastV float64
	Unused        []byte // keeps a place that release 0.6.1 reads
}

// Batch is stretches of series whose files have the same holders, and that differ in little else.
type Batch struct {
	Files       []cluster.FileRef
	First, Last int64 // what to take of them
	From, To    int64 // the times that they have, at most
	Own         int   // the operand that is the series itself, or -1
	Tests       uint32
	Lone        bool
	Work        int64
	Patches     []byte `msg:",zerocopy"` // one after another, with each group's together
	Hold        int64  // that limits their lines
}

// Patch is a stretch of one series. Without Parts, it is the series' run in one File.
type Patch struct {
	Group, ID, File uint32
	Parts           []PatchPart // the series, and then the other fields that the condition needs, and its enders
	Unused          []msgp.Raw  // keeps a place that release 0.6.1 reads
}

// PatchPart is the points of one series in a Patch.
type PatchPart struct {
	Operand int // or Ender
	ID      uint32
	First   int64    // retention has cut what is earlier
	Runs    []uint32 // as indexes in Batch.Files
	Holes   manifest.Holes
	T       []int64 // unsealed points
	V       []float64
}

// Ender marks a PatchPart whose points cut the series' lines. It needs cluster.Version7.
const Ender = -2

// GroupHash stands for a group's name in a Quote. Groups that share one are only priced as if they were one.
func GroupHash(group series.Series) uint64 {
	return xxhash.Sum64String(group.Name)*31 + xxhash.Sum64String(group.Device)
}

// FoldSpecOf is the form in which a fold.Spec travels.
func FoldSpecOf(s *fold.Spec) FoldSpec {
	out := FoldSpec{Every: s.Every, Offset: s.Offset, Edges: s.Edges, By: s.By, Fields: s.Fields, Apart: s.Apart, Where: termsOf(s.Where)}
	out.Previous, out.BinsOf, out.BinWidth, out.Untimed = s.Previous, s.Bins.Of, s.Bins.Width, s.Untimed
	out.ExactIncrease, out.DecimalEdges = true, true
	out.ByLabels, out.CutsLines, out.CutsRises = true, !s.Uncut, !s.UncutRises
	for _, name := range slices.Sorted(maps.Keys(s.Holds)) {
		out.Holds = append(out.Holds, FoldHold{name, s.Holds[name]})
	}
	for _, r := range s.Reducers {
		if r.Op == fold.Integral && s.Uncut { // release 0.6.1 cuts only a mean's lines at every edge, and the sheets are alike
			r = fold.ReducersOf(chart.SetOf(chart.TimeWeightedMean))[0]
		}
		out.Reducers = append(out.Reducers, foldTerm{string(r.Op), r.Arg})
	}
	for _, o := range s.Operands {
		out.Operands = append(out.Operands, foldOperand{o.Field, o.Selector})
	}
	return out
}

// Plan undoes FoldSpecOf.
func (s *FoldSpec) Plan() (*fold.Plan, error) {
	out := &fold.Spec{Windows: chart.Windows{Every: s.Every, Offset: s.Offset, Edges: s.Edges}, By: s.By, Fields: s.Fields, Apart: s.Apart, Untimed: s.Untimed}
	out.Where, out.Previous, out.Bins = formulaOf(s.Where), s.Previous, chart.Bins{Of: s.BinsOf, Width: s.BinWidth}
	out.Uncut, out.UncutRises, out.Holds = !s.CutsLines, !s.CutsRises, map[string]int64{}
	for _, h := range s.Holds {
		out.Holds[h.Name] = h.Hold
	}
	for _, r := range s.Reducers {
		out.Reducers = append(out.Reducers, fold.Reducer{Op: fold.Op(r.Op), Arg: r.Number})
	}
	for _, o := range s.Operands {
		out.Operands = append(out.Operands, fold.Operand{Field: o.Field, Selector: o.Selector})
	}
	return fold.NewPlan(out)
}

// TooManyValues refuses a fold whose sheets have turned out to pass their allowance.
func TooManyValues(allowance int64) error {
	return OverBudget(chart.BudgetBytes+allowance, "the values found need over %d MiB; a shorter range, fewer series or a narrower condition would fit", allowance>>20)
}

// TooLargeToPrice refuses a fold whose quotes have passed the budget before all of them were made.
func TooLargeToPrice() error {
	return OverBudget(2*chart.BudgetBytes, "the list of the groups and of their files alone needs over %d MiB; fewer groups, fewer series or a shorter range would fit", chart.BudgetBytes>>20)
}
