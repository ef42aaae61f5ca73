package api

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
)

// jsonWeight is about the memory that a byte of JSON takes once it is parsed.
const jsonWeight = 8

// scopeJSON is the body of an export.
type scopeJSON struct {
	Series   []json.RawMessage `json:"series"`
	Start    scalar            `json:"start"`
	End      scalar            `json:"end"`
	Snapshot string            `json:"snapshot"`
	Timeout  string            `json:"timeout"`
	Type     string            `json:"type"`
	Within   string            `json:"within"`

	parsing *parsing // may be nil
}

func (in *scopeJSON) parsedIn(p *parsing) { in.parsing = p }

// chartJSON is the body of a chart request.
type chartJSON struct {
	scopeJSON

	Points scalar `json:"points"`
	Method string `json:"method"`
	Gaps   scalar `json:"gaps"`
	Grid   bool   `json:"grid"`
	Align  bool   `json:"align"`
	Held   string `json:"held"`

	Neighbours bool `json:"neighbours"`
}

// scalar is a JSON string, or the text of any other value, so that no nanosecond passes through a float.
// It is empty if absent or null.
type scalar string

func (s *scalar) UnmarshalJSON(text []byte) error {
	if text[0] == '"' || text[0] == 'n' {
		return json.Unmarshal(text, (*string)(s))
	}
	*s = scalar(text)
	return nil
}

// readQuery decodes a query's body into dst, and parses that as of now. Both have the body's memory and its turn.
func readQuery[Q any](s *server, w *response, r *http.Request, dst any, parse func(now time.Time) (Q, error)) (query Q, now time.Time, err error) {
	in, err := s.open(w, r, maxQueryBytes)
	if err != nil {
		return query, now, err
	}
	defer in.close()
	text, err := in.readAll(r.Context(), nil, jsonWeight)
	if err != nil {
		return query, now, err
	}
	err = s.parseQuery(w, isWeighty(text, `\u007`), func(p *parsing) (err error) {
		if scope, ok := dst.(interface{ parsedIn(*parsing) }); ok {
			scope.parsedIn(p)
		}
		if err = decodeStrictly(text, dst, "body"); err == nil {
			now = time.Now()
			query, err = parse(now)
		}
		return err
	})
	return query, now, err
}

// decodeStrictly refuses unknown fields: a misspelt "snapshot" would silently read another one.
func decodeStrictly(text []byte, dst any, where string) error {
	if !utf8.Valid(text) { // the decoder would put U+FFFD in, and so name another series
		return badField(where, "it is not UTF-8")
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(dst)
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		field := strings.TrimPrefix(strings.TrimPrefix(wrong.Field, "scopeJSON."), "windowsJSON.")
		if where != "body" || field == "" {
			field = strings.TrimSuffix(where+"."+field, ".")
		}
		return badField(field, "it cannot be a JSON %s", wrong.Value)
	}
	switch {
	case errors.Is(err, io.EOF):
		return badField(where, "it is empty, and must be a JSON object")
	case err != nil:
		return badField(where, "%.200s", strings.TrimPrefix(err.Error(), "json: "))
	case len(bytes.TrimSpace(text[decoder.InputOffset():])) > 0:
		return badField(where, "more text follows the JSON object")
	default:
		return nil
	}
}

const (
	stepGaps = "step" // asks for the gaps that would show on the chart
	autoGaps = "auto" // and for only those of them that are outages for their series
)

func (in *chartJSON) parse(now time.Time) (*chart.Request, error) {
	scope, err := in.parseBounded(now)
	if err != nil {
		return nil, err
	}
	if scope.Kinds != series.OnlyText {
		scope.Kinds = series.OnlyNumbers
	}
	req := &chart.Request{
		Scope: *scope, Method: cmp.Or(chart.Method(in.Method), chart.LTTB), Points: chart.DefaultPoints, Grid: in.Grid, Neighbours: in.Neighbours,
	}
	fewest := req.Method.MinPoints()
	if fewest == 0 {
		return nil, badField("method", "%.32q is not one of lttb, lttb-time and m4", in.Method)
	}
	if in.Points != "" {
		// Only the budget limits points, so a number past int64 stands for the largest.
		req.Points, err = strconv.Atoi(string(in.Points))
		if errors.Is(err, strconv.ErrSyntax) || req.Points < fewest {
			return nil, badField("points", "%s needs an integer of at least %d, and got %.32s", req.Method, fewest, in.Points)
		}
	}
	if in.Align {
		var ok bool
		req.Start, req.End, ok = chart.AlignColumns(req.Start, req.End, req.Points)
		if !ok || req.Method != chart.M4 || req.Grid {
			return nil, badField("align", "it needs the method m4, no grid, and a range that stays within 1677 to 2262")
		}
	}
	if in.Gaps == autoGaps || in.Gaps == stepGaps {
		req.GapNanos = req.VisibleGap()
	} else if in.Gaps != "" {
		req.GapNanos, err = parseNanos(in.Gaps)
		if err != nil {
			return nil, badField("gaps", "%.32q is not \"auto\", \"step\", a positive duration such as \"10m\", or an integer of nanoseconds", in.Gaps)
		}
	}
	return req, nil
}

// parseBounded is parse for a request that needs both ends of its range.
func (in *scopeJSON) parseBounded(now time.Time) (*chart.Scope, error) {
	scope, err := in.parse(now)
	switch {
	case err != nil:
		return nil, err
	case in.Start == "":
		return nil, badField("start", "it is missing")
	case in.End == "":
		return nil, badField("end", "it is missing")
	}
	return scope, nil
}

func (in *scopeJSON) parse(now time.Time) (*chart.Scope, error) {
	scope, err := parseSettings(string(in.Start), string(in.End), in.Snapshot, in.Timeout, now)
	if err != nil {
		return nil, err
	}
	if len(in.Series) == 0 {
		return nil, badField("series", "it must list at least one selector or series")
	}
	selectors := selectorList{scope: scope, parsing: in.parsing}
	for i, item := range in.Series {
		where := "series[" + strconv.Itoa(i) + "]"
		switch item[0] {
		case '"':
			var text string
			_ = json.Unmarshal(item, &text) // the whole body has been checked
			err = selectors.add(text, where)
		case '{':
			err = selectors.addObject(item, where)
		default:
			err = errors.New("it must be a selector, an object with name and labels, or a formula")
		}
		if err != nil {
			return nil, orBadRequest(err, where)
		}
	}
	return scope, cmp.Or(selectors.narrow(in.Within), setKinds(scope, in.Type, series.NumbersAndText))
}

// selectorList prices selectors and patterns as it adds them to a scope, so that a request is refused before they are all compiled.
type selectorList struct {
	scope   *chart.Scope
	texts   []string // those of formulas too
	fields  []string // where each came from
	bytes   int
	budget  selector.Budget
	parsing *parsing
}

func (l *selectorList) add(text, field string) error {
	l.scope.Selectors = append(l.scope.Selectors, text)
	return l.price(text, field)
}

func (l *selectorList) price(text, field string) error {
	l.bytes += len(text)
	if l.bytes > maxSelectorBytes || len(l.texts) == maxSelectors {
		return badField(field, "a request may have at most %d selectors, of %d bytes in all", maxSelectors, maxSelectorBytes)
	}
	if err := l.budget.AddSelectors(text); err != nil {
		return badField(field, "%.100q is refused: %v", text, err)
	}
	l.texts, l.fields = append(l.texts, text), append(l.fields, field)
	return l.parsing.pause(l.scope)
}

// compile checks the syntax of all that were added.
func (l *selectorList) compile() error {
	for i, text := range l.texts {
		if _, err := selector.Parse(text); err != nil {
			return badField(l.fields[i], "%.100q is not a valid selector: %.300s", text, err.Error())
		}
		if err := l.parsing.pause(l.scope); err != nil {
			return err
		}
	}
	return nil
}

// parseSettings reads all of a scope but its series. The range defaults to all time.
func parseSettings(start, end, snapshot, timeout string, now time.Time) (scope *chart.Scope, err error) {
	scope = &chart.Scope{Snapshot: snapshot, Timeout: chart.DefaultTimeout}
	scope.Start, err = parseTime(start, now, math.MinInt64)
	if err != nil {
		return nil, badField("start", "%v", err)
	}
	scope.End, err = parseTime(end, now, math.MaxInt64)
	if err != nil {
		return nil, badField("end", "%v", err)
	}
	if scope.End <= scope.Start {
		return nil, badField("end", "it must be after start, but start is %d and end is %d", scope.Start, scope.End)
	}
	if timeout != "" {
		scope.Timeout, err = chart.ParseDuration(timeout)
		if err != nil || scope.Timeout <= 0 || scope.Timeout > chart.MaxTimeout {
			return nil, badField("timeout", "%.32q is not a positive duration of at most %s, such as \"5s\"", timeout, chart.MaxTimeout)
		}
	}
	return scope, nil
}

func parseTime(text string, now time.Time, absent int64) (int64, error) {
	if text == "" {
		return absent, nil
	}
	return chart.ParseTime(text, now)
}
