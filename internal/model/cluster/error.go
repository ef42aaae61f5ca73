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

// Gap is a time range of a series, or of a selector's matches, that could not be reached.
type Gap struct {
	Series     string
	Start, End int64
}

// Error is an expected failure. It keeps its fields when it crosses the network.
type Error struct {
	Code    Code
	Message string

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
