package chart

import (
	"github.com/shardline/shardline/internal/model/formula"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
)

// MaxInputs bounds those of one derived series.
const MaxInputs = 32

// Derived defines a series for each device that a selector matches. It has a point at each time at which an input of Expr has one,
// Where is true, and Expr is finite. An input that holds no value is null.
type Derived struct {
	Name        string
	Devices     string // a selector that names no series
	Inputs      []Input
	Expr, Where formula.Formula // Where may be empty
	Hold        int64           // how long an input's value holds at most; see Holding.Hold
	Among       []series.Device // if not nil, no other device is looked at
}

// Input is a series that a formula names. It stands for the value that holds.
type Input struct {
	Field    string // of the derived series' own device
	Selector string // or else matches the one series
	// Text, if not zero, makes it the series of text by that name. Its value is then 1 where the test passes, and otherwise 0.
	Text TextTest
	Hold int64 // if not zero, it takes the place of the Derived's
}

// TextTest compares a text.
type TextTest struct {
	Op      string // "=" or "=~"
	Operand string // a text, or a pattern of package regexp
}

// Holding says how long the values of a request's series hold.
type Holding struct {
	// Previous has the value of each point hold until the next one, in place of a line between them.
	Previous bool
	// Hold is the longest, in nanoseconds. Zero leaves that to each stored series' field, and cluster.HoldForever lifts the limit.
	Hold int64
}

// Bins groups a series' points by the value of another field of their device. Bin k begins at the float64 nearest to k times the
// shortest decimal of Width. Its zero value is no bins.
type Bins struct {
	Of    string
	Width float64
}

// StatesRequest asks when each series of a Scope held which value.
type StatesRequest struct {
	Scope
	Hold      int64 // see Holding.Hold
	MinLength int64
	// Windows, if not nil, asks for the time in each state for each window, in place of the spans.
	Windows *Windows
}

// States answers a StatesRequest. All series share its columns.
type States struct {
	Snapshot   string
	Start, End int64
	Windowed   bool
	WithText   bool  // as in Aggregates
	Rows       []Row // sorted by series.Compare
	// A span is [From, To). If the answer is Windowed, From is a window's start, and To how long V held in it.
	From, To []int64
	V        []float64
	Strings  *spell.Book // of the values of the rows of text
	Cost     Cost
	// Release must be called once the answer is sent. It frees its budget.
	Release func()
}

// AddRow makes a row of the columns' ends, from the end of the last row on. It leaves out a row that would be empty.
func (s *States) AddRow(name series.Series) {
	var from int32
	if len(s.Rows) > 0 {
		from = s.Rows[len(s.Rows)-1].To
	}
	if to := int32(len(s.V)); to > from {
		s.Rows = append(s.Rows, Row{name, from, to})
	}
}
