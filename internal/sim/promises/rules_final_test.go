package promises

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/accounts"
	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/leaders"
	"github.com/shardline/shardline/internal/storage/state"
)

// Points lie on whole hours, and cut-offs just after one. A run takes minutes, so the model knows what expires.
const (
	chainRules = `rules:
  - {name: short, store: {series: '{_measurement="plant"}', every: 3h, functions: [sum], into: short}}
  - {name: long, store: {series: 'a_sum{_measurement="short"}', every: 12h, functions: [sum], into: long}}
  - {name: hot, alert: {devices: '{_measurement="plant"}', when: a > 5, hold: 30m}}
`
	anHour, shortWindow, longWindow = int64(time.Hour), 3 * anHour, 12 * anHour
	modelHours                      = 96
)

func modelHour(i int) int64 {
	now := sim.Epoch.UnixNano()
	return now - now%longWindow - longWindow - int64(modelHours-i)*anHour
}

// level is a series in a chain. Each but the first has the sums of the one before.
type level struct {
	points map[int64]float64
	lost   []int64 // ascending
}

func (l *level) expire(cutoff int64) {
	maps.DeleteFunc(l.points, func(t int64, _ float64) bool {
		if t < cutoff {
			l.lost = append(l.lost, t)
		}
		return t < cutoff
	})
	slices.Sort(l.lost)
}

func (l *level) isFinal(start, every int64) bool {
	return slices.ContainsFunc(l.lost, func(t int64) bool { return t-t%every == start })
}

// isGap reports whether a time's window lies between lost points. The record may join those, as it has no point.
func (l *level) isGap(t, every int64) bool {
	return len(l.lost) > 0 && l.lost[0] < t && t < l.lost[len(l.lost)-1] && !l.isFinal(t-t%every, every)
}

func (l *level) follow(source *level, every, cutoff int64) {
	maps.DeleteFunc(l.points, func(start int64, _ float64) bool { return !source.isFinal(start, every) })
	for t, v := range source.points {
		if start := t - t%every; !source.isFinal(start, every) && start >= cutoff {
			l.points[start] += v
		}
	}
}

// chain is the model of one turbine.
type chain struct {
	turbine          int
	raw, short, long level
	finalEpisodes    map[int64]float64 // as they were last seen
}

// chains is the model of chainRules.
type chains struct {
	all                    []*chain
	rawCutoff, shortCutoff int64
	turbines               int
	hasMax                 bool
}

func newChains() *chains {
	m := &chains{turbines: plantTurbines}
	for i := range plantTurbines {
		m.all = append(m.all, &chain{turbine: i, raw: level{points: map[int64]float64{}}, short: level{points: map[int64]float64{}}, long: level{points: map[int64]float64{}}})
	}
	return m
}

// follow comes before the points expire, as they wait for their statistics.
func (m *chains) follow() {
	for _, c := range m.all {
		c.short.follow(&c.raw, shortWindow, m.shortCutoff)
		c.long.follow(&c.short, longWindow, 0)
	}
}

func (c *chain) names() (raw, short, long, episodes series.Series) {
	return series.Series{Name: "a", Device: plant("plant", c.turbine)}, series.Series{Name: "a_sum", Device: plant("short", c.turbine)},
		series.Series{Name: "a_sum_sum", Device: plant("long", c.turbine)},
		series.Series{Name: "hot", Device: series.NewDevice(map[string]string{
			series.MeasurementLabel: rule.EpisodeMeasurement, rule.SourceLabel: "plant", "turbine": fmt.Sprint("P", c.turbine),
		})}
}

func between(points map[int64]float64, first, last int64) map[int64]float64 {
	some := maps.Clone(points)
	maps.DeleteFunc(some, func(t int64, _ float64) bool { return t < first || t > last })
	return some
}

// check fails the run at once if a final result has changed. It returns how the others differ from the model.
func (m *chains) check(r *rig, before map[series.Series]map[int64]float64) error {
	got, err := r.timelines(`{turbine=~"P.*",__name__=~"a|a_sum|a_sum_sum|hot"}`)
	if err != nil {
		return err
	}
	for name, points := range before {
		for t, v := range points {
			if is, has := got[name][t]; is != v || !has {
				r.World.Failf("the final result of %v at %v was %v, and is %v (%v)", name, time.Duration(t-sim.Epoch.UnixNano()), v, is, has)
			}
		}
	}
	want, stored := timelines{}, maps.Clone(got)
	for _, c := range m.all {
		raw, short, long, episodes := c.names()
		want[raw], want[short], want[long] = c.raw.points, c.short.points, c.long.points
		from := int64(0) // the first point after a lost one may continue its episode
		if n := len(c.raw.lost); n > 0 {
			from = slices.Min(append(slices.Collect(maps.Keys(between(c.raw.points, c.raw.lost[n-1]+1, math.MaxInt64))), modelHour(modelHours))) + anHour
		}
		got[episodes] = between(got[episodes], from, math.MaxInt64)
		for t, v := range between(c.raw.points, from, math.MaxInt64) {
			if v > 5 {
				want.set(episodes, t, 1)
				want.set(episodes, t+anHour/2, 0)
			}
		}
	}
	if err = got.differFrom(want); err != nil {
		return err
	}
	for _, c := range m.all {
		_, _, _, episodes := c.names()
		c.finalEpisodes = between(stored[episodes], 0, math.MaxInt64)
		maps.DeleteFunc(c.finalEpisodes, func(t int64, _ float64) bool { return !slices.Contains(c.raw.lost, t) })
	}
	return nil
}

// final returns the results that must never change, but for those that are about to expire.
func (m *chains) final() timelines {
	all := timelines{}
	for _, c := range m.all {
		_, short, long, episodes := c.names()
		all[episodes] = maps.Clone(c.finalEpisodes)
		for start, v := range c.short.points {
			if c.raw.isFinal(start, shortWindow) {
				all.set(short, start, v)
			}
		}
		for start, v := range c.long.points {
			if c.short.isFinal(start, longWindow) {
				all.set(long, start, v)
			}
		}
	}
	return all
}

// settle waits for the cluster to agree with the model, with nothing left to do. Until then it watches what was final before.
func (m *chains) settle(r *rig, final timelines) {
	for name, points := range final {
		if name.Name == "a_sum" {
			final[name] = between(points, m.shortCutoff, math.MaxInt64)
		}
		r.Counts["final results checked"] += len(points)
	}
	r.Await(recoveryLimit+3*time.Minute, func() error {
		r.Sleep(2 * time.Second)
		return errors.Join(r.rulesAre(r.Any(), rule.OK)(), m.check(r, final))
	})
}

func (m *chains) write(r *rig, c *chain, count int) {
	var b batch.Builder
	raw, _, _, _ := c.names()
	for i, n := r.World.Rand.IntN(modelHours), 0; n < count; i, n = i+1+r.World.Rand.IntN(2), n+1 {
		t := modelHour(i % modelHours)
		if _, has := c.raw.points[t]; !has && t >= m.rawCutoff && t-t%shortWindow >= m.shortCutoff && !c.raw.isGap(t, shortWindow) {
			c.raw.points[t] = float64(1 + r.World.Rand.IntN(9))
			b.AddColumn(raw.Device, raw.Name, []int64{t}, []float64{c.raw.points[t]}, 0)
		}
	}
	r.Await(recoveryLimit, func() error { return r.writeBuilt(&b) })
}

func (r *rig) deleteSurely(d chart.Deletion) {
	r.Await(recoveryLimit, func() error { _, err := r.deleteVia(r.Any(), d); return err })
}

// besideCutoff leaves out the empty hour that the cut-off is in. A delete that races it takes the time that it passes for lost.
func (m *chains) besideCutoff(first, end int64) []rule.Span {
	parts := []rule.Span{{From: first, To: min(end, m.rawCutoff-anHour+1)}, {From: max(first, m.rawCutoff), To: end}}
	return slices.DeleteFunc(parts, rule.Span.Empty)
}

func (m *chains) changePoints(r *rig) {
	w := r.World
	for range 1 + w.Rand.IntN(3) {
		c := m.all[w.Rand.IntN(len(m.all))]
		if w.Chance(0.6) {
			m.write(r, c, 1+w.Rand.IntN(20))
			continue
		}
		first := modelHour(w.Rand.IntN(modelHours))
		end := first + int64(1+w.Rand.IntN(40))*anHour
		if w.Chance(0.25) {
			first, end = modelHour(0), modelHour(modelHours)
		}
		raw, _, _, _ := c.names()
		for _, part := range m.besideCutoff(first, end) {
			r.deleteSurely(chart.Deletion{Exact: []series.Series{raw}, Start: part.From, End: part.To})
		}
		maps.DeleteFunc(c.raw.points, func(t int64, _ float64) bool { return first <= t && t < end })
	}
	m.follow()
}

func (m *chains) enforce(r *rig) {
	var rules []cluster.RetentionRule
	for i, cutoff := range []int64{m.rawCutoff, m.shortCutoff} {
		if cutoff != 0 {
			selector := fmt.Sprintf(`{_measurement=%q}`, []string{"plant", "short"}[i])
			rules = append(rules, cluster.RetentionRule{Selector: selector, KeepNanos: r.wall() - (cutoff - anHour + int64(time.Minute))})
		}
	}
	r.enforce(rules)
	for _, c := range m.all {
		c.raw.expire(m.rawCutoff)
		c.short.expire(m.shortCutoff)
	}
}

func (m *chains) tighten(r *rig) {
	hour := r.World.Rand.IntN(modelHours * 2 / 3)
	if m.rawCutoff = max(m.rawCutoff, modelHour(hour)); r.World.Chance(0.4) {
		m.shortCutoff = max(m.shortCutoff, modelHour(r.World.Rand.IntN(hour+1)))
	}
	m.enforce(r)
}

func (m *chains) applyRules(r *rig) {
	file := chainRules
	if m.hasMax {
		file = strings.Replace(file, "[sum]", "[sum, max]", 1)
	}
	r.applyRules(file)
}

func (r *rig) copyLost(old string, renaming series.Renaming) {
	r.surely(func(ctx context.Context, n *node.Node) error {
		lost, err := n.Leaders.ReadLost(ctx, nil, leaders.LostRequest{Selectors: []string{old}, First: math.MinInt64, Last: math.MaxInt64})
		entry := state.Bestow{}
		for _, one := range lost {
			if !one.Unnamed() {
				one.Series, _ = renaming.Apply(one.Series)
				entry.Lost = append(entry.Lost, one)
			}
		}
		return errors.Join(err, n.Leaders.Bestow(ctx, entry, nil))
	})
}

// rename takes the steps of the command: the record goes ahead of the points.
func (m *chains) rename(r *rig, c *chain) {
	old := fmt.Sprintf(`{turbine="P%d"}`, c.turbine)
	renaming := series.Renaming{Labels: map[string]string{"turbine": fmt.Sprint("P", m.turbines)}}
	r.copyLost(old, renaming)
	var all timelines
	r.Await(recoveryLimit, func() (err error) { all, err = r.timelines(old); return err })
	for _, name := range slices.SortedFunc(maps.Keys(all), series.Compare) {
		var b batch.Builder
		to, _ := renaming.Apply(name)
		for _, t := range slices.Sorted(maps.Keys(all[name])) {
			b.AddColumn(to.Device, to.Name, []int64{t}, []float64{all[name][t]}, 0)
		}
		r.surely(func(ctx context.Context, n *node.Node) error {
			_, err := n.Writer.WriteAs(ctx, state.ResultsWriter, b.SplitBy(n.Control.WriteHomes()))
			return err
		})
	}
	r.deleteSurely(chart.Deletion{Selectors: []string{old}})
	c.turbine, m.turbines = m.turbines, m.turbines+1
}

// operate does one thing that users do, and waits for the rules.
func (m *chains) operate(r *rig) {
	w, final := r.World, m.final()
	switch op := w.Rand.IntN(9); op {
	case 0, 1:
		m.changePoints(r)
		m.tighten(r)
	case 2:
		m.rawCutoff = 0
		m.enforce(r)
		m.changePoints(r)
	case 3, 4:
		for _, name := range []string{"short", "long", "hot"}[:1+w.Rand.IntN(3)] {
			r.Await(recoveryLimit, func() error {
				return r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error {
					if err := n.Rules.Delete(ctx, name); !errors.Is(err, accounts.ErrMissing) {
						return err
					}
					return nil
				})
			})
		}
		r.Sleep(w.Between(0, 5*time.Second))
		m.changePoints(r)
		r.Sleep(w.Between(0, 40*time.Second)) // a series with nothing left may leave the index
		m.hasMax = op == 4
		m.applyRules(r)
	case 5:
		m.rename(r, m.all[w.Rand.IntN(len(m.all))])
		final = m.final()
	case 6:
		m.changePoints(r)
		r.restartAll(func(*sim.Machine) {})
	case 7:
		m.changePoints(r)
		r.Await(recoveryLimit, func() error { return r.fixGroups(false) })
		r.Await(recoveryLimit, r.hasGroups(placement.WantedGroups(r.topology())))
		r.Await(recoveryLimit, func() error { return r.fixGroups(true) })
	default:
		m.changePoints(r)
		r.sendAllTo(cluster.GroupID(w.Rand.IntN(len(r.topology().Groups))))
		m.tighten(r)
		r.Await(recoveryLimit, r.gathered)
	}
	m.settle(r, final)
}

// begin sets up the chain and its retention at once, on a history.
func (m *chains) begin(r *rig) {
	for _, c := range m.all {
		m.write(r, c, 50)
	}
	m.follow()
	m.applyRules(r)
	m.tighten(r)
	m.settle(r, nil)
}

// No final result ever changes, and all others equal their aggregate, whatever expires, is relaxed, changed, renamed, moved or restored.
func TestResultsAreFinalOrFollowTheirPoints(t *testing.T) {
	t.Parallel()
	if totals := sim.Seeds(t, 4, runChains); totals["final results checked"] == 0 {
		t.Errorf("the simulation no longer reaches a final result: %v", totals)
	}
}

// runChains goes on in a second cluster, from a backup that came before the rules had followed the last changes.
func runChains(seed uint64) sim.Result {
	var (
		m     = newChains()
		past  storeHistory
		final timelines
	)
	draw := func(w *sim.World) shape {
		size := drawShape(w, []int{1, 3})
		size.groups, size.placeBy = max(2, size.groups), []string{"", "turbine"}[seed/2%2]
		return size
	}
	first := simulateShape(seed, draw, func(r *rig) {
		m.begin(r)
		for range 5 {
			m.operate(r)
		}
		past.backUp(r, false)
		final = m.final()
		m.changePoints(r)
		past.backUp(r, false)
		r.stopClients()
	})
	if first.Err != nil {
		return first
	}
	return simulate(seed+1<<20, []int{1, 3}, func(r *rig) {
		if r.Sleep(past[1].made.Taken.Sub(sim.Epoch)); seed%2 == 0 {
			r.putStore(past[1].files)
			_, err := r.act(backups.Request{Action: backups.Restore}, recoveryLimit, ignoreProgress)
			r.Must(err)
		} else {
			r.followAll(past)
			(&secondSite{rig: r}).promote()
		}
		m.changePoints(r)
		m.settle(r, final)
		if len(r.topology().Suspended) > 0 {
			r.Must(r.changeRules(r.Any(), admin.RetentionChange{Resume: true}))
		}
		for range 2 {
			m.operate(r)
		}
	})
}
