package api

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/shardline/shardline/internal/api/accounts"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/socket"
	"github.com/shardline/shardline/internal/storage/leaders"
)

// statusAbandoned is counted for a request that failed after its client had left, as one that asks a second node does.
const statusAbandoned = 499

// response is a ResponseWriter that gives up on a client that has gone silent.
type response struct {
	http.ResponseWriter
	visit

	control *http.ResponseController
	status  int
	request *http.Request
	caller  *access.Caller // once the guard has admitted it
	meter   meter
	held    *measured // nil unless the answer must state its length
	// unread is the request's body, while some of it may be on its way.
	unread io.Reader
	// unchecked is set for a write whose token could not be checked.
	unchecked *write.Unchecked
}

func newResponse(out http.ResponseWriter, r *http.Request) *response {
	w := &response{ResponseWriter: out, control: http.NewResponseController(out), request: r}
	w.Header().Set("X-Content-Type-Options", "nosniff")
	if r.ContentLength != 0 {
		w.readWithin(sendPatience)
		if r.Header.Get("Expect") == "" {
			w.unread = r.Body
		}
	}
	return w
}

// Unwrap serves http.ResponseController.
func (w *response) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// Setting a deadline fails only on a closed connection, which the next read or write reports.
func (w *response) readWithin(d time.Duration) { _ = w.control.SetReadDeadline(time.Now().Add(d)) }

// requirePace has only a deadline for a connection that cannot tell its reader's progress.
func (w *response) requirePace(pace *socket.Pace) {
	if !socket.RequirePace(w.request.Context(), pace) {
		_ = w.control.SetWriteDeadline(time.Now().Add(pace.Within))
	}
}

func (w *response) WriteHeader(status int) {
	w.status = status
	if status == http.StatusServiceUnavailable && errors.Is(w.request.Context().Err(), context.Canceled) {
		w.status = statusAbandoned
	}
	w.requirePace(readPace) // the answer may have no body
	w.ResponseWriter.WriteHeader(status)
}

func (w *response) Write(p []byte) (int, error) { return w.write(p, readPace) }

// write sends p in steps, so that a deadline bounds a stall and not the whole transfer.
func (w *response) write(p []byte, pace *socket.Pace) (n int, err error) {
	if w.status == 0 {
		w.status = http.StatusOK
	}
	for n < len(p) && err == nil {
		var step int
		w.requirePace(pace)
		step, err = w.ResponseWriter.Write(p[n:min(len(p), n+512<<10)])
		n += step
	}
	return n, err
}

func (w *response) json(status int, body any) {
	text, _ := json.Marshal(body) // every body here is made of strings and integers
	w.jsonText(status, append(text, '\n'))
}

func (w *response) jsonText(status int, text []byte) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Length", strconv.Itoa(len(text)))
	w.WriteHeader(status)
	_, _ = w.Write(text) // a client that has left needs no answer
}

// failure is the body of every error.
type failure struct {
	status int

	Code    string `json:"code"`
	Message string `json:"message"`
	Echo    string `json:"error"` // where Influx 1's clients look for the message

	RefusedCount int             `json:"refused_count,omitempty"`
	Refused      []batch.Refusal `json:"refused,omitempty"`
	NeededBytes  int64           `json:"needed_bytes,omitempty"`
	LimitBytes   int64           `json:"limit_bytes,omitempty"`
	Unreachable  []unreachable   `json:"unreachable,omitzero"`
	Unchecked    []unreachable   `json:"unchecked,omitempty"`
	SilentNodes  []string        `json:"silent_nodes,omitempty"`
}

type unreachable struct {
	Series string `json:"series"`
	Start  int64  `json:"start"`
	End    int64  `json:"end"`
}

func (f *failure) Error() string { return f.Message }

var codeOfStatus = map[int]string{
	http.StatusBadRequest:            string(cluster.BadRequest),
	http.StatusUnauthorized:          "unauthorized",
	http.StatusForbidden:             "forbidden",
	http.StatusConflict:              "conflict",
	http.StatusNotFound:              "not_found",
	http.StatusMethodNotAllowed:      "method_not_allowed",
	http.StatusLengthRequired:        "length_required",
	http.StatusRequestEntityTooLarge: "too_large",
	http.StatusUnsupportedMediaType:  "unsupported_media_type",
}

func failf(status int, format string, args ...any) *failure {
	return &failure{status: status, Code: codeOfStatus[status], Message: fmt.Sprintf(format, args...)}
}

// badField says which field of a request is wrong, and why.
func badField(field, format string, args ...any) *failure {
	return failf(http.StatusBadRequest, "%s: %s", field, fmt.Sprintf(format, args...))
}

// orBadRequest blames err on the request, unless it already says what kind of failure it is.
func orBadRequest(err error, field string) error {
	_, ours := errors.AsType[*failure](err)
	if _, expected := errors.AsType[*cluster.Error](err); ours || expected || err == nil {
		return err
	}
	return badField(field, "%v", err)
}

func asFailure(err error) *failure {
	if f, ok := errors.AsType[*failure](err); ok {
		return f
	}
	if status := accounts.StatusOf(err); status != 0 {
		return failf(status, "%v", err)
	}
	if errors.Is(err, chart.ErrChanged) || errors.Is(err, leaders.ErrBatonLost) || errors.Is(err, leaders.ErrRenamedPast) {
		return failf(http.StatusConflict, "%v", err)
	}
	e := cluster.AsError(err)
	f := &failure{status: http.StatusServiceUnavailable, Code: string(e.Code), Message: influxPhrases.Replace(e.Message)}
	switch e.Code {
	case cluster.BadRequest:
		f.status = http.StatusBadRequest
	case cluster.SnapshotExpired:
		f.status = http.StatusGone
	case cluster.OverBudget:
		f.status, f.NeededBytes, f.LimitBytes = http.StatusUnprocessableEntity, e.NeededBytes, e.LimitBytes
	case cluster.Overloaded:
	default:
		f.Code = string(cluster.Unavailable)
		for _, gap := range e.Unreachable {
			f.Unreachable = append(f.Unreachable, unreachable(gap))
		}
	}
	return f
}

// fail answers with an error.
func (w *response) fail(err error) {
	f := *asFailure(err)
	if f.Message == errAbandoned.Message {
		defer func() { w.status = statusAbandoned }()
	}
	f.Echo, w.refusal = f.Message, f.Code+": "+f.Message
	switch f.status {
	case http.StatusServiceUnavailable:
		w.Header().Set("Retry-After", cmp.Or(w.Header().Get("Retry-After"), "1"))
	case http.StatusUnauthorized:
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	if w.unread == nil {
		w.json(f.status, &f)
		return
	}
	// A client that is still sending would see a broken pipe in place of the answer, so send that at once and
	// then take the rest of the body for a moment.
	_ = w.control.EnableFullDuplex() // HTTP/2 needs none
	w.Header().Set("Connection", "close")
	w.json(f.status, &f)
	if w.control.Flush() == nil {
		w.readWithin(2 * time.Second)
		_, _ = io.Copy(io.Discard, w.unread)
	}
}
