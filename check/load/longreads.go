package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"time"

	"github.com/shardline/shardline/check/history"
	"github.com/shardline/shardline/check/long"
	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/model/chart"
)

// longRead asks a question, and fills in op's snapshot.
type longRead func(ctx context.Context, c *client.Client, op *history.Op) (long.Answer, error)

// ask records a read, with its verdict. Given the states that a snapshot may have, it reads that, and else a fresh one.
func (d *longDevice) ask(read longRead, snapshot string, states long.Candidates) (*history.Op, long.Candidates) {
	op := &history.Op{Question: history.Question{Kind: history.LongRead}, At: snapshot}
	defer d.client.Record.Op(op)
	var answer long.Answer
	meanwhile := d.During(func() {
		d.client.use(op, func(ctx context.Context, c *client.Client) (err error) {
			answer, err = read(ctx, c, op)
			return err
		})
	})
	if snapshot == "" {
		states = meanwhile
	}
	if op.Status != 200 {
		return op, nil
	}
	if !states.Known() {
		op.Method = "reads during a restore, not judged"
		return op, nil
	}
	states, err := states.Narrow(answer)
	if err != nil {
		op.Disagrees = fmt.Sprintf("%+v: %v", op.Question, err)
	}
	return op, states
}

// look reads a fresh snapshot, and asks it another question later.
func (d *longDevice) look(ctx context.Context) {
	first, states := d.ask(d.someRead(), "", nil)
	if states != nil && first.Snapshot != "" && sleep(ctx, time.Duration(first.Call-d.client.Record.Now())+rand.N(tokenUse)>>rand.IntN(3)) {
		d.ask(d.someRead(), first.Snapshot, states)
	}
}

func (d *longDevice) scope(op *history.Op, start, end int64) client.Scope {
	op.Start, op.End = start, end
	return client.Scope{Selectors: []string{d.selector}, Start: client.Nanos(start), End: client.Nanos(end), Snapshot: op.At}
}

func (d *longDevice) someRead() longRead {
	start := d.start - longSpan/8 + rand.Int64N(longSpan)
	end := start + 1 + (longSpan/4+rand.Int64N(longSpan))>>(rand.IntN(5)/4*rand.IntN(14))
	choice := rand.IntN(10)
	switch {
	case choice == 0:
		return d.export(start, end)
	case choice == 1 && !d.client.Earlier.Load():
		return d.aggregate(start, end)
	case choice == 2 && !d.client.Earlier.Load():
		return d.lookUp(start, start+1+rand.Int64N(int64(time.Hour))>>rand.IntN(14))
	}
	req := d.someChart()
	req.Arrow, req.JSON = choice == 3 || choice != 4 && d.client.Earlier.Load(), choice == 4
	return func(ctx context.Context, c *client.Client, op *history.Op) (long.Answer, error) {
		req.Scope, op.Method, op.Points, op.Neighbours = d.scope(op, start, end), "charts, "+wayOf(req), req.Points, req.Neighbours
		got, err := c.Chart(ctx, req)
		if err != nil {
			return nil, err
		}
		op.Snapshot = got.Snapshot
		return long.Chart(req, start, end, got), nil
	}
}

// someChart has buckets that are mostly long enough for a sieve.
func (d *longDevice) someChart() *client.ChartRequest {
	req := &client.ChartRequest{Method: []client.Method{client.LTTB, client.LTTBTime, client.LTTB, client.LTTBTime, client.M4}[rand.IntN(5)]}
	req.Points, req.Neighbours = 20+rand.IntN(600)>>rand.IntN(4), rand.IntN(4) == 0 && !d.client.Earlier.Load()
	if rand.IntN(4) == 0 {
		req.Gaps = 2*time.Second + rand.N(10*time.Minute)
	}
	if req.Method != client.LTTB && d.client.drawsGrid() {
		req.Grid, req.Points = true, req.Points+chart.TiledPoints*min(1, rand.IntN(4)) // mostly whole tiles, whose picks are stored
	}
	return req
}

func wayOf(req *client.ChartRequest) string {
	if req.Grid {
		return string(req.Method) + " on the grid"
	}
	return string(req.Method)
}

// follow keeps a live chart of most of the device.
func (d *longDevice) follow(ctx context.Context) {
	req, held := d.someChart(), new(client.Chart)
	if req.Method == client.LTTB {
		req.Method = client.M4
	}
	req.Align = req.Method == client.M4 && !req.Grid
	length, end := longSpan/4+rand.Int64N(longSpan), d.start+longSpan
	for range 12 {
		for _, p := range d.Current().Stored() {
			end = max(end, p.T[len(p.T)-1]+int64(time.Minute))
		}
		d.ask(func(ctx context.Context, c *client.Client, op *history.Op) (long.Answer, error) {
			req.Scope, op.Method, op.Points = d.scope(op, end-length, end), "refreshes, "+wayOf(req), req.Points
			err := c.Refresh(ctx, held, req)
			op.Snapshot, op.Patched = held.Snapshot, int(held.Cost.Patched)
			return long.Chart(req, op.Start, op.End, held), err
		}, "", nil)
		if !sleep(ctx, rand.N(3*time.Second)) {
			return
		}
	}
}

func (d *longDevice) aggregate(start, end int64) longRead {
	stored := time.Duration(1+rand.IntN(12)) * 30 * time.Minute // whole steps of a level
	every := []time.Duration{0, time.Minute + rand.N(6*time.Hour), stored}[rand.IntN(3)]
	req, way := &client.AggregateRequest{Every: every, Functions: long.Functions}, "aggregates"
	if d.client.Grid.Load() && rand.IntN(2) == 0 {
		req.By, way = []string{"_measurement", "run"}, "folds" // each series is a group of its own
	}
	return func(ctx context.Context, c *client.Client, op *history.Op) (long.Answer, error) {
		req.Scope, op.Method, op.Every = d.scope(op, start, end), way, int64(every)
		got, err := c.Aggregate(ctx, req)
		if err != nil {
			return nil, err
		}
		op.Snapshot = got.Snapshot
		return long.Aggregates(int64(every), got), nil
	}
}

// lookUp is the one read that the client cannot give a snapshot, so in that case it is an export.
func (d *longDevice) lookUp(start, end int64) longRead {
	return func(ctx context.Context, c *client.Client, op *history.Op) (long.Answer, error) {
		if op.At != "" {
			return d.export(start, end)(ctx, c, op)
		}
		scope := d.scope(op, start, end)
		op.Method = "look-ups"
		got, err := c.Series(ctx, client.Filter{Selectors: scope.Selectors, Start: scope.Start, End: scope.End})
		if err != nil {
			return nil, err
		}
		op.Snapshot = got.Snapshot
		return long.Listed(start, end, got.Series), nil
	}
}

func (d *longDevice) export(start, end int64) longRead {
	return func(ctx context.Context, c *client.Client, op *history.Op) (long.Answer, error) {
		op.Method = "exports"
		export, err := c.Export(ctx, d.scope(op, start, end))
		if err != nil {
			return nil, err
		}
		defer export.Close()
		op.Snapshot = export.Snapshot
		var got []client.Points
		for {
			piece, err := export.Next()
			if errors.Is(err, io.EOF) {
				return long.Raw(start, end, got), nil
			} else if err != nil {
				return nil, err
			}
			if len(got) == 0 || got[len(got)-1].Name != piece.Name {
				got = append(got, client.Points{Series: piece.Series})
			}
			p := &got[len(got)-1]
			p.T, p.V = append(p.T, piece.T...), append(p.V, piece.V...)
		}
	}
}

// readWhole reports whether it could read every point.
func (d *longDevice) readWhole() bool {
	op, _ := d.ask(d.export(math.MinInt64, math.MaxInt64), "", nil)
	return op.Status == 200
}

// use makes one request with the Go client, through one node, and fills in op's outcome. Any success counts as 200.
func (c *Client) use(op *history.Op, request func(context.Context, *client.Client) error) {
	if op.Kind == history.LongChange {
		c.writing.RLock()
		defer c.writing.RUnlock()
	}
	n := c.pick()
	through, err := client.New(client.Config{URLs: []string{n.url}, Token: c.token(), Silence: patience, RetryFor: -1, Transport: n.pool})
	must(err)
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	op.ID, op.Node = int(c.lastOp.Add(1)), n.id
	n.open.Add(1)
	op.Call = c.Record.Now()
	err = request(ctx, through)
	op.Return = c.Record.Now()
	n.open.Add(-1)
	if refusal, ok := errors.AsType[*client.Error](err); ok {
		op.Status, op.Code, op.Error, op.RefusedCount = refusal.Status, string(refusal.Code), refusal.Message, refusal.RefusedCount
	} else if err != nil {
		op.Error = err.Error()
	} else {
		op.Status = 200
	}
}
