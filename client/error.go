package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// Code is the kind of an Error. It is an error itself, so errors.Is(err, client.OverBudget) works.
type Code string

// The codes that a node answers with.
const (
	BadRequest      Code = "bad_request"
	RefusedPoints   Code = "refused_points" // some points were refused for good, and all the others are durable
	SnapshotExpired Code = "snapshot_expired"
	OverBudget      Code = "over_budget"
	Overloaded      Code = "overloaded"
	Unavailable     Code = "unavailable"
)

func (c Code) Error() string { return string(c) }

// Refusal is a point that will never be stored.
type Refusal struct {
	Line   int    `json:"line"`   // counted from 1; in a bulk write, the point's place in the request
	Reason string `json:"reason"` // such as "conflict"
	Series string `json:"series"`
	T      int64  `json:"t"`
}

// Unreachable is a time range of a series, or of a selector's matches, that the cluster could not read.
type Unreachable struct {
	Series string `json:"series"`
	Start  int64  `json:"start"`
	End    int64  `json:"end"`
}

// Error is a node's refusal of a request.
type Error struct {
	Status     int           `json:"-"`
	RetryAfter time.Duration `json:"-"`
	Code       Code          `json:"code"`
	Message    string        `json:"message"`

	RefusedCount int           `json:"refused_count"` // RefusedPoints
	Refused      []Refusal     `json:"refused"`       // RefusedPoints: the first 100
	NeededBytes  int64         `json:"needed_bytes"`  // OverBudget
	LimitBytes   int64         `json:"limit_bytes"`   // OverBudget
	Unreachable  []Unreachable `json:"unreachable"`   // Unavailable
	Unchecked    []Unreachable `json:"unchecked"`     // Unavailable: not read before the request failed, so perhaps lost too
}

func (e *Error) Error() string {
	if e.Code == "" {
		return fmt.Sprintf("HTTP %d: %s", e.Status, e.Message)
	}
	return string(e.Code) + ": " + e.Message
}

// Is reports whether target is the error's Code.
func (e *Error) Is(target error) bool { return target == error(e.Code) }

// ErrSilent means that a node accepted a request and then stopped answering.
var ErrSilent = errors.New("the node stopped answering")

func parseError(resp *http.Response, body []byte) *Error {
	e := &Error{Status: resp.StatusCode}
	if json.Unmarshal(body, e) != nil || e.Message == "" {
		const shownBytes = 200
		e.Message = strings.TrimSpace(string(body[:min(len(body), shownBytes)]))
	}
	if e.Message == "" {
		e.Message = http.StatusText(resp.StatusCode)
	}
	if seconds, err := strconv.Atoi(resp.Header.Get("Retry-After")); err == nil {
		e.RetryAfter = time.Duration(seconds) * time.Second
	}
	return e
}
