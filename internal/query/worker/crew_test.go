package worker

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/admission/gate"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/query/wire"
)

// The only place is held by a task of the same class that never comes back from the disk.
func TestOnlyTasksThatReadFilesWaitForAPlace(t *testing.T) {
	w := &Worker{rt: sched.Real, cores: gate.NewCores(sched.Real, 1), open: gate.New(sched.Real, 1)}
	turn := w.turnOf(context.Background(), wire.Ticket{})
	if err := w.open.Acquire(t.Context(), turn.flow, turn.born, 1); err != nil {
		t.Fatal(err)
	}
	for readsFiles, patience := range map[bool]time.Duration{false: 10 * time.Second, true: 50 * time.Millisecond} {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		s, ran := &shift{call: &workCall{worker: w, turn: turn}, ctx: ctx, core: core{turn: turn}}, false
		err := s.run(readsFiles, func() error { ran = true; return nil })
		cancel()
		if ran == readsFiles {
			t.Errorf("reads files: %v, ran: %v, error: %v", readsFiles, ran, err)
		}
	}
}
