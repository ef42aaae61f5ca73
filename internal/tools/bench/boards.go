package bench

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/model/chart"
)

// keptWhole is how many boards there are for each that keeps its values, and can be checked. The others keep only
// times, which is all that a refresh needs.
const keptWhole = 16

// liveBoard is a dashboard that stays open, and follows the present.
type liveBoard struct {
	dashboard
	length int64
	whole  bool
	held   client.Chart
}

// keepBoards opens the boards, a few at a time, and returns once all are open. Each is then refreshed at its own
// moment in the period, until stop is called.
func (r *run) keepBoards(ctx context.Context) (stop func()) {
	running, cancel := context.WithCancel(ctx)
	var boards, opening sync.WaitGroup
	turns := make(chan struct{}, r.Workers)
	opening.Add(r.Boards)
	w := newWorkload(r.Fleet, r.Classes, r.Uniform)
	for rank := range r.Boards {
		b := &liveBoard{whole: w.IntN(keptWhole) == 0 || rank < keptWhole}
		b.class = w.drawClass()
		b.board = w.board(b.class, uint64(rank))
		b.start, b.end = r.Classes[b.class].DrawRange(0, int64(r.Classes[b.class].Range))
		b.length = b.end - b.start
		turns <- struct{}{}
		boards.Go(func() {
			b.due = time.Now()
			r.refresh(ctx, b)
			<-turns
			opening.Done()
			opening.Wait()
			for b.due = time.Now().Add(rand.N(r.RefreshEvery)); sleepUntil(running, b.due); b.due = b.due.Add(r.RefreshEvery) {
				r.refresh(ctx, b)
			}
		})
		r.progress(float64(rank+1) / float64(r.Boards))
	}
	opening.Wait()
	return func() {
		cancel()
		boards.Wait()
	}
}

// refresh brings a board up to when it is due, and logs its wait from then.
func (r *run) refresh(ctx context.Context, b *liveBoard) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	req := &client.ChartRequest{Method: client.LTTBTime, Points: r.Points, Grid: r.Grid, Discard: !b.whole}
	if r.Method == chart.M4 {
		req.Method, req.Align = client.M4, !r.Grid
	}
	b.start, b.end = b.due.UnixNano()-b.length, b.due.UnixNano()
	b.board.name(r.Fleet, req)
	req.Start, req.End = client.Nanos(b.start), client.Nanos(b.end)
	result := opened{class: b.class, refresh: b.held.Snapshot != "", series: b.board.width()}
	var claims []claim
	if b.whole && r.checker.wants(len(r.Classes)+b.class) {
		claims = r.claimsOf(b.dashboard, b.board, chart.Method(req.Method))
	}
	result.err = r.target.Refresh(ctx, &b.held, req)
	result.due, result.done = b.due, time.Now()
	result.cost.add(b.held.Cost)
	r.log.addDashboard(result)
	if claims == nil || result.err != nil {
		return
	}
	for i := 0; req.Align && i < len(claims); i++ {
		claims[i].start, claims[i].end = b.held.Start, b.held.End
	}
	r.checker.keep(claims, b.held.Lines, r.CheckSeries)
}
