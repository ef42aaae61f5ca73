package consensus_test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/sim"
)

// withEmptyFollower runs a script in which node 3 needs a checkpoint. trouble is set up just before it starts.
func withEmptyFollower(t *testing.T, trouble func(r *rig, empty *sim.Disk), script func(r *rig, g *group)) {
	t.Helper()
	scenario(t, 3, three, func(r *rig, g *group) {
		r.commit(g)
		disk := r.World.NewDisk()
		trouble(r, disk)
		r.restart(3, disk)
		r.exits = nil
		script(r, g)
	})
}

func TestAShortageInATransferStopsNoNode(t *testing.T) {
	for name, errno := range map[string]syscall.Errno{"sender": syscall.EMFILE, "receiver": syscall.ENOSPC} {
		t.Run(name, func(t *testing.T) {
			refusals := 0
			withEmptyFollower(t, func(r *rig, empty *sim.Disk) {
				refusals = 0
				disks := []*sim.Disk{empty}
				if name == "sender" {
					disks = []*sim.Disk{r.machine(1).Disk, r.machine(2).Disk}
				}
				for _, disk := range disks {
					disk.OnOpen = func(path string) error {
						if !strings.Contains(path, ".checkpoint") || refusals == 3 {
							return nil
						}
						refusals++
						return errno
					}
				}
			}, func(r *rig, g *group) {
				r.recover(g)
				if starts := r.machine(1).Starts + r.machine(2).Starts + r.machine(3).Starts; refusals < 3 || starts > 4 {
					r.World.Failf("after %d refusals, the nodes' exits were %v", refusals, r.exits)
				}
			})
		})
	}
}

func TestOneCheckpointWaitsForAStalledDisk(t *testing.T) {
	withEmptyFollower(t, func(r *rig, empty *sim.Disk) {
		empty.OnOpen = func(path string) error {
			if strings.Contains(path, ".checkpoint") && empty.StallUntil == 0 {
				empty.StallUntil = r.World.Now() + 40*time.Second
			}
			return nil
		}
	}, func(r *rig, g *group) {
		r.Sleep(30 * time.Second)
		if files := r.machine(3).Disk.Files(); strings.Count(strings.Join(files, " "), ".checkpoint") != 1 {
			r.World.Failf("the stalled disk has %v", files)
		}
		r.recover(g)
	})
}
