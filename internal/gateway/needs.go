package gateway

import (
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/query/wire"
)

// A chart's bill is the least that it can do with. It goes quicker with more: if all its series are sampled in the same
// rounds, and if their pieces may guess. So it takes that much, as far as the budget has room.

// needs is what some series take, in bytes.
type needs struct {
	bill    int64
	held    int64 // memory, until the answer is sent
	working int64 // more memory, while they are sampled
	relay   int64 // between nodes, without guesses
	guesses int64 // beyond that
	tails   int64 // likewise
}

func (n *needs) add(o needs) {
	*n = needs{n.bill + o.bill, n.held + o.held, n.working + o.working, n.relay + o.relay, n.guesses + o.guesses, n.tails + o.tails}
}

// needsOf leaves out what takes as much memory as it is billed, such as names and files.
func (q *query) needsOf(g *groupPlan, p *wire.SeriesPlan) needs {
	if len(p.Drawn.Line) > 0 {
		return needs{}
	}
	s := &q.spec
	raw, pieces := p.Size()
	return needs{
		bill: s.Bytes(raw, pieces), held: s.HeldBytes(raw, pieces), working: s.WorkingBytes(raw, pieces),
		relay: s.RelayBytes(raw, pieces) + 2*g.roundBytes(p), guesses: s.GuessBytes(raw, pieces), tails: s.TailBytes(raw, pieces),
	}
}

// roundBytes returns what it takes to name a series' runs and to send its loose points, in a round that asks all its pieces.
func (g *groupPlan) roundBytes(p *wire.SeriesPlan) int64 {
	const runBytes, fileBytes = 3, 30
	return int64(runBytes*len(p.Runs) + fileBytes*len(g.Files)/max(1, len(g.Series)) + len(p.Loose))
}

// allowance is how a chart spends what it has reserved.
type allowance struct {
	bytes int64 // all of that
	wave  int64 // the working memory of the series that are sampled together
	spare int64 // what guesses may move beyond the usual
}

// allow divides the budget for a chart of the given bill.
func (q *query) allow(groups []*groupPlan, bill wire.Bill) allowance {
	var all needs
	for _, g := range groups {
		for i := range g.Series {
			all.add(q.needsOf(g, &g.Series[i]))
		}
	}
	rest := bill.Bytes - all.bill
	a := allowance{wave: all.working, spare: max(spareBytes(bill, q.spec.Method), all.tails)}
	if room := chart.BudgetBytes - rest - all.held; a.wave > room {
		a.wave = room * 7 / 8 // some buffers of one wave are of no use to the next
	}
	moved := all.relay + all.guesses + a.spare
	a.bytes = min(rest+max(all.bill, all.held+all.working, moved), chart.BudgetBytes)
	return a
}

// spareBytes returns what a chart of many pieces may move to save rounds, by guessing longer.
func spareBytes(b wire.Bill, method chart.Method) int64 {
	if method == chart.M4 || b.FixedBytes < 10<<10*b.Series {
		return 0
	}
	return min(12*b.FixedBytes, 16<<20)
}
