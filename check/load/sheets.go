package load

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"github.com/shardline/shardline/check/history"
	"github.com/shardline/shardline/internal/api/arrowio"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sim/sheet"
)

// bulkWidth lets a write of half a device's cells skip the log.
const bulkWidth = 4200

const deletePath = "/api/v1/admin/delete"

// edited is a sheet, and the requests that it has had.
type edited struct {
	sheet.Sheet

	mu                sync.Mutex
	begun, unanswered int
	writes            []sheet.Write
	deletes           []sheet.Delete
}

func newRand() *rand.Rand { return rand.New(rand.NewPCG(rand.Uint64(), 0)) }

// nextEdit returns the sheet for one more request, and that request's number on it.
func (l *Load) nextEdit(of *family) (*edited, int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if n := len(of.sheets); n > 0 {
		s := of.sheets[n-1]
		s.mu.Lock()
		defer s.mu.Unlock()
		if !sheet.Full(s.begun, s.unanswered) {
			s.begun++
			return s, s.begun
		}
	}
	name, widths, twins := "-", [...]int{3, bulkWidth, 1, 200}, 0
	if of.many {
		name, widths, twins = "-many-", [...]int{3, 1, 12, 1}, sheet.RowTwins
	}
	width := widths[len(of.sheets)%len(widths)]
	span := 10*time.Second + rand.N(3*time.Minute)
	s := &edited{begun: 1, Sheet: sheet.Sheet{
		Name: fmt.Sprint(l.run, name, len(of.sheets)), Width: width, Twins: twins,
		Base: time.Now().Add(-rand.N(48 * time.Hour)).UnixNano(), Step: int64(span) / int64(sheet.Blocks*width),
	}}
	of.sheets = append(of.sheets, s)
	return s, 1
}

// editSheet sends a few writes, deletes, replacements and reads within some milliseconds.
func (l *Load) editSheet(ctx context.Context, of *family) {
	var burst sync.WaitGroup
	for range 1 + rand.IntN(4) {
		burst.Go(func() {
			sleep(ctx, rand.N(10*time.Millisecond))
			s, number := l.nextEdit(of)
			switch choice := rand.IntN(7); {
			case choice == 6 && !l.client.Upgraded:
				l.replaceInSheet(s, s.NewReplace(newRand(), uint8(number)))
			case choice < 3:
				l.writeSheet(s, newOrOld(s, &s.writes, s.NewWrite(newRand(), uint8(number))))
			case choice < 5:
				l.deleteFromSheet(s, newOrOld(s, &s.deletes, sheet.NewDelete(newRand(), fmt.Sprint(s.Name, "-", number))))
			}
			if rand.IntN(2) == 0 {
				l.lookAtSheet(ctx, s, rand.N(time.Second)>>rand.IntN(10))
			}
		})
	}
	burst.Wait()
}

// newOrOld returns a new request, or now and then one that was sent before.
func newOrOld[T any](s *edited, sent *[]T, request T) T {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(*sent) > 0 && rand.IntN(4) == 0 {
		return (*sent)[rand.IntN(len(*sent))]
	}
	*sent = append(*sent, request)
	return request
}

// sheetDecoder gives the answers that are not errors to a function.
type sheetDecoder func(op *history.Op, r reply, body []byte) error

func (accept sheetDecoder) decode(op *history.Op, r reply, body []byte) error {
	op.Status = r.status
	if r.status >= http.StatusMultipleChoices {
		var failure struct {
			Code, Message string
			RefusedCount  int `json:"refused_count"`
		}
		if err := json.Unmarshal(body, &failure); err != nil {
			return fmt.Errorf("%w in %.200q", err, body)
		}
		op.Code, op.Error, op.RefusedCount = failure.Code, failure.Message, failure.RefusedCount
	}
	if r.status != http.StatusOK && !op.Acknowledged() {
		return nil
	}
	return accept(op, r, body)
}

// askSheet sends and records one request, and reports whether accept has taken its answer.
func (l *Load) askSheet(s *edited, op *history.Op, path string, body any, accept sheetDecoder) bool {
	header := http.Header{"Content-Type": {arrowio.ContentType}}
	data, isArrow := body.([]byte)
	if !isArrow && body != nil {
		var err error
		data, err = json.Marshal(body)
		must(err)
		header.Set("Content-Type", "application/json")
	}
	op.Sheet = &s.Sheet
	l.client.send(l.client.pick(), accept, op, path, header, data)
	answered := (op.Status == http.StatusOK || op.Acknowledged()) && op.Malformed == ""
	if !answered && op.Status != http.StatusConflict && op.Kind != history.SheetRead && op.Kind != history.BadDelete {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.unanswered++
	}
	return answered
}

func (l *Load) writeSheet(s *edited, write sheet.Write) {
	var body bytes.Buffer
	w := arrowio.NewWriter(&body, arrowio.Header{})
	for field := range sheet.Fields {
		for twin, name := range s.Series(write.Device, field) {
			if t, v := s.Column(write.Tags(), field, twin); len(t) > 0 {
				must(w.WritePoints(name, t, v))
			}
		}
	}
	must(w.Close())
	op := &history.Op{Question: history.Question{Kind: history.SheetWrite}, Edit: &sheet.Op{Write: &write}}
	l.askSheet(s, op, "/api/v1/bulk", body.Bytes(), func(op *history.Op, r reply, _ []byte) (err error) {
		op.Edit.Answered, op.Edit.Conflicts = true, op.RefusedCount
		op.Edit.Replays, err = strconv.Atoi(r.header.Get("X-Shardline-Replays"))
		return err
	})
}

func deleteBody(s *edited, d sheet.Delete) map[string]any {
	req := s.Request(d)
	var items []any
	for _, selector := range req.Selectors {
		items = append(items, selector)
	}
	for _, name := range req.Exact {
		items = append(items, map[string]any{"name": name.Name, "labels": maps.Collect(series.Labels(name.Device))})
	}
	return map[string]any{"series": items, "start": req.Start, "end": req.End, "id": req.ID}
}

func (l *Load) deleteFromSheet(s *edited, d sheet.Delete) {
	op := &history.Op{Question: history.Question{Kind: history.Delete}, Edit: &sheet.Op{Delete: &d}}
	answered := l.askSheet(s, op, deletePath, deleteBody(s, d), func(op *history.Op, _ reply, body []byte) error {
		var done struct{ Series, Points int }
		err := json.Unmarshal(body, &done)
		op.Edit.Answered, op.Edit.Deleted = true, [2]int{done.Series, done.Points}
		return err
	})
	if answered && !l.client.Upgraded && rand.IntN(2) == 0 {
		l.deleteInVain(s, d)
	}
}

// deleteInVain asks for the whole sheet, under the ID of a delete that has been answered or with a slip for a start.
func (l *Load) deleteInVain(s *edited, answered sheet.Delete) {
	body := deleteBody(s, answered.Reuse())
	if rand.IntN(3) == 0 {
		body["id"], body["start"] = "", []any{nil, "", s.Base / 1e9, 20260301}[rand.IntN(4)]
	}
	op := &history.Op{Question: history.Question{Kind: history.BadDelete}}
	l.askSheet(s, op, deletePath, body, func(*history.Op, reply, []byte) error { return nil })
}

// sheetAnswer is a chart or a look-up.
type sheetAnswer struct {
	Snapshot string
	Series   []struct {
		object
		Raw int64 `json:"raw_points"`
		T   []int64
		V   []float64
	}
}

func (a *sheetAnswer) accept(_ *history.Op, _ reply, body []byte) error {
	return json.Unmarshal(body, a)
}

func (a *sheetAnswer) lines() (lines []chart.Line, names []series.Series) {
	for _, s := range a.Series {
		name := series.Series{Name: s.Name, Device: series.NewDevice(s.Labels)}
		lines, names = append(lines, chart.Line{Series: name, RawPoints: s.Raw, T: s.T, V: s.V}), append(names, name)
	}
	return lines, names
}

// lookAtSheet draws a chart of a fresh snapshot. After a pause it lists that snapshot's series, and exports it.
// The export is too large to record, so the record has its tags, and what disagreed with them.
func (l *Load) lookAtSheet(ctx context.Context, s *edited, pause time.Duration) bool {
	newOp := func() *history.Op { return &history.Op{Question: history.Question{Kind: history.SheetRead}} }
	var drawn, listed sheetAnswer
	req, first := s.NewChart(newRand()), newOp()
	body := map[string]any{"series": req.Selectors, "start": req.Start, "end": req.End, "method": req.Method, "points": req.Points}
	if !l.askSheet(s, first, "/api/v1/chart", body, drawn.accept) {
		return false
	}
	sleep(ctx, pause)
	query := url.Values{"match": req.Selectors, "start": {fmt.Sprint(req.Start)}, "end": {fmt.Sprint(req.End)}, "snapshot": {drawn.Snapshot}}
	listing, export := newOp(), newOp()
	listing.At, export.At = drawn.Snapshot, drawn.Snapshot
	if !l.askSheet(s, listing, "/api/v1/series?"+query.Encode(), nil, listed.accept) {
		return false
	}
	body = map[string]any{"series": req.Selectors, "start": int64(math.MinInt64), "snapshot": drawn.Snapshot}
	var raw []chart.Line
	defer func() { l.askDerived(s.Selector(), drawn.Snapshot, raw, false) }()
	return l.askSheet(s, export, "/api/v1/export", body, func(op *history.Op, _ reply, body []byte) (err error) {
		if raw, err = exportedLines(body); err != nil {
			return err
		}
		tags, err := s.Decode(raw)
		if err == nil {
			op.Edit = &sheet.Op{Call: first.Call, Return: first.Return, Answered: true, Read: &tags}
			lines, _ := drawn.lines()
			_, names := listed.lines()
			err = s.CheckAnswers(&tags, &req, lines, names)
		}
		if err != nil {
			op.Disagrees = err.Error()
		}
		return nil
	})
}

func exportedLines(body []byte) (lines []chart.Line, _ error) {
	in, err := arrowio.NewReader(bytes.NewReader(body))
	for err == nil {
		row, err := in.Next()
		if errors.Is(err, io.EOF) {
			return lines, nil
		} else if err != nil {
			return nil, err
		}
		if len(lines) == 0 || lines[len(lines)-1].Series != row.Series {
			lines = append(lines, chart.Line{Series: row.Series})
		}
		line := &lines[len(lines)-1]
		line.T, line.V = append(line.T, row.T...), append(line.V, row.V...)
	}
	return nil, err
}
