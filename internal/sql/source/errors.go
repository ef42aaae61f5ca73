package source

import (
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/sql/value"
)

var statesByStatus = map[int]value.Code{
	http.StatusBadRequest:          value.InvalidParameterValue,
	http.StatusUnauthorized:        value.InvalidPassword,
	http.StatusForbidden:           value.InsufficientPrivilege,
	http.StatusGone:                value.SnapshotTooOld,
	http.StatusUnprocessableEntity: value.ProgramLimitExceeded,
}

// AsSQLError gives any error of a statement its SQLSTATE. One that is not SQL's own is taken for a failure to read the cluster.
func AsSQLError(err error) *value.Error {
	if own, ok := errors.AsType[*value.Error](err); ok {
		return own
	}
	refusal, ok := errors.AsType[*client.Error](err)
	if !ok {
		return &value.Error{Code: value.SystemError, Message: "the cluster could not be read: " + err.Error()}
	}
	e := &value.Error{Code: value.SystemError, Message: refusal.Message}
	switch state, known := statesByStatus[refusal.Status]; {
	case refusal.Status == http.StatusUnauthorized:
		e.Code, e.Message = state, "the password must be a valid token of the cluster"
	case known:
		e.Code = state
	case refusal.Status == http.StatusNotFound:
		e.Hint = "SQL needs nodes of a later release than 0.6.1."
	case refusal.Code == client.Overloaded:
		e.Code, e.Hint = value.InsufficientResources, "Try again shortly."
	case len(refusal.Unreachable) > 0:
		first := refusal.Unreachable[0]
		e.Hint = fmt.Sprintf("Out of reach is %s from %s to %s, the first of %d such ranges.",
			first.Series, client.At(time.Unix(0, first.Start)), client.At(time.Unix(0, first.End)), len(refusal.Unreachable))
	}
	return e
}
