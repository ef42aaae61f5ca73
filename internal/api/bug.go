package api

import (
	"fmt"
	"runtime/debug"

	"github.com/shardline/shardline/internal/model/cluster"
)

// contain, when deferred, turns a panic into an error. It is for the goroutines that a request starts: net/http
// does as much for the request's own, and a panic in any other would end the process.
func (s *server) contain(err *error) {
	if r := recover(); r != nil {
		s.Log.Error("a bug has ended a request", "panic", r, "stack", string(debug.Stack()))
		*err = cluster.Errorf(cluster.Unavailable, "a bug, which the node's log describes, has ended the request")
	}
}

// catch runs f, and returns its panic with the stack, for the request's goroutine to raise.
func catch(f func()) (bug error) {
	defer func() {
		if r := recover(); r != nil {
			bug = fmt.Errorf("%v\n%s", r, debug.Stack())
		}
	}()
	f()
	return nil
}
