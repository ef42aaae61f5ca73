package client

import (
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"
)

func overloaded(retryAfter string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Retry-After", retryAfter)
		refuseWith(http.StatusServiceUnavailable, `{"code":"overloaded","message":"busy"}`)(w, r)
	}
}

func TestChartsAndAggregatesRetryAnOverloadOnABudget(t *testing.T) {
	a, b := newFakeNode(t, overloaded("60")), newFakeNode(t, overloaded("60"))
	c, ctx := connect(t, Config{Silence: time.Minute}, a, b), t.Context()
	calls := []func() error{
		func() error { _, err := c.Chart(ctx, &ChartRequest{}); return err },
		func() error { _, err := c.Aggregate(ctx, &AggregateRequest{}); return err },
		func() error { return c.Refresh(ctx, new(Chart), &ChartRequest{}) },
	}
	const count = 900
	for i := range count {
		if err := calls[i%len(calls)](); !errors.Is(err, Overloaded) {
			t.Fatal(err)
		}
	}
	if retries := a.requests.Load() + b.requests.Load() - count; retries < savedRetries || retries > savedRetries+count/callsPerRetry {
		t.Errorf("%d calls were repeated %d times", count, retries)
	}
}

// Each node's first three answers are refusals, which takes a retry after three seconds or more.
func TestOnlyChartsWithNoRetryForGiveUpSoon(t *testing.T) {
	chart := func(c *Client) error {
		_, err := c.Chart(t.Context(), &ChartRequest{})
		return err
	}
	for name, c := range map[string]struct {
		retryFor time.Duration
		call     func(*Client) error
		want     Code
	}{
		"a chart":          {0, chart, Overloaded},
		"a chart, told to": {DefaultRetryFor, chart, BadRequest},
		"a write":          {0, func(c *Client) error { _, err := c.Write(t.Context(), []byte("m a=1"), WriteOptions{}); return err }, BadRequest},
		"an export":        {0, func(c *Client) error { _, err := c.Export(t.Context(), Scope{}); return err }, BadRequest},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var seen atomic.Int64
			n := newFakeNode(t, func(w http.ResponseWriter, r *http.Request) {
				_, _ = io.Copy(io.Discard, r.Body)
				if seen.Add(1) <= 3 {
					overloaded("1")(w, r)
				} else {
					refuseWith(http.StatusBadRequest, `{"code":"bad_request","message":"it got through"}`)(w, r)
				}
			})
			if err := c.call(connect(t, Config{RetryFor: c.retryFor}, n)); !errors.Is(err, c.want) {
				t.Errorf("after %d requests: %v", seen.Load(), err)
			}
		})
	}
}
