package verify

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/shardline/shardline/check/history"
)

// script builds a history by hand. Its times are seconds.
type script struct {
	history.History
	board int
}

type points = []history.Point

func p(device int, t int64, v float64) history.Point {
	return history.Point{S: history.SeriesOf(device, 0), T: t, V: v}
}

func seconds(n int64) int64 { return n * int64(time.Second) }

func (s *script) op(call, ret int64, op *history.Op) *history.Op {
	op.ID, op.Board, op.Call, op.Return = len(s.Ops)+1, s.board, seconds(call), seconds(ret)
	s.Ops = append(s.Ops, op)
	return op
}

// write adds a new batch, acknowledged with no replays.
func (s *script) write(call, ret int64, ps ...history.Point) *history.Op {
	for i := range ps {
		ps[i].Line = i + 1
	}
	s.Batches = append(s.Batches, &history.Batch{ID: len(s.Batches) + 1, Board: s.board, Points: ps, Old: history.Aging(s.board)})
	return s.op(call, ret, &history.Op{Question: history.Question{Kind: history.Write}, Batch: len(s.Batches), Status: 204})
}

// again repeats a request and its answer.
func (s *script) again(call, ret int64, op *history.Op) *history.Op {
	repeat := *op
	repeat.At = op.Snapshot
	return s.op(call, ret, &repeat)
}

func unavailable(op *history.Op) *history.Op {
	op.Status, op.Code, op.Lines = 503, "unavailable", nil
	return op
}

func refuse(op *history.Op, reason string, line int, p history.Point) *history.Op {
	op.Status, op.Code, op.RefusedCount = 400, "refused_points", 1
	op.Refused = []history.Refusal{{Line: line, Reason: reason, S: p.S, T: p.T}}
	return op
}

func lines(ps points) []history.Line {
	var lines []history.Line
	for _, p := range slices.SortedFunc(slices.Values(ps), func(a, b history.Point) int { return cmp.Or(cmp.Compare(a.S, b.S), cmp.Compare(a.T, b.T)) }) {
		if len(lines) == 0 || lines[len(lines)-1].S != p.S {
			lines = append(lines, history.Line{S: p.S})
		}
		line := &lines[len(lines)-1]
		line.T, line.V, line.Raw = append(line.T, p.T), append(line.V, p.V), line.Raw+1
	}
	return lines
}

// read adds a whole read of a fresh snapshot.
func (s *script) read(call, ret int64, ps ...history.Point) *history.Op {
	return s.op(call, ret, &history.Op{
		Question: history.Question{Kind: history.Chart, Method: "lttb", Points: 100, Start: math.MinInt64, End: math.MaxInt64},
		Status:   200, Snapshot: strconv.Itoa(len(s.Ops)), Lines: lines(ps),
	})
}

func (s *script) final(ps ...history.Point) { s.read(1000, 1001, ps...).Final = true }

// chart adds a three-point chart of four points at the snapshot of a read.
func (s *script) chart(of *history.Op, picks ...history.Point) {
	op := s.again(20, 21, of)
	op.Points, op.Lines = 3, lines(picks)
	op.Lines[0].Raw = 4
}

// export adds an empty export of series 0 from a time on, at the snapshot of a read.
func (s *script) export(of *history.Op, start int64) {
	op := s.again(20, 21, of)
	op.Question, op.Lines = history.Question{Kind: history.Export, Objects: 1, Start: start, End: math.MaxInt64}, nil
}

func (s *script) fault(from, to int64, nodes ...int) *history.Fault {
	f := &history.Fault{Nodes: nodes, From: seconds(from), To: seconds(to), SteadyFrom: seconds(from), SteadyTo: seconds(to)}
	s.Faults = append(s.Faults, f)
	return f
}

// missing adds a read that fails, and lists the first half of time for series 0.
func (s *script) missing(call, ret int64) *history.Op {
	op := unavailable(s.read(call, ret))
	op.Unreachable = []history.Range{{S: 0, Start: math.MinInt64, End: 0}}
	return op
}

// overload adds a flood that is handled well.
func (s *script) overload(from, to int64) *history.Overload {
	answered, refused := history.Outcome{Status: 200}, history.Outcome{Status: 503, Code: "overloaded"}
	o := &history.Overload{
		Flood: []history.Outcome{answered, refused, refused}, Dashboards: []history.Outcome{answered}, Capacity: 1, MemoryLimit: 1,
	}
	s.fault(from, to).Overload = o
	s.final()
	return o
}

var (
	a, a2, other = p(0, 1, 1), p(0, 2, 1), p(1, 1, 1)
	rivalOfA     = p(0, 1, 2)
	tied         = points{p(0, 0, 0), p(0, 1, 5), p(0, 2, 5), p(0, 3, 0)}
)

func TestHistories(t *testing.T) {
	const none Rule = ""
	for _, c := range []struct {
		name string
		want Rule
		make func(s *script)
	}{
		{"writes and reads in turn", none, func(s *script) {
			s.write(1, 2, a)
			s.read(3, 4, a)
			s.write(5, 6, other)
			s.final(a, other)
		}},
		{"overlapping writes in either order", none, func(s *script) {
			s.write(1, 9, a)
			s.write(2, 9, other)
			s.read(3, 4, other)
			s.final(a, other)
		}},
		{"a failed write appears much later, another never", none, func(s *script) {
			s.fault(0, 3, 0)
			unavailable(s.write(1, 2, a))
			unavailable(s.write(1, 2, other))
			s.read(50, 51)
			s.final(a)
		}},
		{"one request shows one device before the other", none, func(s *script) {
			s.write(1, 9, a, other)
			s.read(2, 3, other)
			s.final(a, other)
		}},
		{"an acknowledged point never appears", Lost, func(s *script) { s.write(1, 2, a); s.final() }},
		{"an acknowledged point vanishes", Lost, func(s *script) { s.write(1, 2, a); s.read(3, 4, a); s.final() }},
		{"a read misses an earlier write", Stale, func(s *script) { s.write(1, 2, a); s.read(3, 4); s.final(a) }},
		{"a chart that cannot be read again counts too few", Stale, func(s *script) {
			s.write(1, 2, a, a2)
			s.read(3, 4, a).End = 100
			s.final(a, a2)
		}},
		{"a read shows half a write", Torn, func(s *script) { s.write(1, 9, a, a2); s.read(3, 4, a); s.final(a, a2) }},
		{"half a failed write is stored", Torn, func(s *script) {
			s.fault(0, 3, 0)
			unavailable(s.write(1, 2, a, a2))
			s.final(a)
		}},
		{"two reads disagree on the order of two devices", Order, func(s *script) {
			s.write(1, 9, a)
			s.write(1, 9, other)
			s.read(2, 8, a)
			s.read(2, 8, other)
			s.final(a, other)
		}},
		{"a slow read has the later of two writes only", Order, func(s *script) {
			s.write(2, 3, a)
			s.write(4, 5, other)
			s.read(1, 9, other)
			s.final(a, other)
		}},
		{"a later read goes back", Order, func(s *script) { s.write(1, 9, a); s.read(2, 3, a); s.read(4, 5); s.final(a) }},
		{"a read from the future", Order, func(s *script) { s.read(1, 2, a); s.write(3, 4, a); s.final(a) }},
		{"a point that nobody wrote", Phantom, func(s *script) { s.final(a) }},
		{"a lost sign of zero", Phantom, func(s *script) {
			refuse(s.write(1, 2, p(0, 1, math.Copysign(0, -1))), "conflict", 1, a)
			s.final(p(0, 1, 0))
		}},

		{"a race with one winner", none, func(s *script) {
			refuse(s.write(1, 9, a, a2), "conflict", 1, a)
			s.write(2, 8, rivalOfA)
			s.final(rivalOfA, a2)
		}},
		{"a race with two winners", Conflicts, func(s *script) { s.write(1, 9, a); s.write(1, 9, rivalOfA); s.final(a) }},
		{"a refused point is stored", Conflicts, func(s *script) { refuse(s.write(1, 2, a), "conflict", 1, a); s.final(a) }},
		{"a refusal names the wrong line", Conflicts, func(s *script) {
			s.write(1, 2, rivalOfA)
			refuse(s.write(3, 4, a, a2), "conflict", 2, a)
			s.final(rivalOfA, a2)
		}},
		{"a value is overwritten", TwoValues, func(s *script) {
			s.write(1, 2, a)
			s.read(3, 4, a)
			refuse(s.write(5, 6, rivalOfA), "conflict", 1, a)
			s.final(rivalOfA)
		}},
		{"a write loses to a later one", Order, func(s *script) {
			refuse(s.write(1, 2, a), "conflict", 1, a)
			s.write(3, 4, rivalOfA)
			s.final(rivalOfA)
		}},
		{"two writes each beat the other", Order, func(s *script) {
			rivalOfA2 := p(0, 2, 2)
			refuse(s.write(1, 9, a, a2), "conflict", 2, a2)
			refuse(s.write(1, 9, rivalOfA, rivalOfA2), "conflict", 1, a)
			s.final(a, rivalOfA2)
		}},
		{"a conflict with a write that a later read lacks", Order, func(s *script) {
			s.write(1, 9, a)
			refuse(s.write(2, 3, rivalOfA), "conflict", 1, a)
			s.read(4, 5)
			s.final(a)
		}},
		{"the later line wins", Phantom, func(s *script) { refuse(s.write(1, 2, a, rivalOfA), "conflict", 1, a); s.final(rivalOfA) }},

		{"a replay", none, func(s *script) { s.again(3, 4, s.write(1, 2, a)).Replays = 1; s.final(a) }},
		{"a replay of a failed write", none, func(s *script) {
			s.fault(0, 2, 0)
			first := s.write(1, 2, a)
			s.again(3, 4, first).Replays = 1
			unavailable(first)
			s.final(a)
		}},
		{"a replay is not counted", Replays, func(s *script) { s.again(2, 4, s.write(1, 3, a)); s.final(a) }},
		{"a first write is called a replay", Replays, func(s *script) { s.write(1, 2, a).Replays = 1; s.final(a) }},
		{"the earlier attempt is called the replay", Replays, func(s *script) {
			first := s.write(1, 2, a)
			s.again(3, 4, first)
			first.Replays = 1
			s.final(a)
		}},
		{"half a write is a replay", Replays, func(s *script) {
			first := s.write(1, 3, a, a2)
			first.Replays = 1
			s.again(2, 4, first)
			s.final(a, a2)
		}},

		{"a tie goes to the earlier point", none, func(s *script) {
			s.write(1, 2, tied...)
			s.chart(s.read(3, 4, tied...), tied[0], tied[1], tied[3])
			s.final(tied...)
		}},
		{"an export of a named series that is empty in its range", none, func(s *script) {
			s.write(1, 2, a)
			s.export(s.read(3, 4, a), a.T+1)
			s.final(a)
		}},
		{"an export of a named series lacks its point", Inexact, func(s *script) {
			s.write(1, 2, a)
			s.export(s.read(3, 4, a), a.T)
			s.final(a)
		}},
		{"a tie goes to the later point", Inexact, func(s *script) {
			s.write(1, 2, tied...)
			s.chart(s.read(3, 4, tied...), tied[0], tied[2], tied[3])
			s.final(tied...)
		}},
		{"a snapshot silently lacks a series", Inexact, func(s *script) {
			s.write(1, 2, a, other)
			op := s.again(5, 6, s.read(3, 4, a, other))
			op.Points, op.Lines = 50, op.Lines[:1]
			s.final(a, other)
		}},
		{"a token gives other bytes", Token, func(s *script) { s.again(5, 6, s.read(3, 4)).Digest = "other"; s.final() }},
		{"a token expires early", Token, func(s *script) {
			op := s.again(30, 31, s.read(3, 4))
			op.Status, op.Code = 410, "snapshot_expired"
			s.final()
		}},
		{"a token expires in time", none, func(s *script) {
			op := s.again(33, 34, s.read(3, 4))
			op.Status, op.Code = 410, "snapshot_expired"
			s.final()
		}},

		{"a failure with no fault", Service, func(s *script) { s.missing(1, 2); s.final() }},
		{"a failure with one other node down", Service, func(s *script) { s.fault(0, 9, 1); s.missing(1, 2); s.final() }},
		{"a failure with two nodes down", none, func(s *script) { s.fault(0, 9, 1, 2); s.missing(1, 2); s.final() }},
		{"a fault is called an overload", Unreachable, func(s *script) { s.fault(0, 9, 1, 2); s.missing(1, 2).Code = "overloaded"; s.final() }},
		{"an error that lists nothing", Unreachable, func(s *script) { s.fault(0, 9, 1, 2); s.missing(1, 2).Unreachable = nil; s.final() }},
		{"an error that lists too little", Unreachable, func(s *script) {
			s.fault(0, 9, 1, 2)
			first := s.missing(1, 2)
			s.missing(3, 4).Probes = first.ID
			s.final()
		}},
		{"a status that the API does not have", Form, func(s *script) { s.write(1, 2, a).Status = 429; s.final() }},
		{"no final read", Unfinished, func(s *script) { s.write(1, 2, a) }},
		{"no requests", Unfinished, func(*script) {}},

		{"a flood is refused", none, func(s *script) { s.overload(1, 9) }},
		{"a flood times out", Excess, func(s *script) { s.overload(1, 9).Flood[1].Code = "unavailable" }},
		{"a flood is refused late", Excess, func(s *script) { s.overload(1, 9).Flood[1].Wait = 2 * time.Second }},
		{"a flood is answered late", Excess, func(s *script) { s.overload(1, 9).Flood[0].Wait = 3 * time.Second }},
		{"a flood gets a wrong answer", Form, func(s *script) { s.overload(1, 9).Flood[0].Wrong = "other bytes" }},
		{"all of a flood is refused", Collapse, func(s *script) { o := s.overload(1, 9); o.Flood = o.Flood[1:] }},
		{"a flood delays a dashboard", Crowded, func(s *script) { s.overload(1, 9).Dashboards[0].Wait = 2 * time.Second }},
		{"a flood delays a chart", Crowded, func(s *script) { s.overload(1, 9); s.read(2, 4) }},
		{"a flood gets another client refused", Service, func(s *script) { s.overload(1, 9); unavailable(s.read(2, 2)).Code = "overloaded" }},
		{"a crowd gets a read refused", none, func(s *script) { s.overload(1, 9).Crowd = true; unavailable(s.read(2, 2)).Code = "overloaded" }},
		{"a crowd gets a write refused", Service, func(s *script) {
			s.overload(1, 9).Crowd = true
			unavailable(s.write(2, 2, a)).Code = "overloaded"
		}},
		{"a flood takes too much memory", Memory, func(s *script) { s.overload(1, 9).PeakMemory = 2 }},
		{"a flood causes an election", Elections, func(s *script) { s.overload(1, 9).Elections = 1 }},
		{"a node gets its leads back during a flood", none, func(s *script) { s.fault(0, 1, 0); s.overload(2, 9).Elections = 1 }},

		{"a point expires", none, func(s *script) {
			s.board, s.fault(5, 6).Kind = 3, history.Retention
			s.write(1, 2, a)
			s.read(3, 4, a)
			refuse(s.write(7, 8, a2), "too_old", 1, a2)
			s.final()
		}},
		{"a point expires with no rule", Lost, func(s *script) { s.board = 3; s.write(1, 2, a); s.final() }},
		{"an expired point comes back", Expiry, func(s *script) {
			s.board, s.fault(5, 6).Kind = 3, history.Retention
			s.write(1, 2, a)
			s.read(7, 8)
			s.read(9, 10, a)
			s.final()
		}},
		{"a point never expires", Expiry, func(s *script) {
			s.board, s.fault(5, 6).Kind = 3, history.Retention
			s.write(1, 2, a)
			s.final(a)
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			var s script
			c.make(&s)
			report := History(&s.History, true)
			if c.want == none && !report.Passed() || c.want != none && report.Broken[c.want] == nil {
				t.Errorf("want %q, got:\n%v", c.want, report)
			}
		})
	}
}
