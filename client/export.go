package client

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/shardline/shardline/internal/api/arrowio"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
)

// maxFruitlessResumes is how often in a row an export may break without having got any further.
const maxFruitlessResumes = 3

// Export reads all the raw points of a Scope at one snapshot, series by series and in time order.
// If its node fails, it goes on through another at the same snapshot. It is for one goroutine.
type Export struct {
	Snapshot   string
	Start, End int64

	client *Client
	ctx    context.Context
	scope  Scope
	in     *arrowio.Reader
	stop   func()

	delivered int64 // points returned by Next
	skip      int64 // points that the current stream has yet to repeat
	breaks    int
	current   series.Series
	public    Series
}

// Export starts an export. An empty Start or End leaves the range open on that side. Close it when done.
func (c *Client) Export(ctx context.Context, scope Scope) (*Export, error) {
	e := &Export{client: c, ctx: ctx, scope: scope}
	if err := e.open(); err != nil {
		return nil, err
	}
	e.Snapshot, e.Start, e.End = e.in.Header.Snapshot, e.in.Header.Start, e.in.Header.End
	e.scope.Snapshot, e.scope.Start, e.scope.End = e.Snapshot, Nanos(e.Start), Nanos(e.End)
	return e, nil
}

func (e *Export) open() error {
	call, err := (&ChartRequest{Scope: e.scope}).body().call("/api/v1/export", arrowio.ContentType)
	if err != nil {
		return err
	}
	call.streams, call.awaited = true, false
	for {
		r, err := e.client.do(e.ctx, call)
		if err != nil {
			return err
		}
		if r.stream == nil {
			return fmt.Errorf("%s answered an export with status %d", r.node.url, r.status)
		}
		e.stop, e.skip = e.client.watch(r), e.delivered
		e.in, err = arrowio.NewReader(bufio.NewReader(r.stream))
		if err == nil || !e.mayResume() {
			return err
		}
	}
}

func (e *Export) mayResume() bool {
	e.Close()
	e.breaks++
	return e.breaks <= maxFruitlessResumes && e.ctx.Err() == nil
}

// Next returns the next piece of a series, which is valid until the next call.
// It returns io.EOF only after the last point of a whole export.
func (e *Export) Next() (Points, error) {
	for {
		row, err := e.nextRow()
		if err != nil {
			return Points{}, err
		}
		repeated := min(e.skip, int64(len(row.T)))
		e.skip -= repeated
		if repeated == int64(len(row.T)) {
			continue
		}
		if row.Series != e.current {
			e.current, e.public = row.Series, publicSeries(row.Series)
		}
		e.delivered, e.breaks = e.delivered+int64(len(row.T))-repeated, 0
		return Points{Series: e.public, T: row.T[repeated:], V: row.V[repeated:]}, nil
	}
}

func (e *Export) nextRow() (*chart.Line, error) {
	for e.stop != nil {
		row, err := e.in.Next()
		if err == nil || errors.Is(err, io.EOF) && e.skip == 0 {
			return row, err
		}
		// The causes are quoted, not wrapped: one of them may be an io.EOF.
		if !e.mayResume() {
			return nil, errors.Join(fmt.Errorf("the export broke off after %d points: %v", e.delivered, err), e.ctx.Err())
		}
		if again := e.open(); again != nil {
			return nil, fmt.Errorf("the export broke off after %d points (%v) and could not go on: %v", e.delivered, err, again)
		}
	}
	return nil, errors.New("the export is closed")
}

// Close ends the export.
func (e *Export) Close() {
	if e.stop != nil {
		e.stop()
		e.stop = nil
	}
}
