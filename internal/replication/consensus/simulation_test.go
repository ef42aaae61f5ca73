package consensus_test

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/consensus"
	"github.com/shardline/shardline/internal/sim"
)

func TestSimulation(t *testing.T) { sim.Seeds(t, 100, torment) }

func TestSeedsThatFoundBugs(t *testing.T) {
	sim.Replay(t, torment, 1121, 2174, 2250, 4019, 4650, 8558, 9350, 13538, 18647, 18865, 19468)
}

func TestSeedsRepeat(t *testing.T) { sim.Repeats(t, 5, torment) }

func TestSimulationWithReusedLogs(t *testing.T) {
	sim.Seeds(t, 100, func(seed uint64) sim.Result { return torment(seed | reusedLogs | seed%2*slowLogs) })
}

// slowLogs, in a seed, makes reading the logs take time.
const slowLogs = 1 << 40

// reusedLogs, in a seed, has the logs write over their old segments.
const reusedLogs = 1 << 41

// torment runs groups of 1 to 5 replicas through faults, log truncation and membership changes.
func torment(seed uint64) sim.Result {
	var sizes []int
	pick := func(r *rig, nodes int) (members []cluster.NodeID) {
		rand := r.World.Rand
		for _, i := range rand.Perm(nodes)[:sizes[rand.IntN(len(sizes))]] {
			members = append(members, cluster.NodeID(i+1))
		}
		return members
	}
	return simulate(seed, func(r *rig) int {
		rand := r.World.Rand
		sizes = [][]int{{3}, {3}, {3}, {5}, {2}, {3, 5}, {2, 3, 4}, {1, 2, 3}, {1}}[rand.IntN(9)]
		nodes := sizes[len(sizes)-1] + rand.IntN(3)
		r.tuning = consensus.Tuning{SegmentBytes: 200 << rand.IntN(10), CheckpointEntries: 4 << rand.IntN(7), ChunkBytes: 300}
		r.reusesLogs = seed&reusedLogs != 0
		for range 1 + rand.IntN(2) {
			r.addGroup(pick(r, nodes)...)
		}
		return nodes
	}, func(r *rig) {
		w, healed := r.World, false
		every := func(gap time.Duration, f func(g *group)) {
			w.Main().Go(func() {
				for ; !healed; r.Sleep(w.Between(0, gap)) {
					f(r.groups[w.Rand.IntN(len(r.groups))])
				}
			})
		}
		// Deposed leaders get requests too.
		target := func(g *group) cluster.NodeID {
			if id := r.Any().ID; r.status(id, g).Leading {
				return id
			}
			return r.leader(g)
		}
		count := func(name string, err error) {
			if err == nil {
				r.Counts[name]++
			}
		}
		for range 3 {
			every(w.Between(20*time.Millisecond, time.Second), func(g *group) {
				count("proposals", r.propose(target(g), g, w.Rand.IntN(100), time.Second))
			})
			every(400*time.Millisecond, func(g *group) { count("reads", r.read(target(g), g)) })
		}
		if w.Chance(0.7) {
			every(time.Second, r.release)
			every(w.Between(time.Second, 20*time.Second), func(g *group) {
				r.Counts["moves"]++
				r.move(g, pick(r, len(r.Machines))...)
			})
		}
		if seed&slowLogs != 0 {
			every(time.Second, func(*group) { r.Any().Disk.LogRead = w.Between(0, time.Millisecond<<w.Rand.IntN(9)) })
		}
		r.Torment(sim.Plan{For: 30 * time.Second, LoseData: sizes[0] > 1, Moments: []string{".checkpoint", ".log.tmp", ".log", "Chunk"}})
		healed = true
		for _, m := range r.Machines {
			m.Disk.LogRead = 0
		}
		r.Await(90*time.Second, r.settled) // a node that kept failing is not given a lead for a minute
		for _, g := range r.groups {
			r.Await(time.Second, func() error { return r.propose(r.leader(g), g, 0, time.Second) })
		}
		r.Await(time.Second, r.settled)
	})
}
