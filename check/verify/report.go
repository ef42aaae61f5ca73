package verify

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/shardline/shardline/check/history"
)

// Rule names a way to break a promise.
type Rule string

// The rules.
const (
	Lost        Rule = "an acknowledged point is lost"
	Stale       Rule = "a read misses an acknowledged write"
	Torn        Rule = "a write is partly visible"
	Order       Rule = "no serial order explains the answers"
	TwoValues   Rule = "one time has two values"
	Phantom     Rule = "an answer has a point that no write may have stored"
	Conflicts   Rule = "a write's refusals are wrong"
	Replays     Rule = "a write's replay count is wrong"
	Inexact     Rule = "a chart differs from the reference"
	Token       Rule = "a snapshot token does not give the same answer"
	Scope       Rule = "a named token does not have just its scope"
	Unreachable Rule = "an error does not name what was unreachable"
	Service     Rule = "a request failed with at most one other node faulty"
	Crowded     Rule = "an overload holds up another client"
	Excess      Rule = "the excess of an overload is not refused early"
	Collapse    Rule = "an overload halves the throughput"
	Elections   Rule = "an overload causes an election"
	Memory      Rule = "a node passes its memory limit"
	Expiry      Rule = "retention is not as set"
	Deletes     Rule = "no serial order explains the deletes"
	Unrefused   Rule = "a delete that must be refused was not"
	Erased      Rule = "answers about deleted points disagree"
	Long        Rule = "an answer about long series follows from no state that they had"
	Results     Rule = "a rule's results are not those of its points"
	Form        Rule = "an answer is malformed"
	Unfinished  Rule = "a board could not be read at the end"
)

// Report is a verdict.
type Report struct {
	Checked map[string]int // how much of each kind of evidence there was
	Broken  map[Rule][]string
	Failed  []*history.Op // the requests that broke the rule Service, in the order of their calls
	Windows []Window
	Floods  []Flood
}

// Window sums up the requests, through nodes that a fault spared, that began during it and ended at most
// a second after it.
type Window struct {
	*history.Fault
	Requests, Failed          int
	SlowestRead, SlowestWrite time.Duration
}

func newReport() *Report { return &Report{Checked: map[string]int{}, Broken: map[Rule][]string{}} }

// add takes in the evidence and the findings of a board.
func (r *Report) add(board *Report) {
	for what, n := range board.Checked {
		r.Checked[what] += n
	}
	for rule, cases := range board.Broken {
		r.Broken[rule] = append(r.Broken[rule], cases...)
	}
}

// Passed reports whether every promise was kept.
func (r *Report) Passed() bool { return len(r.Broken) == 0 }

func (r *Report) fail(rule Rule, format string, args ...any) {
	r.Broken[rule] = append(r.Broken[rule], fmt.Sprintf(format, args...))
}

func (r *Report) String() string {
	const examples = 6
	var out strings.Builder
	table := tabwriter.NewWriter(&out, 0, 0, 2, ' ', 0)
	if len(r.Windows) > 0 {
		fmt.Fprintln(table, "FROM\tFOR\tFAULT\tNODES\tREQUESTS ELSEWHERE\tFAILED\tSLOWEST CHART\tSLOWEST WRITE")
		for _, w := range r.Windows {
			fmt.Fprintf(table, "%s\t%v\t%s\t%v\t%d\t%d\t%v\t%v\n", clock(w.From), time.Duration(w.To-w.From).Round(100*time.Millisecond),
				w.Kind, w.Nodes, w.Requests, w.Failed, w.SlowestRead.Round(time.Millisecond), w.SlowestWrite.Round(time.Millisecond))
		}
		fmt.Fprintln(table)
	}
	if len(r.Floods) > 0 {
		fmt.Fprintln(table, "OVERLOAD\tCAPACITY\tANSWERED\tP99\tREFUSED\tP99\tFAILED\tLEFT\tOTHERS' SLOWEST DASHBOARD\tELECTIONS\tMEMORY")
		for _, f := range r.Floods {
			fmt.Fprintln(table, f)
		}
		fmt.Fprintln(table)
	}
	for _, what := range slices.Sorted(maps.Keys(r.Checked)) {
		fmt.Fprintf(table, "%d\t%s\n", r.Checked[what], what)
	}
	_ = table.Flush() // a Builder cannot fail
	for _, rule := range slices.Sorted(maps.Keys(r.Broken)) {
		cases := r.Broken[rule]
		fmt.Fprintf(&out, "\nBROKEN: %s (%d)\n  %s\n", rule, len(cases), strings.Join(cases[:min(examples, len(cases))], "\n  "))
	}
	if r.Passed() {
		out.WriteString("\nEvery promise was kept.\n")
	}
	return out.String()
}

func clock(nanos int64) string { return time.Unix(0, nanos).UTC().Format("15:04:05.000") }

func describe(op *history.Op) string {
	return fmt.Sprintf("op %d (%s of board %d through node %d at %s, %v)", op.ID, op.Kind, op.Board, op.Node,
		clock(op.Call), time.Duration(op.Return-op.Call).Round(time.Millisecond))
}
