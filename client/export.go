package client

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/url"
	"sort"
	"strings"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/api/arrowio"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
)

const (
	exportPath = "/api/v1/export"
	// maxFruitlessResumes is how often in a row an export may break without having got any further.
	maxFruitlessResumes = 3
	// longestAfter fits the URL that a stock proxy allows. A series with longer labels resumes from the export's first point.
	longestAfter      = 6 << 10
	defaultRenewEvery = chart.SnapshotLife / 3
	// forgottenAfter keeps an export that nobody reads or closes from holding old files for good.
	forgottenAfter = 10 * time.Minute
)

// Export reads all the raw points of a Scope at one snapshot, series by series and in time order.
// If its node fails, it goes on through another at the same snapshot. It is for one goroutine.
type Export struct {
	Snapshot   string
	Start, End int64
	// These say whether it has any such series.
	HasText, HasIntegers bool

	client *Client
	ctx    context.Context
	scope  Scope
	in     *arrowio.Reader
	stop   func()
	paused bool

	delivered int64 // points returned by Next
	breaks    int
	current   series.Series // of the last of those
	public    Series
	lastTime  int64

	usedAt  atomic.Int64       // the last call of Next, in Unix nanoseconds
	release context.CancelFunc // ends the renewals
}

// Export starts an export. An empty Start or End leaves the range open on that side. Close it when done.
func (c *Client) Export(ctx context.Context, scope Scope) (*Export, error) {
	e := &Export{client: c, ctx: ctx, scope: scope}
	if err := e.open(); err != nil {
		return nil, err
	}
	e.Snapshot, e.Start, e.End = e.in.Header.Snapshot, e.in.Header.Start, e.in.Header.End
	e.HasText, e.HasIntegers = e.in.Header.Text, e.in.Header.Integers
	e.scope.Snapshot, e.scope.Start, e.scope.End = e.Snapshot, Nanos(e.Start), Nanos(e.End)
	e.usedAt.Store(time.Now().UnixNano())
	ctx, e.release = context.WithCancel(ctx)
	// The node keeps the snapshot only until its last byte is in a socket, which a slow consumer reaches minutes later.
	go c.keepSnapshot(ctx, e.Snapshot, func() bool { return time.Since(time.Unix(0, e.usedAt.Load())) < forgottenAfter })
	return e, nil
}

// keepSnapshot renews a snapshot now and then, if it is still wanted, until ctx ends.
func (c *Client) keepSnapshot(ctx context.Context, snapshot string, wanted func() bool) {
	// An older node takes this for an export of nothing.
	nothing := Scope{Series: []Series{{Name: "_"}}, Start: Nanos(0), End: Nanos(1), Snapshot: snapshot}
	call, err := (&ChartRequest{Scope: nothing}).body().call(exportPath+"?renew=true", "")
	if err != nil {
		return
	}
	call.awaited, call.discards = false, true
	tick := time.NewTicker(c.renewEvery)
	defer tick.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
		}
		if wanted() {
			limited, cancel := context.WithTimeout(ctx, defaultRenewEvery)
			_, _ = c.do(limited, call) // a loss shows in the next request
			cancel()
		}
	}
}

func (e *Export) open() error {
	path, scope := exportPath+"?types=true&type="+url.QueryEscape(string(cmp.Or(e.scope.Type, All))), e.scope
	scope.Type = "" // an older node refuses it in the body
	if e.delivered > 0 {
		last, err := json.Marshal(struct {
			Series
			T int64 `json:"t"`
		}{publicSeries(e.current), e.lastTime}) // the caller may have changed e.public
		if err != nil {
			return err
		}
		if after := url.QueryEscape(string(last)); len(after) <= longestAfter {
			path += "&after=" + after
		}
	}
	call, err := (&ChartRequest{Scope: scope}).body().call(path, arrowio.ContentType)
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
		e.stop = e.client.watch(r)
		e.in, err = arrowio.NewReader(bufio.NewReader(r.stream))
		if err == nil {
			e.in.TakesMarkers = true
			return nil
		}
		if !e.mayResume() {
			return err
		}
	}
}

func (e *Export) mayResume() bool {
	e.hangUp()
	e.breaks++
	return e.breaks <= maxFruitlessResumes && e.ctx.Err() == nil
}

// Next returns the next piece of a series, which is valid until the next call.
// It returns io.EOF only after the last point of a whole export.
func (e *Export) Next() (Points, error) {
	e.usedAt.Store(time.Now().UnixNano())
	for {
		row, err := e.nextRow()
		if err != nil {
			e.release()
			return Points{}, err
		}
		if row.Text != nil {
			row = &chart.Line{Series: row.Series.Text(), T: row.T, Text: row.Text}
		}
		repeated := e.repeated(row)
		if repeated == len(row.T) {
			continue
		}
		if row.Series != e.current {
			e.current, e.public = row.Series, publicSeries(row.Series)
		}
		e.delivered, e.lastTime, e.breaks = e.delivered+int64(len(row.T)-repeated), row.T[len(row.T)-1], 0
		if row.Text != nil {
			for i, s := range row.Text {
				row.Text[i] = strings.Clone(s) // a string that the caller keeps must not change
			}
			return Points{Series: e.public, T: row.T[repeated:], Text: row.Text[repeated:]}, nil
		}
		return Points{Series: e.public, T: row.T[repeated:], V: row.V[repeated:], Integer: e.in.Type == series.Integer}, nil
	}
}

// repeated returns how many of a row's points have been delivered. An older node resumes from the export's first point.
func (e *Export) repeated(row *chart.Line) int {
	switch order := series.Compare(row.Series, e.current); {
	case e.delivered == 0 || order > 0:
		return 0
	case order < 0:
		return len(row.T)
	}
	return sort.Search(len(row.T), func(i int) bool { return row.T[i] > e.lastTime })
}

func (e *Export) nextRow() (*chart.Line, error) {
	if e.paused {
		e.paused = false
		if err := e.open(); errors.Is(err, io.EOF) { // which must not pass for the end
			return nil, fmt.Errorf("the export could not go on after %d points: %v", e.delivered, err)
		} else if err != nil {
			return nil, err
		}
	}
	for e.stop != nil {
		row, err := e.in.Next()
		if err == nil || errors.Is(err, io.EOF) {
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

// Pause frees the export's place on its node, which has only a few. Next then goes on from the same point, at the same snapshot.
// The last piece stays valid.
func (e *Export) Pause() {
	if e.stop != nil {
		e.hangUp()
		e.in, e.paused = nil, true
	}
}

// Close ends the export.
func (e *Export) Close() {
	e.paused = false
	e.release()
	e.hangUp()
}

func (e *Export) hangUp() {
	if e.stop != nil {
		e.stop()
		e.stop = nil
	}
}
