package load

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strconv"

	"github.com/shardline/shardline/check/history"
	"github.com/shardline/shardline/internal/api/arrowio"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
)

// AgingSelector selects the series for which a retention rule of some years may be set.
const AgingSelector = `{_measurement="aging"}`

// naming spells the series of one board. Its label is unique to the run, so runs can share a cluster.
type naming struct {
	measurement, board string
	many               bool    // its devices have history.ManyFields
	viewer             *viewer // if the requests are refreshes
}

func namingOf(run string, board int) naming {
	n := naming{measurement: "check", board: fmt.Sprintf("%s-%d", run, board)}
	if history.Aging(board) {
		n.measurement = "aging"
	}
	return n
}

func (n naming) fields() int {
	if n.many {
		return history.ManyFields
	}
	return history.Fields
}

func (n naming) series() history.Series { return history.Series(history.Devices * n.fields()) }

type object struct {
	Name   string            `json:"name"`
	Labels map[string]string `json:"labels"`
}

func (n naming) object(s history.Series) object {
	return object{"f" + strconv.Itoa(s.Field()), map[string]string{"_measurement": n.measurement, "board": n.board, "device": strconv.Itoa(s.Device())}}
}

func (n naming) selector() string { return fmt.Sprintf("{board=%q}", n.board) }

// parse returns the series that a text in an error names, or -1.
func (n naming) parse(text string) history.Series {
	for s := range n.series() {
		if text == fmt.Sprintf(`f%d{_measurement=%q,board=%q,device="%d"}`, s.Field(), n.measurement, n.board, s.Device()) {
			return s
		}
	}
	return -1
}

func (n naming) find(o object) history.Series {
	for s := range n.series() {
		if want := n.object(s); o.Name == want.Name && maps.Equal(o.Labels, want.Labels) {
			return s
		}
	}
	return -1
}

func (n naming) lineProtocol(points []history.Point) []byte {
	var body []byte
	for i, p := range points {
		if i == 0 || points[i-1].Line != p.Line {
			body = fmt.Appendf(body, "%s,board=%s,device=%d ", n.measurement, n.board, p.S.Device())
		}
		body = fmt.Appendf(body, "f%d=%s", p.S.Field(), strconv.FormatFloat(p.V, 'g', -1, 64))
		if i+1 < len(points) && points[i+1].Line == p.Line {
			body = append(body, ',')
		} else {
			body = fmt.Appendf(body, " %d\n", p.T)
		}
	}
	return body
}

// arrow encodes points, with a row for each run of one series.
func (n naming) arrow(points []history.Point) []byte {
	var body bytes.Buffer
	w := arrowio.NewWriter(&body, arrowio.Header{})
	var t []int64
	var v []float64
	for i, p := range points {
		t, v = append(t, p.T), append(v, p.V)
		if i+1 == len(points) || points[i+1].S != p.S {
			o := n.object(p.S)
			must(w.WritePoints(series.Series{Name: o.Name, Device: series.NewDevice(o.Labels)}, t, v))
			t, v = t[:0], v[:0]
		}
	}
	must(w.Close())
	return body.Bytes()
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}

func (n naming) readBody(op *history.Op) []byte {
	var asked []any
	for s := range n.series() {
		if op.Objects != 0 && op.Asks(s) {
			asked = append(asked, n.object(s))
		}
	}
	if asked == nil {
		asked = []any{n.selector()}
	}
	request := map[string]any{"series": asked, "start": op.Start, "end": op.End}
	if op.Kind == history.Chart {
		request["method"], request["points"] = op.Method, op.Points
	}
	if op.Step != 0 {
		request["grid"], request["start"], request["end"] = true, op.Asked[0], op.Asked[1]
	}
	if op.Gaps > 0 {
		request["gaps"] = op.Gaps.String()
	}
	if op.Neighbours {
		request["neighbours"] = true
	}
	if op.Kind == history.Aggregate {
		addAggregation(request, op.Question)
	}
	if op.At != "" {
		request["snapshot"] = op.At
	}
	if op.Refresh && len(n.viewer.lines) > 0 {
		request["held"] = n.viewer.held()
	}
	body, err := json.Marshal(request)
	must(err)
	return body
}

// decode fills in an answer, and reports what is wrong with its form.
func (n naming) decode(op *history.Op, r reply, body []byte) error {
	op.Status = r.status
	if op.Kind == history.InfluxQL {
		return n.decodeInfluxQL(op, body)
	}
	if op.Batch != 0 {
		var err error
		op.Replays, err = strconv.Atoi(r.header.Get("X-Shardline-Replays"))
		if err != nil {
			op.Replays = -1
			if r.status == http.StatusNoContent {
				return errors.New("no replay count")
			}
		}
	}
	switch r.status {
	case http.StatusNoContent:
		return nil
	case http.StatusOK:
		op.Digest = digestOf(body)
		decode := n.decodeJSON
		if op.Arrow || op.Kind == history.Export {
			decode = n.decodeArrow
		} else if op.Refresh {
			decode = n.decodeCompact
		} else if op.Kind == history.Lookup {
			decode = n.decodeLookup
		} else if op.Kind == history.Aggregate {
			decode = n.decodeAggregates
		}
		return errors.Join(decode(op, body), checkLines(op))
	}
	if err := n.decodeError(op, body); err != nil {
		return err
	}
	if r.status == http.StatusServiceUnavailable && (op.Batch != 0 || op.Code == "overloaded") && r.header.Get("Retry-After") == "" {
		return errors.New("no Retry-After")
	}
	return nil
}

func digestOf(body []byte) string {
	digest := sha256.Sum256(body)
	return hex.EncodeToString(digest[:12])
}

func (n naming) decodeJSON(op *history.Op, body []byte) error {
	var answer struct {
		Snapshot string
		chart.Grid
		Series []struct {
			object
			Raw  int64 `json:"raw_points"`
			T    []int64
			V    []float64
			Gaps []history.Gap

			Before, After *chart.Point
		}
	}
	if err := json.Unmarshal(body, &answer); err != nil {
		return err
	}
	op.Snapshot = answer.Snapshot
	for _, s := range answer.Series {
		op.Lines = append(op.Lines, history.Line{S: n.find(s.object), Raw: s.Raw, T: s.T, V: s.V, Gaps: s.Gaps, Before: s.Before, After: s.After})
	}
	return checkRange(op, answer.Grid)
}

func checkRange(op *history.Op, got chart.Grid) error {
	if got != op.Drawn() {
		return fmt.Errorf("the range is %+v, want %+v", got, op.Drawn())
	}
	return nil
}

func (n naming) decodeArrow(op *history.Op, body []byte) error {
	in, err := arrowio.NewReader(bytes.NewReader(body))
	if err != nil {
		return err
	}
	op.Snapshot = in.Header.Snapshot
	for {
		row, err := in.Next()
		if errors.Is(err, io.EOF) {
			return checkRange(op, chart.Grid{Start: in.Header.Start, End: in.Header.End, Step: in.Header.Step})
		} else if err != nil {
			return err
		}
		s := n.find(object{row.Series.Name, maps.Collect(series.Labels(row.Series.Device))})
		if op.Kind == history.Chart || len(op.Lines) == 0 || op.Lines[len(op.Lines)-1].S != s {
			op.Lines = append(op.Lines, history.Line{S: s, Raw: row.RawPoints})
		}
		line := &op.Lines[len(op.Lines)-1]
		line.T, line.V = append(line.T, row.T...), append(line.V, row.V...)
		if op.Kind == history.Export {
			line.Raw = int64(len(line.T))
		}
	}
}

func checkLines(op *history.Op) error {
	if op.Snapshot == "" {
		return errors.New("no snapshot")
	}
	for i, line := range op.Lines {
		if line.S < 0 || !op.Asks(line.S) || i > 0 && line.S <= op.Lines[i-1].S || len(line.T) != len(line.V) {
			return fmt.Errorf("series %d of the answer is unasked, out of order or uneven", i)
		}
		for j, t := range line.T {
			if t < op.Start || t >= op.End || j > 0 && t <= line.T[j-1] {
				return fmt.Errorf("time %d of series %d is out of range, out of order or repeated", t, line.S)
			}
		}
	}
	return nil
}

func (n naming) decodeError(op *history.Op, body []byte) error {
	var answer struct {
		Code, Message string
		RefusedCount  int `json:"refused_count"`
		Refused       []struct {
			Line           int
			Reason, Series string
			T              int64
		}
		Unreachable []struct {
			Series     string
			Start, End int64
		}
	}
	if err := json.Unmarshal(body, &answer); err != nil {
		return fmt.Errorf("%w in %.200q", err, body)
	}
	op.Code, op.Error, op.RefusedCount = answer.Code, answer.Message, answer.RefusedCount
	for _, r := range answer.Refused {
		op.Refused = append(op.Refused, history.Refusal{Line: r.Line, Reason: r.Reason, S: n.parse(r.Series), T: r.T})
	}
	for _, u := range answer.Unreachable {
		s := n.parse(u.Series)
		if s < 0 && u.Series != n.selector() {
			return fmt.Errorf("%s is unreachable, but was not asked for", u.Series)
		}
		op.Unreachable = append(op.Unreachable, history.Range{S: s, Start: u.Start, End: u.End})
	}
	return nil
}
