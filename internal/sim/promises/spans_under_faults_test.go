package promises

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sim"
)

// spanning, in a seed, makes windows so short that history has spans of every length, and more of them ripen during the run.
// With rising too, the cluster begins at version 6.
const spanning, rising = 1 << 50, 1 << 51

func (r *rig) withSpans(size shape, seed uint64) shape {
	r.shortWindows = true
	if size.window != 0 { // the test has a history of its own
		size.window /= 32
	} else {
		size.window = history / time.Duration([]int{400, 60, 1200}[seed%3])
	}
	// Spans merge between the clients' late points.
	r.homeTuning.QuietAfter, r.homeTuning.SealAge = r.homeTuning.QuietAfter/8, r.homeTuning.SealAge/8
	if seed%2 == 0 {
		size.nodes = 6
	}
	if seed&rising != 0 {
		size.release = cluster.Version6
	}
	return size
}

// watchSpans counts the wide slices that come to be, and upgrades the machines of an older release as they restart.
func (r *rig) watchSpans(release cluster.Version) {
	seen, upgradeAt := map[cluster.FileID]bool{}, r.World.Now()+r.World.Between(5*time.Second, 15*time.Second)
	for {
		r.Sleep(time.Second)
		for _, m := range r.Machines {
			n := r.nodes[m.Process]
			if n == nil {
				continue
			}
			if release != 0 && r.releases[m.ID] != 0 && r.World.Now() > upgradeAt {
				r.restartAs(m, 0)
				break
			}
			t := n.Control.Topology()
			for _, g := range t.GroupIDs()[1:] {
				list, _ := n.Home.LocalFiles(g, math.MaxUint64)
				for _, f := range list.Files {
					if f.Ref.Span == 0 || seen[f.Ref.ID] {
						continue
					}
					seen[f.Ref.ID] = true
					r.Counts[fmt.Sprintf("slices of %d windows", f.Ref.Span)]++
					if f.From <= f.Added {
						r.Counts["wide slices of new points"]++
					}
				}
			}
		}
	}
}

// The other tests' clients, faults and checks, while slices merge into spans.
func TestSpansUnderFaults(t *testing.T) {
	t.Parallel()
	reached := map[string]int{}
	for _, c := range []struct {
		name  string
		quick int
		flags uint64
		run   func(uint64) sim.Result
	}{
		{"ledger", 8, 0, torment},
		{"rise", 6, rising, torment},
		{"deletes", 6, 0, tormentDeletes},
		{"splits", 4, growing, torment},
		{"transfers", 3, shuffling, torment},
		{"backups", 4, 0, backUpAndRestore},
		{"standby", 3, 0, followUnderFaults},
		{"offloading", 3, 0, offloadWithLedger},
		{"offloaded deletes", 2, 0, offloadWithDeletes},
		{"offloaded grid", 1, 0, offloadWithGrid},
		{"grid", 3, 0, gridUnderFaults},
		{"aggregates", 2, 0, foldUnderFaults},
		{"spared values", 2, 0, spareUnderFaults},
	} {
		t.Run(c.name, func(t *testing.T) {
			totals := sim.Seeds(t, c.quick, func(seed uint64) sim.Result { return c.run(seed | spanning | c.flags) })
			if totals["seeds"] >= c.quick && totals["slices of 4 windows"]+totals["slices of 16 windows"]+totals["slices of 64 windows"] == 0 {
				t.Error("the simulation no longer reaches any wide slice")
			}
			for name, count := range totals {
				reached[name] += count
			}
		})
	}
	for _, name := range []string{"slices of 4 windows", "slices of 16 windows", "slices of 64 windows", "wide slices of new points"} {
		if reached["seeds"] >= 15 && reached[name] == 0 {
			t.Errorf("the simulation no longer reaches any %s", name)
		}
	}
}
