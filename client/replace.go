package client

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"

	"github.com/shardline/shardline/internal/api/arrowio"
)

// Conflict is the code of a Replacement that has left devices alone because of its UnchangedSince.
const Conflict Code = "conflict"

// Replacement is new points for some series. Each series loses the stored ones from its first new time to its last, both included.
type Replacement struct {
	// Points may have a series several times. Its times must ascend throughout.
	Points []Points
	// Arrow, in place of Points, is a stream of any length, with the columns of a bulk write.
	Arrow *io.SectionReader
	// Start and End, if both are set, have each series lose all its points in [Start, End). It then needs no new ones.
	Start, End Time
	// UnchangedSince is the snapshot from which the new points were worked out. A device is then left alone if it may have
	// gained points since that it would lose, or lost some that it would get back.
	UnchangedSince string
	// SamePoints says that the points are those which the spans have at that snapshot, so spared values stay. It needs cluster version 8.
	SamePoints bool
	Reason     string // for the audit trail
	DryRun     bool   // only count what would go
}

// Replaced counts the new points.
type Replaced struct {
	Series int64 `json:"series"`
	Points int64 `json:"points"`
	TooOld int64 `json:"too_old"` // those that retention has left out
	// A dry run also counts what would go.
	OldSeries int64 `json:"old_series"`
	OldPoints int64 `json:"old_points"`
	OldSpared int64 `json:"old_spared"` // values that hold although their points have expired
}

// Replace puts new points in place of stored ones, so that a query sees either the old points of a device or the new. It takes
// up to 20,000 series, and needs the admin token. After BadRequest nothing has changed, and after another error some devices may have.
func (c *Client) Replace(ctx context.Context, r *Replacement) (done Replaced, err error) {
	query := url.Values{"dry_run": {fmt.Sprint(r.DryRun)}}
	for name, value := range map[string]string{"start": string(r.Start), "end": string(r.End), "unchanged_since": r.UnchangedSince, "baton": batonOf(ctx), "reason": r.Reason} {
		if value != "" {
			query.Set(name, value)
		}
	}
	if r.SamePoints {
		query.Set("same_points", "true")
	}
	call := &call{method: http.MethodPost, path: "/api/v1/admin/replace?" + query.Encode(), contentType: arrowio.ContentType, file: r.Arrow, writes: true}
	if r.Arrow == nil {
		if call.body, err = r.encode(); err != nil {
			return done, err
		}
	}
	if !r.DryRun && r.UnchangedSince == "" && (r.Arrow != nil || len(r.Points) > 0) {
		if call.once, err = c.newOnce(ctx); err != nil {
			return done, err
		}
	}
	answer, err := c.do(ctx, call)
	if errors.Is(err, Conflict) && call.once != nil && call.once.repeated.Load() {
		return done, fmt.Errorf("the replacement was interrupted, and may have taken effect on some devices; another one also erases what has been written into its spans since: %w", err)
	} else if err != nil {
		return done, err
	}
	defer answer.release()
	if err := json.Unmarshal(answer.body.Bytes(), &done); err != nil {
		return done, fmt.Errorf("decode the answer from %s: %w", answer.node.url, err)
	}
	return done, nil
}

// once keeps the tries of a replacement from taking effect twice, which would erase what was written between them. A group
// passes over an ID that it remembers. As it may have forgotten, a repeat also needs the spans unchanged since before the first try.
// That one has no condition, so it is withdrawn when another begins.
type once struct {
	id, snapshot string
	repeated     atomic.Bool // a try before the last may have reached a node whole

	mu   sync.Mutex
	last *tryBody
}

func (c *Client) newOnce(ctx context.Context) (*once, error) {
	nothing := &ChartRequest{Scope: Scope{Series: []Series{{Name: "_"}}, Start: "0", End: "1"}}
	call, err := nothing.body().call(chartPath, "application/json")
	if err != nil {
		return nil, err
	}
	call.writes, call.awaited = true, false // it is as patient as the replacement
	answer, err := c.do(ctx, call)
	if err != nil {
		return nil, err
	}
	defer answer.release()
	var chart Chart
	err = json.Unmarshal(answer.body.Bytes(), &chart)
	return &once{id: rand.Text(), snapshot: chart.Snapshot}, err
}

// begin prepares a try whose body is set, and lets no more of the last one be sent.
func (o *once) begin(try *http.Request) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.last != nil && o.last.cutOff() {
		o.repeated.Store(true)
	}
	try.Header.Set("X-Shardline-Replacement", o.id) // a node of 0.6.0 would refuse a parameter
	if o.repeated.Load() {
		try.URL.RawQuery += "&unchanged_since=" + url.QueryEscape(o.snapshot)
		try.Header.Set("X-Shardline-Repeat", "1")
	}
	o.last = &tryBody{ReadCloser: try.Body}
	o.last.left.Store(try.ContentLength)
	try.Body, try.GetBody = o.last, nil
}

type tryBody struct {
	io.ReadCloser
	left atomic.Int64 // bytes; negative once it is cut off
}

// cutOff reports whether all had been read.
func (b *tryBody) cutOff() bool { return b.left.Swap(-1) == 0 }

func (b *tryBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if b.left.Add(-int64(n)) < 0 {
		return 0, context.Canceled
	}
	return n, err
}

func (r *Replacement) encode() (_ []byte, err error) {
	b := newBulk(pointCount(r.Points), arrowio.Header{Types: true, Text: true})
	for i, p := range r.Points {
		if len(p.T)+len(p.V)+len(p.Text) == 0 {
			err = b.out.WriteEmpty(p.canonical())
		} else {
			err = b.addAll(r.Points[i : i+1])
		}
		if err != nil {
			return nil, err
		}
	}
	err = b.out.Close()
	return b.body.Bytes(), err
}
