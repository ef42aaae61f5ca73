package consensus

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sim"
)

// plodder is a node's only state machine. It calls work for each entry with data.
type plodder struct {
	host     *Host
	work     func()
	progress uint64
}

func (p *plodder) Apply(_, _ uint64, data []byte) any {
	if len(data) > 0 {
		p.work()
	}
	return nil
}

func (*plodder) Snapshot() []byte             { return nil }
func (*plodder) Restore(uint64, []byte) error { return nil }
func (p *plodder) Progress() uint64           { return p.progress }
func (*plodder) Repaired(*sim.Machine) bool   { return true }

func (p *plodder) Run(ctx context.Context, m *sim.Machine) (err error) {
	p.host, err = Open(Config{Runtime: m.Process, Net: m.Net, FS: m.FS, Dir: "/log"})
	if err == nil {
		err = p.host.Create(0, []cluster.NodeID{m.ID}, nil)
	}
	if err == nil {
		err = p.host.Start(0, p, nil)
	}
	if err != nil {
		return err
	}
	return p.host.Run(ctx)
}

func TestSlowIsNotStuck(t *testing.T) {
	for name, c := range map[string]struct {
		entries, bytes int
		steps          int // of a second, for each entry
		counted, pause bool
		stuck          bool
	}{
		"a step that stands still":        {entries: 1, bytes: 1, steps: 10, stuck: true},
		"a long queue of slow entries":    {entries: 20, bytes: 1, steps: 1},
		"a long step that shows progress": {entries: 1, bytes: 1, steps: 30, counted: true},
		"a large entry":                   {entries: 1, bytes: 16 << 20, steps: 5},
		"a step during a pause":           {entries: 1, bytes: 1, steps: 2, pause: true},
	} {
		t.Run(name, func(t *testing.T) {
			p := new(plodder)
			result := sim.Simulate(1, p, func(f *sim.Fleet) {
				process, applied, stuck := f.Add().Process, 0, false
				p.work = func() {
					for range c.steps {
						process.Sleep(time.Second)
						if c.counted {
							p.progress++
						}
					}
					applied++
				}
				f.Sleep(2 * time.Second)
				for range c.entries {
					process.Go(func() { _, _, _ = p.host.Propose(context.Background(), 0, make([]byte, c.bytes)) })
				}
				if f.Sleep(500 * time.Millisecond); c.pause {
					process.Pause()
					f.Sleep(time.Minute)
					process.Resume()
				}
				for ; applied < c.entries; f.Sleep(10 * time.Millisecond) {
					stuck = stuck || p.host.Stall() != nil && p.host.Status(0).Stuck && !p.host.Status(0).Leading
				}
				f.Sleep(time.Second)
				if stuck != c.stuck || p.host.Stall() != nil {
					f.World.Failf("it was stuck: %v, want %v; at the end: %v", stuck, c.stuck, p.host.Stall())
				}
			})
			if result.Err != nil {
				t.Fatal(result.Err)
			}
		})
	}
}
