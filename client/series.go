package client

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/model/series"
)

// Series is a name and a set of labels.
type Series struct {
	Name   string            `json:"name"`
	Labels map[string]string `json:"labels,omitempty"`
	Type   Type              `json:"type,omitempty"` // Text, or empty for numbers; but see Deletion
}

// Type chooses between a field's numbers and its text, which are two series. Left empty, it means both in an export, in
// states, and in an aggregate of only Count, First and Last. Elsewhere it means the numbers.
type Type string

// The other choices.
const (
	Number Type = "number"
	Text   Type = "text"
	All    Type = "all"
	// Stale is the field's stale markers from Prometheus, as points with the value 0. Only Export, bulk writes and Replace take
	// it, so that a series can be copied with the ends of its values. All does not include it.
	Stale Type = "stale"
)

func publicSeries(s series.Series) Series {
	public := Series{Name: series.Field(s.Name), Labels: maps.Collect(series.Labels(s.Device))}
	if series.IsText(s.Name) {
		public.Type = Text
	} else if series.IsStale(s.Name) {
		public.Type = Stale
	}
	return public
}

func (s Series) canonical() series.Series {
	switch s.Type {
	case Text:
		s.Name += series.TextMark
	case Stale:
		s.Name += series.StaleMark
	}
	return series.Series{Name: s.Name, Device: series.NewDevice(s.Labels)}
}

// String returns the selector that spells out the series, such as power{turbine="T7"}.
func (s Series) String() string { return s.canonical().String() }

// Time is one end of a range: integer Unix nanoseconds, RFC 3339, "now" or a form like "now-1h".
// The node's clock decides what now is.
type Time string

// Nanos returns the Time that many nanoseconds after the Unix epoch.
func Nanos(t int64) Time { return Time(strconv.FormatInt(t, 10)) }

// At returns t as a Time.
func At(t time.Time) Time { return Time(t.UTC().Format(time.RFC3339Nano)) }

// MarshalJSON writes nanoseconds as a number, and any other form as a string.
func (t Time) MarshalJSON() ([]byte, error) {
	if n, err := strconv.ParseInt(string(t), 10, 64); err == nil {
		return strconv.AppendInt(nil, n, 10), nil
	}
	return json.Marshal(string(t))
}

// Filter picks series for a look-up. Its zero value picks all those of numbers.
type Filter struct {
	Selectors        []string
	Start, End       Time // only series with points in [Start, End)
	Limit            int  // 0 for the node's default
	Type             Type
	Snapshot, Within string // as in a Scope
	Held             bool   // also series whose points have all expired, while the last value still holds
	After            string // in LabelValues, to go on from the last value of a truncated list
}

func (f Filter) query() url.Values {
	q := url.Values{"match": f.Selectors, "type": {string(cmp.Or(f.Type, Number))}}
	for name, value := range map[string]string{"start": string(f.Start), "end": string(f.End), "snapshot": f.Snapshot, "within": f.Within, "after": f.After} {
		if value != "" {
			q.Set(name, value)
		}
	}
	if f.Held {
		q.Set("held", "true")
	}
	if f.Limit != 0 {
		q.Set("limit", strconv.Itoa(f.Limit))
	}
	return q
}

// SeriesList is the answer to a look-up, sorted by name and then labels.
type SeriesList struct {
	Snapshot  string   `json:"snapshot"`
	Series    []Series `json:"series"`
	Truncated bool     `json:"truncated"` // more series match than the limit allows
}

// Series lists the series that f picks.
func (c *Client) Series(ctx context.Context, f Filter) (*SeriesList, error) {
	list := &SeriesList{}
	if err := c.getJSON(ctx, "/api/v1/series", f.query(), list); err != nil {
		return nil, err
	}
	return list, nil
}

// Names is the answer to a look-up of label names or values, sorted.
type Names struct {
	Snapshot  string   `json:"snapshot"`
	Names     []string `json:"names"`
	Truncated bool     `json:"truncated"` // there may be more: the limit, or the node's limit on series, was reached
}

// Labels lists the label names of the series that f picks.
func (c *Client) Labels(ctx context.Context, f Filter) (*Names, error) {
	return c.names(ctx, "/api/v1/labels", f)
}

// LabelValues lists one label's values among the series that f picks. The label __name__ lists their names.
func (c *Client) LabelValues(ctx context.Context, label string, f Filter) (*Names, error) {
	segment := strings.ReplaceAll(url.PathEscape(label), ".", "%2E") // or ".." would be a step up
	return c.names(ctx, "/api/v1/labels/"+segment+"/values", f)
}

func (c *Client) names(ctx context.Context, path string, f Filter) (*Names, error) {
	var answer struct {
		Snapshot       string
		Labels, Values []string
		Truncated      bool
	}
	if err := c.getJSON(ctx, path, f.query(), &answer); err != nil {
		return nil, err
	}
	return &Names{answer.Snapshot, append(append([]string{}, answer.Labels...), answer.Values...), answer.Truncated}, nil
}
