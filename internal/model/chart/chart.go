// Package chart holds the questions that a gateway answers, and the answers.
package chart

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

// Method is a way to choose the points of a chart.
type Method string

// The sampling methods.
const (
	LTTB     Method = "lttb"
	LTTBTime Method = "lttb-time"
	M4       Method = "m4"
)

// MinPoints returns the fewest points that the method can be asked for, or zero if there is no such method.
func (m Method) MinPoints() int {
	switch m {
	case LTTB:
		return 3
	case LTTBTime:
		return 4
	case M4:
		return 1
	}
	return 0
}

// Limits and defaults of a request.
const (
	DefaultPoints  = 1500
	DefaultTimeout = 5 * time.Second
	MaxTimeout     = 30 * time.Second
	SnapshotLife   = 30 * time.Second // how long after its answer a token is sure to work
	BudgetBytes    = 64 << 20
)

// Scope says which points a request is about.
type Scope struct {
	Selectors  []string        // bring the matches that have points in the range
	Exact      []series.Series // always come, empty if need be
	Derived    []Derived       // bring those of their series that have points in the range
	Start, End int64           // half-open, in Unix nanoseconds
	Snapshot   string          // a token, or "" for a fresh snapshot
	Timeout    time.Duration
	Reduce     Reduction    // of the selectors' matches, in a listing only
	Spared     bool         // a listing counts the values that retention has spared as points
	Namesakes  bool         // selectors also bring the episodes that have a field's name, as the request is for all, or keeps measurements apart
	Unspelled  []string     // those selectors that hide such episodes although they name their measurement, since only a page added that
	Client     string       // groups requests for fair queueing
	After      *Place       // of an export: the last point of one that broke off
	Types      bool         // an export ends each name with its series.Type.Mark
	Kinds      series.Kinds // of the stored series
	Text       TextSink     // of an export that may have some
}

// Place is one point's in an export.
type Place struct {
	Series series.Series
	T      int64
}

// EverySeries is the selector of a scope that names no series.
const EverySeries = `{__name__!=""}`

// Empty reports whether the scope names no series.
func (s *Scope) Empty() bool { return len(s.Selectors)+len(s.Exact)+len(s.Derived) == 0 }

// IsEverything reports whether the scope has just the selector of one that names no series.
func (s *Scope) IsEverything() bool { return slices.Equal(s.Selectors, []string{EverySeries}) }

// Whole returns all of the scope, as an error lists it when nothing narrower is known to be unreachable.
func (s *Scope) Whole() []cluster.Gap {
	names := slices.Clone(s.Selectors)
	for _, exact := range s.Exact {
		names = append(names, exact.String())
	}
	for i := range s.Derived {
		names = append(names, s.Derived[i].Devices)
	}
	if len(names) == 0 {
		names = []string{EverySeries}
	}
	gaps := make([]cluster.Gap, len(names))
	for i, name := range names {
		gaps[i] = cluster.Gap{Series: name, Start: s.Start, End: s.End}
	}
	return gaps
}

// Request asks for a chart of each series in a Scope.
type Request struct {
	Scope
	Method Method
	Points int
	// Grid widens the range as GridOf says, and draws the chart on that step.
	Grid bool
	// GapNanos, if positive, asks for the gaps between neighbouring raw points that are longer than this.
	GapNanos int64
	// Packed lets the answer's lines be Packed. Held, if not nil, lets them be patches.
	Packed bool
	Held   *Held
	// Neighbours asks for each line's Before and After. A selector then also brings series that have only a Before.
	Neighbours bool
}

// Drawn returns the range and the step that a valid request's answer has.
func (r *Request) Drawn() Grid {
	if r.Grid && r.Method != LTTB {
		if g, ok := GridOf(r.Method, r.Start, r.End, r.Points); ok {
			return g
		}
	}
	return Grid{Start: r.Start, End: r.End}
}

// Reach returns the scope with the range that is drawn, all of which the chart reads.
func (r *Request) Reach() *Scope {
	scope, drawn := r.Scope, r.Drawn()
	scope.Start, scope.End = drawn.Start, drawn.End
	return &scope
}

// Gap is two neighbouring raw points that lie far apart.
type Gap struct {
	BeforeT, AfterT int64
	BeforeV, AfterV float64
}

// Line is the chart of one series.
type Line struct {
	Series    series.Series
	RawPoints int64
	T         []int64
	V         []float64
	Gaps      []Gap
	// The nearest raw point on each side of the range, if it was asked for and there is one.
	Before, After *Point

	Key    uint64 // names the series in Held, for as long as the cluster has it; zero if the line is empty
	Packed []byte // if not nil, the points in the compact encoding, in place of T and V
	Patch  *Patch
	Text   []string // in place of V, in a row of text from a stream
}

// Len returns how many points the line carries.
func (l *Line) Len() int {
	packed, _ := binary.Uvarint(l.Packed)
	if l.Patch != nil {
		return len(l.T) + len(l.Patch.T)
	}
	return len(l.T) + int(packed)
}

// Cost is what an answer took. It may differ between equal answers.
type Cost struct {
	Rounds, Requests, Nodes, Hedges int
	MovedBytes, ReservedBytes       int64
	Waits                           Waits
	Longest                         Call
}

// Call is where one of a query's calls spent its time on a node.
type Call struct {
	Node                      string
	Took, Queued, Cores, Disk time.Duration
}

// Listing is the first series of a scope, sorted by series.Compare.
type Listing struct {
	Snapshot string
	Series   []series.Series
	// Release must be called once it is sent. It frees its budget.
	Release func()
}

// Answer is a whole dashboard, sorted by series.Compare.
type Answer struct {
	Snapshot   string
	Start, End int64
	Step       uint64 // zero unless the chart is on the grid
	Lines      []Line
	Neighbours bool // were asked for
	Cost       Cost
	// OnCore runs a short step of encoding, which must not block, in the query's turn on a core. It may be nil.
	OnCore func(step func())
	// Release must be called once the answer is sent. It frees its budget and its buffers.
	Release func()
}

// TextSink takes the text of an export.
type TextSink interface {
	// Expect is told, before the export begins, whether it has any, and whether it has integers.
	Expect(text, integers bool)
	// Emit takes some points, in their turn among those of numbers.
	Emit(s series.Series, t []int64, all []string) error
}
