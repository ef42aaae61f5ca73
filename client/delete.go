package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
)

// Deletion names the points to delete: those in [Start, End) of the series that Selectors match, and of Series.
// Like a selector, a Series with no Type names both the numbers and the text of its field.
type Deletion struct {
	Selectors  []string
	Series     []Series
	Start, End Time // all time by default; nanoseconds within 1e17 of zero may be a slip, so use At for those years
	DryRun     bool // only count them
	// ID makes the deletion apply at most once to each device, so that a repeat spares what was written since.
	// If it is empty, Delete draws one for its own retries. Set it to be able to call Delete again after an error.
	ID string
	// Progress, if set, is called about once a second with the counts so far and the fraction that is done.
	Progress func(so Deleted, fraction float64)
}

// Deleted counts the series that lost points, and those points. It includes what earlier tries with the ID did.
type Deleted struct {
	Series int64 `json:"series"`
	Points int64 `json:"points"`
	// Spared is how many values would go that hold although their points have expired. Only a dry run counts them.
	Spared int64 `json:"spared"`
	// The range, in nanoseconds. The ends of int64 stand for no bound.
	Start int64 `json:"start"`
	End   int64 `json:"end"`
}

// Delete deletes points for good. It needs the admin token. After an error other than BadRequest, some devices may have lost theirs.
func (c *Client) Delete(ctx context.Context, d Deletion) (Deleted, error) {
	times, err := chart.ParseRange(chart.BoundOf(string(d.Start)), chart.BoundOf(string(d.End)), time.Now())
	// Only the node's clock can tell whether a date lies before now.
	if err != nil && !errors.Is(err, chart.ErrEmptyRange) {
		return Deleted{}, &Error{Status: http.StatusBadRequest, Code: BadRequest, Message: err.Error()}
	}
	body, err := json.Marshal(struct {
		Series []any  `json:"series"`
		Start  Time   `json:"start,omitempty"`
		End    Time   `json:"end,omitempty"`
		DryRun bool   `json:"dry_run"`
		ID     string `json:"id"`
	}{seriesItems(d.Selectors, d.Series), d.Start, d.End, d.DryRun, cmp.Or(d.ID, rand.Text())})
	if err != nil {
		return Deleted{}, err
	}
	call := &call{
		method: http.MethodPost, path: "/api/v1/admin/delete", contentType: "application/json", accept: "application/x-ndjson",
		body: body, writes: true, streams: true,
	}
	var most int64
	for advanced := time.Now(); ; {
		r, err := c.do(ctx, call)
		if err != nil {
			return Deleted{}, err
		}
		done, err := c.followDelete(r, times, func(so Deleted, fraction float64) {
			if so.Points > most {
				most, advanced = so.Points, time.Now()
			}
			if d.Progress != nil {
				d.Progress(so, fraction)
			}
		})
		if err == nil || errors.Is(err, BadRequest) || errors.Is(err, Conflict) || ctx.Err() != nil || time.Since(advanced) >= c.retryFor {
			return done, err
		}
		if errors.Is(err, Overloaded) {
			select {
			case <-ctx.Done():
			case <-time.After(time.Second):
			}
		}
	}
}

// followDelete reads an answer's lines up to the last.
func (c *Client) followDelete(r *reply, asked chart.Range, progress func(Deleted, float64)) (Deleted, error) {
	defer c.watch(r)()
	for lines := json.NewDecoder(r.stream); ; {
		var line struct {
			Deleted
			Progress *float64 `json:"progress"`
			Code     Code     `json:"code"`
			Message  string   `json:"message"`
		}
		line.Start, line.End = asked.Start, asked.End // unless the node says
		switch err := lines.Decode(&line); {
		case err != nil:
			r.node.setFailed(true)
			return Deleted{}, fmt.Errorf("read the answer from %s: %w", r.node.url, err)
		case line.Code != "":
			return Deleted{}, &Error{Status: r.status, Code: line.Code, Message: line.Message}
		case line.Progress == nil:
			return line.Deleted, nil
		}
		progress(line.Deleted, *line.Progress)
	}
}
