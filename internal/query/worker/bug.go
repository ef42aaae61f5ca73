package worker

import (
	"fmt"
	"runtime"
	"runtime/debug"
)

// contain, when deferred, turns a run-time panic into an error. Sampling changes only its own scratch memory, so the
// node is unharmed. If it crashed, the gateway would take the same task to the other copies and crash those too.
func (w *Worker) contain(err *error) {
	if w.cfg.Bug == nil {
		return
	}
	switch r := recover().(type) {
	case nil:
	case interface{ Addr() uintptr }: // a page that the disk cannot supply, which the store deals with
		panic(r)
	case runtime.Error:
		*err = fmt.Errorf("a bug in sampling, which the node's log describes: %w", r)
		w.cfg.Bug(r, debug.Stack())
	default:
		panic(r)
	}
}
