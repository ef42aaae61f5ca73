package promises

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

// withQuietHolder runs a cluster that is being written, and finds a node that holds slices and no replica, so that its log is idle.
func withQuietHolder(t *testing.T, main func(r *rig, quiet *sim.Machine)) {
	t.Helper()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulateShape(seed&^growing, func(*sim.World) shape { return shape{nodes: 10, groups: 1, windows: 6} }, func(r *rig) {
			r.every(500*time.Millisecond, r.writeSome)
			r.Sleep(time.Minute)
			topology := r.topology()
			busy, most := slices.Concat(topology.Control.Members(), topology.Group(0).Members()), 0
			var quiet *sim.Machine
			for _, m := range r.Machines {
				held := slices.DeleteFunc(m.Disk.Files(), func(name string) bool { return !strings.HasSuffix(name, ".slice") })
				if len(held) > most && !slices.Contains(busy, m.ID) {
					quiet, most = m, len(held)
				}
			}
			if quiet == nil {
				r.Must(errors.New("only replicas hold slices"))
			}
			main(r, quiet)
			r.stopClients()
			r.Await(recoveryLimit, r.settled)
			r.requireService()
		})
	})
}

func (r *rig) shortFiles(through *sim.Machine) (count int64) {
	r.Must(r.on(through, requestLimit, func(ctx context.Context, n *node.Node) error {
		summary, err := n.Leaders.Summary(ctx, 0)
		if err == nil {
			count = summary.ShortFiles
		}
		return err
	}))
	return count
}

// requireNoneDead looks so often that it sees a verdict which is taken back at once.
func (r *rig) requireNoneDead(span time.Duration) {
	for end := r.World.Now() + span; r.World.Now() < end; r.Sleep(10 * time.Millisecond) {
		for _, n := range r.topology().Nodes {
			if n.State == cluster.Dead {
				r.Must(fmt.Errorf("%s was given up", n.Name))
			}
		}
	}
}

func TestAQuietNodeWhoseDiskStallsIsGivenUp(t *testing.T) {
	t.Parallel()
	withQuietHolder(t, func(r *rig, quiet *sim.Machine) {
		quiet.Disk.StallUntil = r.World.Now() + time.Hour
		r.Await(r.deadAfter+2*time.Minute, func() error {
			if r.nodes[quiet.Process].Health() == nil || r.topology().Node(quiet.ID).State != cluster.Dead {
				return errors.New("the node counts as sound")
			}
			if short := r.shortFiles(r.other(quiet)); short > 0 {
				return fmt.Errorf("%d files are short of copies", short)
			}
			return nil
		})
		quiet.Disk.StallUntil = 0
	})
}

func TestAQuietNodeWhoseDiskIsSlowIsNotStuck(t *testing.T) {
	t.Parallel()
	withQuietHolder(t, func(r *rig, quiet *sim.Machine) {
		disk := quiet.Disk
		least, most := disk.MinSync, disk.MaxSync
		disk.MinSync, disk.MaxSync = 3*time.Second, 4*time.Second
		for range 400 {
			r.requireNoneDead(250 * time.Millisecond)
			r.Must(r.nodes[quiet.Process].Stuck())
		}
		disk.MinSync, disk.MaxSync = least, most
	})
}

func TestAStallOfAllDisksGivesUpNobody(t *testing.T) {
	t.Parallel()
	withQuietHolder(t, func(r *rig, _ *sim.Machine) {
		for _, m := range r.Machines {
			m.Disk.StallUntil = r.World.Now() + 90*time.Second
		}
		r.requireNoneDead(2 * time.Minute)
	})
}

// The holder's audit waits for its disk, so it never says what it lacks.
func TestACopyThatItsHolderNeverConfirmedIsShort(t *testing.T) {
	t.Parallel()
	withQuietHolder(t, func(r *rig, quiet *sim.Machine) {
		r.deadAfter = time.Hour
		for _, m := range r.Machines {
			m.Kill()
			m.Start()
		}
		r.Await(recoveryLimit, r.ready)
		quiet.Disk.StallUntil = r.World.Now() + time.Hour
		r.Sleep(4 * time.Minute)
		if r.shortFiles(r.other(quiet)) == 0 {
			r.World.Failf("no file counts as short of copies")
		}
		quiet.Disk.StallUntil = 0
	})
}

func TestAStalledDiskIsShownUntilItWorks(t *testing.T) {
	t.Parallel()
	run := func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			victim := r.Any()
			r.every(100*time.Millisecond, func() { _ = r.write(r.other(victim), r.newPoints()) })
			victim.Disk.StallUntil = r.World.Now() + 20*time.Second
			r.Sleep(10 * time.Second)
			r.Must(r.showsStuck(victim, r.other(victim)))
			r.stopClients()
			r.Await(recoveryLimit, r.settled)
			if victim.Starts != 1 {
				r.World.Failf("the node was started %d times", victim.Starts)
			}
		})
	}
	sim.Seeds(t, 4, run)
	sim.Replay(t, run, 20015)
}
