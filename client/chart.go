package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/shardline/shardline/internal/api/arrowio"
	"github.com/shardline/shardline/internal/format/compact"
	"github.com/shardline/shardline/internal/model/chart"
)

// Method is a way to choose the points of a chart.
type Method string

// The sampling methods.
const (
	LTTB     Method = "lttb"
	LTTBTime Method = "lttb-time"
	M4       Method = "m4"
)

// Scope says which points a request is about.
type Scope struct {
	Selectors  []string      // bring the matches that have points in the range
	Series     []Series      // always come, empty if need be
	Derived    []Derived     // bring those of their series that have points in the range
	Start, End Time          // the range is [Start, End)
	Snapshot   string        // an earlier answer's, or "" for a fresh one
	Timeout    time.Duration // how long the cluster may try to reach the data; 0 for its default
	Type       Type          // not in a chart
	Within     string        // if not empty, a selector that every series of the answer must match
	// PageBytes, if positive, makes a longer answer OverBudget, and so keeps pages small. One that cannot be divided may be longer.
	PageBytes int
}

// ChartRequest asks for a chart of each series in a Scope.
type ChartRequest struct {
	Scope
	Method Method        // LTTB by default
	Points int           // 1,500 by default
	Gaps   time.Duration // if positive, also find the gaps between raw points that are longer than this
	// Grid draws LTTBTime or M4 on steps that are fixed to the epoch. That is the cheapest chart of a long range, and a live
	// one holds still. The answer has the Step, and a slightly wider range.
	Grid  bool
	Align bool // for M4 off the grid: move the range on to whole columns that are fixed to the epoch
	// Neighbours asks for each line's Before and After. A selector then also brings series that have only a Before.
	Neighbours bool

	JSON, Arrow bool // have the answer sent so, and not in the compact encoding
	Discard     bool // read the answer to its end but return only its Cost, as a load generator would
}

type requestBody struct {
	Series   []any  `json:"series"`
	Start    Time   `json:"start,omitempty"`
	End      Time   `json:"end,omitempty"`
	Snapshot string `json:"snapshot,omitempty"`
	Within   string `json:"within,omitempty"`
	Timeout  string `json:"timeout,omitempty"`
	Method   Method `json:"method,omitempty"`
	Points   int    `json:"points,omitempty"`
	Gaps     int64  `json:"gaps,omitempty"`
	Grid     bool   `json:"grid,omitempty"`
	Align    bool   `json:"align,omitempty"`
	Held     []byte `json:"held,omitempty"`

	Neighbours bool       `json:"neighbours,omitempty"`
	Every      any        `json:"every,omitempty"`
	Timezone   string     `json:"timezone,omitempty"`
	By         []string   `json:"by,omitzero"`
	Functions  []Function `json:"functions,omitempty"`

	Interpolate string        `json:"interpolate,omitempty"`
	Hold        time.Duration `json:"hold,omitempty"`
	MinLength   time.Duration `json:"min_length,omitempty"`
	Each        Function      `json:"each,omitempty"`
	Bins        Bins          `json:"bins,omitzero"`
	Type        Type          `json:"type,omitempty"`
	Where       string        `json:"where,omitempty"`
	Fields      []string      `json:"fields,omitempty"`

	pageBytes int
}

func seriesItems(selectors []string, exact []Series) []any {
	items := make([]any, 0, len(selectors)+len(exact))
	for _, selector := range selectors {
		items = append(items, unlessBadText(selector, selector))
	}
	for _, s := range exact {
		texts := slices.AppendSeq(slices.AppendSeq([]string{s.Name}, maps.Keys(s.Labels)), maps.Values(s.Labels))
		items = append(items, unlessBadText(s, texts...))
	}
	return items
}

// unlessBadText returns item if all of its texts are UTF-8. In others, package json would put U+FFFD, and so name another series.
func unlessBadText(item any, texts ...string) any {
	if i := slices.IndexFunc(texts, func(text string) bool { return !utf8.ValidString(text) }); i >= 0 {
		return badText(texts[i])
	}
	return item
}

// badText fails the request that has it.
type badText string

func (t badText) MarshalJSON() ([]byte, error) {
	return nil, &Error{Status: http.StatusBadRequest, Code: BadRequest, Message: fmt.Sprintf("series: %q is not UTF-8", string(t))}
}

const chartPath = "/api/v1/chart"

func (r *ChartRequest) body() *requestBody {
	body := &requestBody{
		Series: seriesItems(r.Selectors, r.Series),
		Start:  r.Start, End: r.End, Snapshot: r.Snapshot, Method: r.Method, Points: r.Points, Gaps: int64(r.Gaps), Align: r.Align,
		Grid: r.Grid, Neighbours: r.Neighbours, Type: r.Type, Within: r.Within, pageBytes: r.PageBytes,
	}
	for _, d := range r.Derived {
		body.Series = append(body.Series, unlessBadText(d, slices.AppendSeq([]string{d.Name, d.Expr, d.Devices, d.Where}, maps.Values(d.With))...))
	}
	if r.Timeout != 0 {
		body.Timeout = r.Timeout.String()
	}
	return body
}

func (b *requestBody) call(path, accept string) (*call, error) {
	body, err := json.Marshal(b)
	return &call{method: http.MethodPost, path: path, contentType: "application/json", accept: accept, body: body, awaited: true, pageBytes: b.pageBytes}, err
}

// Gap is the two raw points on either side of a long silence.
type Gap struct {
	T [2]int64   `json:"t"`
	V [2]float64 `json:"v"`
}

// Point is a stored point.
type Point struct {
	T int64   `json:"t"`
	V float64 `json:"v"`
}

// Line is the chart of one series.
type Line struct {
	Series
	RawPoints int64     `json:"raw_points"` // how many points the range holds
	T         []int64   `json:"t"`          // Unix nanoseconds
	V         []float64 `json:"v"`
	Gaps      []Gap     `json:"gaps,omitempty"`
	// The nearest raw point on each side of the range, if it was asked for and there is one.
	Before *Point `json:"before,omitempty"`
	After  *Point `json:"after,omitempty"`
}

// Cost is what an answer took. It may differ between equal answers.
type Cost struct {
	Node                            string // the URL that answered
	ServerTiming                    string // the Server-Timing header
	RawPoints, Points               int64
	Rounds, Requests, Nodes, Hedges int64
	MovedBytes, ReservedBytes       int64
	BodyBytes                       int64
	RequestBytes, Patched           int64 // of a Refresh: its size, and how many lines came as differences
}

// Chart is a whole answer, sorted by name and then labels.
type Chart struct {
	Snapshot string `json:"snapshot"`
	Start    int64  `json:"start"`
	End      int64  `json:"end"`
	Step     uint64 `json:"step,omitempty"` // in nanoseconds; zero unless the chart is on the grid
	Lines    []Line `json:"series"`
	Cost     Cost   `json:"-"`

	columns *columns
	// What Refresh needs.
	basis     chart.Basis
	keys      []uint64 // of each line
	timesOnly bool
}

// columns holds the points of all the lines of a chart.
type columns struct {
	t []int64
	v []float64
}

var spareColumns = sync.Pool{New: func() any { return new(columns) }}

// Release lets a later chart reuse the memory of this one's lines, which must not be used again.
// Calling it is optional.
func (c *Chart) Release() {
	if c.columns != nil {
		spareColumns.Put(c.columns)
	}
	c.columns, c.Lines, c.keys = nil, nil, nil
}

// Chart returns the whole answer or an error, never a part.
func (c *Client) Chart(ctx context.Context, req *ChartRequest) (*Chart, error) {
	r, err := c.chart(ctx, req, compact.ContentType+", "+arrowio.ContentType+";q=0.5")
	if err != nil {
		return nil, err
	}
	defer r.release()
	result := &Chart{Cost: r.cost()}
	switch {
	case req.Discard:
	case req.JSON:
		err = json.Unmarshal(r.body.Bytes(), result)
	case r.header.Get("Content-Type") == arrowio.ContentType:
		err = result.decodeArrow(r.body)
	default:
		err = result.decodeCompact(r.body.Bytes())
	}
	if err != nil {
		return nil, fmt.Errorf("decode the chart from %s: %w", r.node.url, err)
	}
	return result, nil
}

// CopyChart writes the answer to w as the node sent it, as Arrow or JSON, once all of it has arrived.
func (c *Client) CopyChart(ctx context.Context, w io.Writer, req *ChartRequest) (Cost, error) {
	r, err := c.chart(ctx, req, arrowio.ContentType)
	if err != nil {
		return Cost{}, err
	}
	defer r.release()
	if req.Discard {
		return r.cost(), nil
	}
	return copyWhole(w, r)
}

// copyWhole writes an answer to w, or nothing if it was cut short.
func copyWhole(w io.Writer, r *reply) (Cost, error) {
	if err := checkWhole(r); err != nil {
		return Cost{}, fmt.Errorf("the answer from %s: %w", r.node.url, err)
	}
	_, err := r.body.WriteTo(w)
	return r.cost(), err
}

// checkWhole finds an answer that was cut short and that a proxy has ended properly.
func checkWhole(r *reply) error {
	if r.header.Get("Content-Type") == arrowio.ContentType {
		return arrowio.CheckWhole(bytes.NewReader(r.body.Bytes()))
	}
	if !json.Valid(r.body.Bytes()) {
		return errors.New("it is cut short, or is not JSON")
	}
	return nil
}

// chart asks for the usual format, unless the request names another.
func (c *Client) chart(ctx context.Context, req *ChartRequest, usual string) (*reply, error) {
	accept := usual
	if req.JSON {
		accept = "application/json"
	} else if req.Arrow {
		accept = arrowio.ContentType
	}
	call, err := req.body().call(chartPath, accept)
	if err != nil {
		return nil, err
	}
	call.discards = req.Discard
	return c.do(ctx, call)
}

func (r *reply) cost() Cost {
	h := r.header
	return Cost{
		Node: r.node.url, ServerTiming: h.Get("Server-Timing"), BodyBytes: r.size,
		RawPoints: headerInt(h, "Raw-Points"), Points: headerInt(h, "Points"),
		Patched: headerInt(h, "Patched"),
		Rounds:  headerInt(h, "Rounds"), Requests: headerInt(h, "Requests"),
		Nodes: headerInt(h, "Nodes"), Hedges: headerInt(h, "Hedges"),
		MovedBytes: headerInt(h, "Moved-Bytes"), ReservedBytes: headerInt(h, "Reserved-Bytes"),
	}
}

// reserve gives the chart columns for so many points.
func (c *Chart) reserve(points int) {
	c.columns, _ = spareColumns.Get().(*columns)
	if cap(c.columns.t) < points {
		*c.columns = columns{t: make([]int64, 0, points), v: make([]float64, 0, points)}
	}
}

func (c *Chart) decodeCompact(body []byte) error {
	answer, err := compact.Parse(body, 0)
	if err != nil {
		return err
	}
	total := 0
	for i := range answer.Lines {
		total += answer.Lines[i].Points.Len()
	}
	c.reserve(total)
	used := 0
	c.apply(answer, func(points int) columns {
		used += points
		return columns{c.columns.t[used-points : used-points : used], c.columns.v[used-points : used-points : used]}
	})
	return nil
}

func (c *Chart) decodeArrow(body *bytes.Buffer) error {
	const pointBytes = 16
	c.reserve(body.Len() / pointBytes)
	in, err := arrowio.NewReader(body)
	if err != nil {
		return err
	}
	c.Snapshot, c.Start, c.End = in.Header.Snapshot, in.Header.Start, in.Header.End
	c.Step = in.Header.Step
	for t, v := c.columns.t[:0], c.columns.v[:0]; ; t, v = t[len(t):], v[len(v):] {
		row, err := in.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		t, v = append(t, row.T...), append(v, row.V...)
		line := Line{Series: publicSeries(row.Series), RawPoints: row.RawPoints, T: t[:len(t):len(t)], V: v[:len(v):len(v)]}
		line.Before, line.After = (*Point)(row.Before), (*Point)(row.After)
		for _, g := range row.Gaps {
			line.Gaps = append(line.Gaps, Gap{T: [2]int64{g.BeforeT, g.AfterT}, V: [2]float64{g.BeforeV, g.AfterV}})
		}
		c.Lines = append(c.Lines, line)
	}
}
