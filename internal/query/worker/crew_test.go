package worker

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/admission/gate"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/paged"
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

// lateStore parks each chunk for a while, and reads nothing.
type lateStore struct {
	Store
	p             *sim.Process
	late, backlog time.Duration
}

func (s lateStore) Backlog() time.Duration { return s.backlog }

func (s lateStore) ReadFor(_ context.Context, task paged.Task, _ []cluster.FileRef, _ func([]*slice.File) error) error {
	return task.Park(func() error { s.p.Sleep(s.late); return nil })
}

func TestACrewIsWideOnlyWhileItWaitsForAQuickDisk(t *testing.T) {
	const cores, chunks, late = 4, 256, 4 * time.Millisecond
	for backlog, width := range map[time.Duration]int{0: mostReadersPerCore * cores, time.Second: readersPerCore * cores} {
		world := sim.NewWorld(1)
		err := world.Run(func() {
			p := world.Main()
			endpoint := wire.NewEndpoint(p, world.NewNetwork().Attach(1, p))
			w := &Worker{rt: p, cfg: Config{Cores: cores, Tasks: 32 * cores, Endpoint: endpoint, Store: lateStore{p: p, late: late, backlog: backlog}}}
			call := &workCall{worker: w, turn: w.turnOf(context.Background(), wire.Ticket{})}
			call.Tasks = slices.Repeat([]wire.WorkTask{{Work: wire.ChunkWork}}, chunks)
			began := p.Now()
			call.run(context.Background())
			if took := p.Now() - began; call.crew.widest != width || took > late*time.Duration(chunks/width+1) {
				t.Errorf("with a backlog of %v, %d readers took %v", backlog, call.crew.widest, took)
			}
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}
