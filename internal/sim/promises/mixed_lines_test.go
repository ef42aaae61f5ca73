package promises

import (
	"context"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/state"
)

// Here numbers, integers, text and stale markers go through coded rows, shared clocks and wide spans.

func mixedShape(w *sim.World) shape {
	return shape{nodes: 3 + 3*w.Rand.IntN(2), groups: 2, windows: 1, window: oneDay, filePoints: 1 << 16}
}

// otherShape may differ from mixedShape in its groups and its windows.
func otherShape(w *sim.World) shape {
	window := []time.Duration{oneDay, oneDay * 3 / 4, oneWeek}[w.Rand.IntN(3)]
	return shape{nodes: 1 + 2*w.Rand.IntN(2), groups: 1 + w.Rand.IntN(3), windows: 1, window: window, filePoints: 1 << 16}
}

func (m *mixedLines) hasWidestSlices() error {
	for _, g := range m.topology().GroupIDs()[1:] {
		files, _ := m.nodes[m.leaderOf(g).Process].Home.Files(g)
		if slices.ContainsFunc(files, func(f state.FileInfo) bool { return f.Live && f.Ref.Span == cluster.WidestSpan }) {
			return nil
		}
	}
	return fmt.Errorf("no slice has %d windows", cluster.WidestSpan)
}

func (m *mixedLines) awaitSpans() {
	m.sealVia(m.Any())
	m.Await(recoveryLimit, m.hasWidestSlices)
}

// correct changes some old points, and leaves late rows in the heads.
func (m *mixedLines) correct() {
	field := mixedFields[m.World.Rand.IntN(len(mixedFields))]
	m.deleteSome(field, func(of series.Series) bool { return series.Field(of.Name) == field })
	m.replaceSome()
	m.trickle(m.deleteSome(anySeries, func(series.Series) bool { return true }))
}

// expireSome has retention end within a wide span, and between two slots.
func (m *mixedLines) expireSome() {
	m.keptFrom = mixedSlot(100+m.World.Rand.IntN(mixedSlots/3)) - int64(mixedStep/2)
	m.enforce([]cluster.RetentionRule{{KeepNanos: sim.Epoch.UnixNano() - m.keptFrom}})
	m.keptFrom += int64(mixedStep / 4) // the cut-off has moved on by then
}

func TestMixedLinesInWideSpans(t *testing.T) {
	t.Parallel()
	for name, meet := range map[string]func(*mixedLines){
		"faults": func(m *mixedLines) {
			m.sealVia(m.Any())
			m.Torment(sim.Plan{For: 10 * time.Second, LoseData: true, Moments: []string{"holder.Merge", "holder.Pull", ".slice"}})
			m.Await(recoveryLimit, m.ready)
		},
		"transfers": func(m *mixedLines) { m.moveAllTo(cluster.GroupID(m.World.Rand.IntN(2))) },
		"splits": func(m *mixedLines) {
			m.Must(m.fixGroups(false))
			m.Await(recoveryLimit, m.hasGroups(placement.WantedGroups(m.topology())))
		},
		"offloading": func(m *mixedLines) {
			m.Must(m.changeOffload(m.Any(), offloadTo(coldStore)))
			m.awaitOffload(m.Any())
			m.restartCold(m.Machines...)
			m.Await(recoveryLimit, m.ready)
		},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Seeds(t, 1, func(seed uint64) sim.Result {
				return simulateShape(seed, mixedShape, func(r *rig) {
					m := newMixedLines(r)
					m.load()
					m.awaitSpans()
					for range 2 {
						m.correct()
						m.check("corrections")
						meet(m)
						m.check(name)
					}
					m.expireSome()
					m.check("expiry")
					meet(m)
					m.Sleep(time.Minute)
					m.check("expiry and " + name)
				})
			})
		})
	}
}

// backedUpLines is a store after one of its backups, and what that should have.
type backedUpLines struct {
	storeState
	model    unexpiring
	keptFrom int64
}

// backUpMixedLines makes backups before the spans merge, after that, with corrections, and after an expiry.
func backUpMixedLines(seed uint64) (all []backedUpLines, _ sim.Result) {
	result := simulateShape(seed, mixedShape, func(r *rig) {
		m := newMixedLines(r)
		for _, change := range []func(){m.load, m.awaitSpans, m.correct, m.expireSome} {
			change()
			var past storeHistory
			past.backUp(r, false)
			all = append(all, backedUpLines{past[0], m.model.within(math.MinInt64, math.MaxInt64), m.keptFrom})
		}
	})
	return all, result
}

func TestBackupsOfMixedLinesInWideSpans(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		all, result := backUpMixedLines(seed)
		for i, use := range []func(*mixedLines, []backedUpLines){restoreMixedLines, restoreMixedLinesInParts, followMixedLines} {
			if result.Err == nil {
				result = simulateShape(seed+uint64(1+i)<<20, otherShape, func(r *rig) { use(newMixedLines(r), all) })
			}
		}
		return result
	})
}

func restoreMixedLines(m *mixedLines, all []backedUpLines) {
	b := all[1+m.World.Rand.IntN(len(all)-1)]
	m.putStore(b.files)
	_, err := m.act(backups.Request{Action: backups.Restore}, recoveryLimit, ignoreProgress)
	m.Must(err)
	m.model, m.keptFrom = b.model, b.keptFrom
	m.check("a restore")
	m.Sleep(time.Minute)
	m.check("a restore and its merges")
}

func restoreMixedLinesInParts(m *mixedLines, all []backedUpLines) {
	b, middle := all[2], mixedSlot(m.World.Rand.IntN(mixedSlots/2))
	m.putStore(b.files)
	req := backups.Request{Action: backups.Restore, Backup: b.made.ID, Selectors: []string{anySeries}, Start: chart.BoundOf(fmt.Sprint(middle))}
	_, err := m.act(req, recoveryLimit, ignoreProgress)
	m.Must(err)
	m.model = b.model.within(middle, math.MaxInt64)
	m.check("a restore of the later points")
	req.Start = chart.Bound{}
	_, err = m.act(req, recoveryLimit, ignoreProgress)
	m.Must(err)
	m.model = b.model
	m.check("a restore of the rest")
}

func followMixedLines(m *mixedLines, all []backedUpLines) {
	for _, b := range all {
		m.putStore(b.files)
		m.surely(func(ctx context.Context, n *node.Node) error {
			_, err := n.ChangeStandby(ctx, admin.StandbyChange{From: backupPlace.URL})
			return err
		})
		m.Await(recoveryLimit, func() error {
			if sb := m.topology().Standby; sb == nil || sb.Shown.Backup != b.made.ID {
				return fmt.Errorf("the standby is %+v", sb)
			}
			return nil
		})
		m.model, m.keptFrom = b.model, b.keptFrom
		m.check("following " + b.made.ID)
	}
}
