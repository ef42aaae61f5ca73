package promises

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/sim"
)

func TestARestartReadsNoSlice(t *testing.T) {
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulateSealed(seed, func(r *rig) {
			_, holders, _ := r.oneSlice()
			m := holders[0]
			m.Kill()
			if seed%2 == 0 {
				m.Disk.LosePower()
			}
			before := m.Disk.Reads.Bytes
			m.Start()
			r.awaitReadyClosely(m)
			if read := m.Disk.Reads.Bytes - before; read > 0 {
				r.Must(fmt.Errorf("node %d read %d bytes of slices before it was ready", m.ID, read))
			}
			r.requireService()
		})
	})
}

// Rot leaves a file's times alone. The scrub finds it, and the node is restarted before it can fetch another copy.
func TestARestartForgetsNoDamage(t *testing.T) {
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulateSealed(seed, func(r *rig) {
			path, holders, _ := r.oneSlice()
			m := holders[0]
			m.Disk.Rot(path)
			m.Disk.OnOpen = func(name string) error {
				if strings.HasSuffix(name, ".slice.tmp") {
					return errNoAnswer
				}
				return nil
			}
			r.Await(recoveryLimit, func() error {
				if r.nodes[m.Process].Store.Findings() == 0 {
					return fmt.Errorf("the scrub has yet to find %s", path)
				}
				return nil
			})
			r.Sleep(100 * time.Millisecond)
			m.Kill()
			m.Disk.OnOpen = nil
			m.Start()
			r.awaitReadyClosely(m)
			if damaged := damagedSlice(m); damaged != "" {
				r.Must(fmt.Errorf("node %d is ready with the damaged %s", m.ID, damaged))
			}
		})
	})
}
