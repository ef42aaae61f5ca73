package load

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/shardline/shardline/check/history"
	"github.com/shardline/shardline/internal/api/arrowio"
)

// tokenUse is how long after a read its token may be used again.
const tokenUse = 29 * time.Second

func (l *Load) ask(n *node, b *board, op *history.Op) *history.Op {
	header := http.Header{"Content-Type": {"application/json"}}
	if op.Arrow {
		header.Set("Accept", arrowio.ContentType)
	}
	l.client.send(n, b.naming, op, "/api/v1/"+string(op.Kind), header, b.readBody(op))
	return op
}

// drawsGrid decides whether a chart is on the grid.
func (c *Client) drawsGrid() bool { return c.Grid.Load() && rand.IntN(2) == 0 }

func (l *Load) someChart(b *board) history.Question {
	if l.client.drawsGrid() {
		return b.question().OnGrid()
	}
	return b.question()
}

// look draws a chart on a fresh snapshot. Through other nodes it then reads that snapshot's raw points,
// draws another chart of it, and repeats the first at some later time.
func (l *Load) look(ctx context.Context, b *board) {
	n, q := l.client.pick(), l.someChart(b)
	if rand.IntN(10) == 0 {
		q = b.whole()
	} else if rand.IntN(10) == 0 && !l.client.Earlier.Load() {
		q.Arrow, q.Neighbours = false, true
	}
	first := l.ask(n, b, &history.Op{Question: q})
	if first.Code == "unavailable" {
		l.probe(n, b, first)
	}
	if first.Status != http.StatusOK {
		return
	}
	again := func(q history.Question) *history.Op {
		return l.ask(l.client.pick(), b, &history.Op{Question: q, At: first.Snapshot})
	}
	for range 3 {
		if whole := again(b.whole()); whole.Status == http.StatusOK {
			if whole.Whole() && rand.IntN(4) == 0 {
				l.askDerived(b.selector(), first.Snapshot, b.rawLines(whole), history.Aging(b.id))
			}
			break
		}
	}
	again(l.someChart(b))
	if !l.client.Earlier.Load() {
		again(b.besideChart())
	}
	if rand.IntN(8) == 0 {
		again(b.partialExport())
	}
	first.Lines = nil
	l.tasks.Go(func() {
		if sleep(ctx, time.Duration(first.Call-l.client.Record.Now())+rand.N(tokenUse)) {
			again(first.Question)
		}
	})
}

// probe asks, for each series of a failed read, for a part that its error did not list as unreachable.
func (l *Load) probe(n *node, b *board, failed *history.Op) {
	var probes sync.WaitGroup
	defer probes.Wait()
	for s := range b.series() {
		q := failed.Question
		if !q.Asks(s) {
			continue
		}
		for _, u := range failed.Unreachable {
			if u.S >= 0 && u.S != s || u.End <= q.Start || u.Start >= q.End {
				continue
			}
			if u.Start > q.Start && (u.End >= q.End || rand.IntN(2) == 0) {
				q.End = u.Start
			} else {
				q.Start = u.End
			}
		}
		q.Neighbours, q.Step, q.Asked = false, 0, [2]int64{} // they would reach into the parts that were listed
		q.Objects = 1 << s
		if q.Start < q.End {
			probes.Go(func() { l.ask(n, b, &history.Op{Question: q, At: failed.At, Probes: failed.ID}) })
		}
	}
}
