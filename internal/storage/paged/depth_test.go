package paged

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/sim"
)

// A latency stands for the time until a busy node sees that a read has ended.
func TestAQuickDiskIsKeptBusyThoughItsReadsEndLate(t *testing.T) {
	simulate(t, func(p *sim.Process, disk *sim.Disk, f *File) {
		disk.Reads.BytesPerSecond, disk.Reads.Latency = 4<<30, 2*time.Millisecond
		began, v := p.Now(), f.viewFor(&task{client: "long"})
		v.Ahead(0, 32<<20, slice.Points)
		need(t, v, 0, 32<<20, 0)
		if took := p.Now() - began; took > 16*time.Millisecond { // inFlight at a time takes 34 ms
			t.Errorf("8 ms of reads took %v", took)
		}

		disk.Reads.BytesPerSecond, disk.Reads.Latency = 500<<20, 0
		f.forget(f.spanOf(0, f.size))
		f.viewFor(&task{client: "long"}).Ahead(0, 30<<20, slice.Points)
		p.Sleep(35 * time.Millisecond)
		began = p.Now()
		need(t, f.viewFor(&task{client: "short"}), 31<<20, 31<<20+300, 0)
		if took := p.Now() - began; took > 6*time.Millisecond {
			t.Errorf("once the disk had slowed, a short read took %v", took)
		}
	})
}
