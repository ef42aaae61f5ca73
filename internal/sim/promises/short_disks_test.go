package promises

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/sim"
)

// shortOfSpace is a cluster with no slice yet, and the holders of one window. The first two of those have no replica.
type shortOfSpace struct {
	*rig
	window  int64
	holders []*sim.Machine
}

func withShortDisks(t *testing.T, size shape, main func(*shortOfSpace)) map[string]int {
	size.groups, size.windows = 1, 100
	return sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return size }, func(r *rig) {
			r.deadAfter = 0
			r.roll(r.Machines, 0)
			r.Await(recoveryLimit, r.settled)
			t := r.topology()
			s := &shortOfSpace{rig: r, window: cluster.WindowOf(sim.Epoch.UnixNano(), t.SliceNanos)}
			for spare := 0; spare < 2; {
				s.window, s.holders, spare = s.window-1, nil, 0
				for _, id := range placement.NewHolders(t).Of(0, s.window) {
					if slices.Contains(t.Groups[0].Replicas, id) {
						s.holders = append(s.holders, r.Machines[id-1])
					} else {
						s.holders, spare = slices.Insert(s.holders, 0, r.Machines[id-1]), spare+1
					}
				}
			}
			main(s)
		})
	})
}

// fill leaves a disk the space for its log, and none for a seal.
func fill(m *sim.Machine) { m.Disk.Capacity = m.Disk.Used() + 6<<20 }

// seal returns the paths of all slices.
func (s *shortOfSpace) seal() []string {
	s.Must(s.write(s.Any(), []point{{key{s.someSeries(), s.window * s.topology().SliceNanos}, 1}}))
	s.Await(5*time.Second, func() error {
		return s.on(s.Any(), requestLimit, func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) })
	})
	s.Sleep(3 * time.Minute) // until the files of failed tries have gone
	return slices.Collect(maps.Keys(s.sliceHolders()))
}

func TestASealGoesRoundTwoShortHolders(t *testing.T) {
	t.Parallel()
	withShortDisks(t, shape{nodes: 6}, func(s *shortOfSpace) {
		fill(s.holders[0])
		fill(s.holders[1])
		paths := s.seal()
		s.awaitCopies(paths, cluster.Copies)
		s.holders[0].Disk.Capacity, s.holders[1].Disk.Capacity = 0, 0
		s.Await(recoveryLimit, s.settled)
		if len(slicesOn(s.holders[0])) == 0 {
			s.World.Failf("no slice has come to the disk that has space again")
		}
		s.requireService()
	})
}

func TestARepairGoesRoundAShortHolder(t *testing.T) {
	t.Parallel()
	withShortDisks(t, shape{nodes: 8}, func(s *shortOfSpace) {
		fill(s.holders[0])
		s.awaitCopies(s.seal(), cluster.Copies)
	})
}

func TestARepairGoesRoundAShortHolderOfSixNodes(t *testing.T) {
	t.Parallel()
	counts := withShortDisks(t, shape{nodes: 6}, func(s *shortOfSpace) {
		fill(s.holders[0])
		paths := s.seal()
		s.Sleep(recoveryLimit)
		s.Counts[fmt.Sprint(s.fewestCopies(paths), " copies")]++
	})
	var broken error
	for copies := range cluster.Copies {
		if counts[fmt.Sprint(copies, " copies")] > 0 {
			broken = errors.Join(broken, fmt.Errorf("a slice has %d copies", copies))
		}
	}
	knownbug.Expect(t, "short_holder_leaves_two_copies", broken, "a slice has 2 copies")
}

func TestAnInnerWindowOfSixNodesGoesRoundItsShortHolder(t *testing.T) {
	t.Parallel()
	withShortDisks(t, shape{nodes: 6, domains: 3}, func(s *shortOfSpace) {
		s.window = cluster.SpanAround(s.window, cluster.SpanStep).First + 1
		fill(s.holders[0])
		s.awaitCopies(s.seal(), cluster.Copies)
	})
}

// Any stand-in would have the next window too.
func TestTheThirdCopyOfSixNodesWaitsForItsShortHolder(t *testing.T) {
	t.Parallel()
	withShortDisks(t, shape{nodes: 6}, func(s *shortOfSpace) {
		fill(s.holders[0])
		paths := s.seal()
		if got := s.fewestCopies(paths); got != 2 {
			s.Must(fmt.Errorf("the slice has %d copies", got))
		}
		s.killUntilDead(s.holders[1])
		s.awaitCopies(paths, 2)
		s.holders[0].Disk.Capacity = 0
		s.awaitCopies(paths, cluster.Copies)
	})
}

// No other node of the short one's zone has space either, so the slice has two copies.
func TestTheLastCopyWaitsForNoDeadNode(t *testing.T) {
	t.Parallel()
	withShortDisks(t, shape{nodes: 9, domains: 3}, func(s *shortOfSpace) {
		for _, m := range s.Machines {
			if t := s.topology(); t.Node(m.ID).Domain == t.Node(s.holders[0].ID).Domain {
				fill(m)
			}
		}
		paths := s.seal()
		if got := s.fewestCopies(paths); got != 2 {
			s.Must(fmt.Errorf("the slice has %d copies in two zones", got))
		}
		s.killUntilDead(s.holders[1])
		s.awaitCopies(paths, 2)
	})
}

// The partner's disk fills between the claim of a reign and its checkpoint.
func TestAReignGoesRoundAPartnerWhoseDiskHasFilled(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 6, func(seed uint64) sim.Result {
		return apart(seed, func(r *rig, _, home []*sim.Machine) {
			r.writeFor(time.Second)
			r.Sleep(time.Second)
			away, restarted := home[seed%3], home[(seed+1)%3]
			var first cluster.Reign
			for _, m := range home {
				onCheckpoint(m, func() error {
					if first = cmp.Or(first, r.topology().Reign(0)); first.Term == 0 || first.Heir == m.ID || m == away {
						return nil
					}
					return syscall.ENOSPC
				})
			}
			away.Kill()
			putBack(restarted, restarted.Disk)
			r.Sleep(returnLimit)
			if r.leaderless() == nil {
				r.Must(errors.New("the group leads with one disk"))
			}
			away.Start()
			r.Await(returnLimit, r.leaderless)
			r.Must(r.writeFew(away))
			r.Must(r.read(away, away, 0))
		})
	})
}
