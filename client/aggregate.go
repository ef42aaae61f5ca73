package client

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/shardline/shardline/internal/api/arrowio"
)

// Function is something to know about the points of a window.
type Function string

// The functions. Sum and Mean are the exact number, rounded once. Min and Max choose the earliest point on a tie.
const (
	Count Function = "count"
	Sum   Function = "sum"
	Mean  Function = "mean"
	Min   Function = "min"
	Max   Function = "max"
	First Function = "first"
	Last  Function = "last"
	// TimeWeightedMean is the mean of the straight lines between a series' points, so that a burst of them counts only for its time.
	TimeWeightedMean Function = "time_weighted_mean"
	// Increase adds up a counter's rises from one point to the next, and so passes over its resets.
	Increase Function = "increase"
	// Coverage is the share of a window in which a value holds. It needs Previous.
	Coverage Function = "coverage"
	Median   Function = "median"
	// The percentiles go by the nearest rank.
	P5  Function = "p5"
	P10 Function = "p10"
	P25 Function = "p25"
	P75 Function = "p75"
	P90 Function = "p90"
	P95 Function = "p95"
	// Stddev is that of a sample, so a lone point has none.
	Stddev Function = "stddev"
	// MeanAngle is the mean direction of values in degrees, from 0 up to 360. Directions that cancel have none.
	MeanAngle Function = "mean_angle"
	// Energy is the area under the lines of TimeWeightedMean, in hours times the value. It brings each window that a line passes.
	Energy Function = "energy"
)

// AggregateRequest asks for functions of each series in a Scope, whose range is all time by default.
type AggregateRequest struct {
	Scope
	Every     time.Duration // the length of the windows, which count from the epoch; 0 makes the range one window
	Functions []Function
	// Period, in place of Every, is a length such as 1d, 1w, 3mo or 1y.
	Period string
	// Timezone, such as Europe/Vienna or +01:00, makes the windows follow that zone's clocks and calendar.
	Timezone string
	// By, unless nil, merges the series that share their name and these labels. An empty list merges all of a name.
	By []string
	// Each, with By, first reduces every series to one value for each window. Functions then go across the series of a group.
	Each Function
	// Previous has each point's value hold until the next, and needs a Start and an End. TimeWeightedMean is then that of the held
	// value, and a window comes if a value holds in it. Where its Count is zero, so are its functions of points.
	Previous bool
	Hold     time.Duration // the longest that a value holds, with Previous, Bins or TimeWeightedMean; see Forever
	Bins     Bins          // in place of windows
	// Where, such as "wind > 3", keeps the points at whose device and time it holds. The selectors then choose devices, and Fields
	// names the series to aggregate.
	Where  string
	Fields []string
}

// Bins groups each series' points by the value of a field of their device, as it holds at their times. Bin k begins at k times
// Width, in decimal: with a Width of 0.1, 5.6 is in bin 56.
type Bins struct {
	Of    string  `json:"of"`
	Width float64 `json:"width"`
}

// Windows is the windows of one series that have points. A function that was not asked for is nil.
type Windows struct {
	Series
	T      []int64   `json:"t"`             // each window's start, or the range's if that is later
	Bin    []int64   `json:"bin,omitempty"` // in place of T
	Count  []int64   `json:"count,omitempty"`
	Sum    Sums      `json:"sum,omitempty"`
	Mean   []float64 `json:"mean,omitempty"`
	Min    []float64 `json:"min,omitempty"`
	MinT   []int64   `json:"min_t,omitempty"`
	Max    []float64 `json:"max,omitempty"`
	MaxT   []int64   `json:"max_t,omitempty"`
	First  []float64 `json:"first,omitempty"`
	FirstT []int64   `json:"first_t,omitempty"`
	Last   []float64 `json:"last,omitempty"`
	LastT  []int64   `json:"last_t,omitempty"`

	TimeWeightedMean []float64 `json:"time_weighted_mean,omitempty"`
	Increase         Sums      `json:"increase,omitempty"`
	Coverage         []float64 `json:"coverage,omitempty"`
	Median           []float64 `json:"median,omitempty"`
	P5               []float64 `json:"p5,omitempty"`
	P10              []float64 `json:"p10,omitempty"`
	P25              []float64 `json:"p25,omitempty"`
	P75              []float64 `json:"p75,omitempty"`
	P90              []float64 `json:"p90,omitempty"`
	P95              []float64 `json:"p95,omitempty"`
	Stddev           Sums      `json:"stddev,omitempty"`
	MeanAngle        Sums      `json:"mean_angle,omitempty"`
	Energy           Sums      `json:"energy,omitempty"`

	// Text has these in place of First and Last.
	FirstText []string `json:"first_text,omitempty"`
	LastText  []string `json:"last_text,omitempty"`
}

// Column returns the values of any function but Count, and their times if they are stored points.
func (w *Windows) Column(f Function) (values []float64, times []int64) {
	switch f {
	case Min:
		return w.Min, w.MinT
	case Max:
		return w.Max, w.MaxT
	case First:
		return w.First, w.FirstT
	case Last:
		return w.Last, w.LastT
	case Sum:
		values = w.Sum
	case Mean:
		values = w.Mean
	case TimeWeightedMean:
		values = w.TimeWeightedMean
	case Increase:
		values = w.Increase
	case Coverage:
		values = w.Coverage
	case Median:
		values = w.Median
	case P5:
		values = w.P5
	case P10:
		values = w.P10
	case P25:
		values = w.P25
	case P75:
		values = w.P75
	case P90:
		values = w.P90
	case P95:
		values = w.P95
	case Stddev:
		values = w.Stddev
	case Energy:
		values = w.Energy
	case MeanAngle:
		values = w.MeanAngle
	}
	return values, nil
}

// Sums has a NaN for each sum that lies beyond float64.
type Sums []float64

// UnmarshalJSON reads null as NaN.
func (s *Sums) UnmarshalJSON(text []byte) error {
	var sums []*float64
	err := json.Unmarshal(text, &sums)
	*s = make(Sums, len(sums))
	for i, sum := range sums {
		(*s)[i] = math.NaN()
		if sum != nil {
			(*s)[i] = *sum
		}
	}
	return err
}

// Aggregates is a whole answer, sorted by name and then labels.
type Aggregates struct {
	Snapshot string    `json:"snapshot"`
	Start    int64     `json:"start"`
	End      int64     `json:"end"`
	Series   []Windows `json:"series"`
	Cost     Cost      `json:"-"`
}

// Aggregate returns the whole answer or an error, never a part.
func (c *Client) Aggregate(ctx context.Context, req *AggregateRequest) (*Aggregates, error) {
	r, err := c.aggregate(ctx, req, "application/json")
	if err != nil {
		return nil, err
	}
	defer r.release()
	result := &Aggregates{Cost: r.cost()}
	if err := result.decode(r.body.Bytes()); err != nil {
		return nil, fmt.Errorf("decode the aggregates from %s: %w", r.node.url, err)
	}
	return result, nil
}

// CopyAggregates writes the answer to w as the node sent it, as Arrow or else JSON, once all of it has arrived.
func (c *Client) CopyAggregates(ctx context.Context, w io.Writer, req *AggregateRequest, asArrow bool) (Cost, error) {
	accept := "application/json"
	if asArrow {
		accept = arrowio.ContentType
	}
	r, err := c.aggregate(ctx, req, accept)
	if err != nil {
		return Cost{}, err
	}
	defer r.release()
	return copyWhole(w, r)
}

func (c *Client) aggregate(ctx context.Context, req *AggregateRequest, accept string) (*reply, error) {
	_, body := req.bodyFor(req.Scope)
	call, err := body.call("/api/v1/aggregate", accept)
	if err != nil {
		return nil, err
	}
	return c.do(ctx, call)
}

func (b *requestBody) setWindows(every time.Duration, period, timezone string) {
	if b.Timezone = timezone; period != "" {
		b.Every = period
	} else if every != 0 {
		b.Every = int64(every)
	}
}

func (r *AggregateRequest) bodyFor(scope Scope) (string, *requestBody) {
	body := (&ChartRequest{Scope: scope}).body()
	body.Functions, body.By, body.Each, body.Hold, body.Bins = r.Functions, r.By, r.Each, r.Hold, r.Bins
	body.Where, body.Fields = r.Where, r.Fields
	if body.setWindows(r.Every, r.Period, r.Timezone); r.Previous {
		body.Interpolate = "previous"
	}
	return "aggregate", body
}
