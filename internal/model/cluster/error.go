package cluster

import (
	"errors"
	"fmt"
)

// Code is the kind of an expected failure.
type Code string

// The first five codes reach clients as they are.
const (
	BadRequest      Code = "bad_request"
	SnapshotExpired Code = "snapshot_expired"
	OverBudget      Code = "over_budget"
	Overloaded      Code = "overloaded"
	Unavailable     Code = "unavailable"
	NotLeader       Code = "not_leader"
	// Overtaken says that a query should be planned again, as a seal has taken many points from where it looks for them.
	Overtaken Code = "overtaken"
)

// Reason is a set of facts about a failure that its caller acts on.
type Reason uint32

// These are why a leader refuses a write as Overloaded.
const (
	// BehindOnSeals says that a seal will make room for it.
	BehindOnSeals Reason = 1 << iota
	// Erased says that its sender has left, and a later erasure names one of its points.
	Erased
	// BeingErased says that instead while the erasure may yet fail.
	BeingErased
	// NoneStored says that no copy of it has been stored.
	NoneStored
)

// Gap is a time range of a series, or of a selector's matches, that could not be reached.
type Gap struct {
	Series     string
	Start, End int64
}

// Error is an expected failure. It keeps its fields when it crosses the network.
type Error struct {
	Code    Code
	Message string
	Reason  Reason `msg:",omitempty"` // release 0.6.1 neither sends it nor passes it on

	Leader                  NodeID // NotLeader: who leads, if known
	NeededBytes, LimitBytes int64  // OverBudget
	Unreachable             []Gap  // Unavailable
	// Unchecked is what else a gateway's query had yet to read, or nil if that may be anything. See chart.Scope.Unchecked.
	Unchecked []Gap `msg:"-"`
}

func (e *Error) Error() string { return e.Message }

// Errorf returns an Error with the given code.
func Errorf(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

// Because sets the Reason, and returns e.
func (e *Error) Because(reason Reason) *Error {
	e.Reason = reason
	return e
}

// NotLeading is the answer of a node that was taken for a group's leader. leader is zero if it knows of none.
func NotLeading(group GroupID, leader NodeID) error {
	err := Errorf(NotLeader, "the node does not lead group %d", group)
	err.Leader = leader
	return err
}

// AsError returns the Error inside err. Any other failure counts as Unavailable.
func AsError(err error) *Error {
	if e, ok := errors.AsType[*Error](err); ok {
		return e
	}
	return &Error{Code: Unavailable, Message: err.Error()}
}

// Is reports whether err is a failure of the given kind.
func Is(err error, code Code) bool { return err != nil && AsError(err).Code == code }
