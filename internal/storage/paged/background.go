package paged

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/admission"
)

// Chore is the Task of all that no query does, such as merges and checks for duplicates. Chores share one flow.
type Chore struct{ Born time.Duration }

// Place implements Task.
func (c Chore) Place() (admission.Flow, time.Duration) { return admission.Flow{}, c.Born }

// Park implements Task. A chore has no core to give up.
func (Chore) Park(wait func() error) error { return wait() }

// Bill implements Task.
func (Chore) Bill(time.Duration) {}

// ReadOnce is file.ReadAt for bytes that no chart has asked for, as in a scrub, a repair or a backup. It takes
// turns with the charts, and while memory is short it leaves nothing in the page cache.
func (p *Pager) ReadOnce(ctx context.Context, file vfs.File, dst []byte, offset int64) (n int, err error) {
	readOnlyWhatIsAsked(file)
	for n < len(dst) && err == nil {
		part, at := dst[n:min(n+longestRead, len(dst))], offset+int64(n)
		var got int
		got, err = p.inTurn(ctx, part, func(part []byte) (int, error) { return file.ReadAt(part, at) })
		if got > 0 && p.Cold() && !p.overflows() {
			forget(file, at, int64(got))
		}
		n += got
	}
	return n, err
}

func (p *Pager) inTurn(ctx context.Context, dst []byte, read func([]byte) (int, error)) (int, error) {
	flow, cost := admission.Flow{Class: admission.Cost{Disk: time.Hour}.Class()}, int64(max(leastCost, len(dst)))
	if err := p.gate.Acquire(ctx, flow, p.rt.Now(), cost); err != nil {
		return 0, err
	}
	defer p.gate.Release(flow, cost)
	return read(dst)
}

// InTurns returns a file whose Read takes turns with the charts.
func (p *Pager) InTurns(ctx context.Context, file vfs.File) vfs.File { return turnTaker{file, ctx, p} }

type turnTaker struct {
	vfs.File
	ctx   context.Context
	pager *Pager
}

func (t turnTaker) Read(dst []byte) (int, error) {
	return t.pager.inTurn(t.ctx, dst[:min(len(dst), longestRead)], t.File.Read)
}
