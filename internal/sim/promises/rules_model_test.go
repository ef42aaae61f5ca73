package promises

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

const (
	plantRules = `
rules:
  - name: hot
    alert: {devices: '{_measurement="plant"}', when: "a - b > 0 AND mode = 'RUN'", for: 4s, holds: {b: 1m}}
    notify: http://alertmanager
  - name: spike
    alert: {devices: '{_measurement="plant"}', when: "a - b > 4 AND mode != 'CURTAILED'", holds: {b: 1m}}
  - name: ten
    store: {series: ['{_measurement="plant"}'], every: 10s, functions: [count, sum, max], into: plant_10s}
  - name: minute
    store: {series: ['{_measurement="plant_10s", __name__=~"._count"}'], every: 1m, functions: [sum], into: plant_1m}
`
	hotFor, holdOfB, tenSeconds = int64(4 * time.Second), int64(time.Minute), int64(10 * time.Second)
)

// pager is an Alertmanager.
type pager struct {
	down   bool
	endsAt map[string]time.Time // by rule and turbine
	relay  func(body []byte)    // if not nil, it gets each post too

	address     string            // of the last post
	environment map[string]string // of the nodes
}

func (p *pager) post(_ context.Context, address string, body []byte) error {
	p.address = address
	if p.down {
		return errors.New("connection refused")
	}
	if p.relay != nil {
		p.relay(body)
	}
	var alerts []struct {
		Labels map[string]string
		EndsAt time.Time
	}
	if p.endsAt == nil {
		p.endsAt = map[string]time.Time{}
	}
	err := json.Unmarshal(body, &alerts)
	for _, a := range alerts {
		p.endsAt[a.Labels["alertname"]+" "+a.Labels["turbine"]] = a.EndsAt
	}
	return err
}

func (r *rig) wall() int64 { return sim.Epoch.Add(r.World.Now()).UnixNano() }

// firing returns the alerts that Alertmanager has as open.
func (r *rig) firing() (open []string) {
	for name, end := range r.pager.endsAt {
		if end.UnixNano() > r.wall()+int64(time.Hour) {
			open = append(open, name)
		}
	}
	slices.Sort(open)
	return open
}

func plant(measurement string, turbine int) series.Device {
	return series.NewDevice(map[string]string{series.MeasurementLabel: measurement, "turbine": fmt.Sprint("P", turbine)})
}

func (r *rig) applyRules(file string) {
	r.surely(func(ctx context.Context, n *node.Node) error {
		_, err := n.Rules.Apply(ctx, &rule.Application{File: file})
		return err
	})
}

func (r *rig) writeBuilt(b *batch.Builder) error {
	return r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error {
		_, err := n.Writer.Write(ctx, b.SplitBy(n.Control.WriteHomes()))
		return err
	})
}

// put stores numbers, each a step after the last.
func (r *rig) put(field string, turbine int, t int64, step time.Duration, values ...float64) {
	var b batch.Builder
	for i, v := range values {
		b.AddColumn(plant("plant", turbine), field, []int64{t + int64(i)*int64(step)}, []float64{v}, 0)
	}
	r.Await(recoveryLimit, func() error { return r.writeBuilt(&b) })
}

// timelines has every point of some series.
type timelines map[series.Series]map[int64]float64

func (all timelines) set(s series.Series, t int64, v float64) {
	if all[s] == nil {
		all[s] = map[int64]float64{}
	}
	all[s][t] = v
}

func (r *rig) timelines(selectors ...string) (timelines, error) {
	var raw rawLines
	err := r.on(r.Any(), 20*time.Second, func(ctx context.Context, n *node.Node) error {
		scope := chart.Scope{Selectors: selectors, Start: math.MinInt64, End: math.MaxInt64, Kinds: series.NumbersAndText, Text: &raw}
		return n.Query.Export(ctx, &scope, func(string) error { return nil }, raw.add)
	})
	if err != nil {
		return nil, err
	}
	all := timelines{}
	for _, line := range raw {
		for i, t := range line.T {
			all.set(line.Series, t, line.V[i])
		}
	}
	return all, nil
}

func (all timelines) of(measurement string) timelines {
	some := maps.Clone(all)
	maps.DeleteFunc(some, func(s series.Series, _ map[int64]float64) bool {
		return s.ValueOf(series.MeasurementLabel) != measurement
	})
	return some
}

func (all timelines) differFrom(want timelines) error {
	for _, s := range slices.SortedFunc(func(yield func(series.Series) bool) { maps.Keys(all)(yield); maps.Keys(want)(yield) }, series.Compare) {
		for _, t := range slices.Concat(slices.Sorted(maps.Keys(all[s])), slices.Sorted(maps.Keys(want[s]))) {
			got, has := all[s][t]
			if v, wanted := want[s][t]; has != wanted || got != v {
				return fmt.Errorf("%v at %v is %v (%v), want %v (%v)", s, time.Duration(t-sim.Epoch.UnixNano()), got, has, v, wanted)
			}
		}
	}
	return nil
}

// wantedStatistics is the model of ten and minute. Values are small integers, so their sums are exact.
func (all timelines) wantedStatistics() (ten, minute timelines) {
	ten, minute = timelines{}, timelines{}
	for s, points := range all.of("plant") {
		labels := maps.Collect(series.Labels(s.Device))
		output := func(measurement, suffix string) series.Series {
			labels[series.MeasurementLabel] = measurement
			return series.Series{Name: s.Name + suffix, Device: series.NewDevice(labels)}
		}
		count, sum, most, total := output("plant_10s", "_count"), output("plant_10s", "_sum"), output("plant_10s", "_max"), output("plant_1m", "_count_sum")
		for t, v := range points {
			if start := t - t%tenSeconds; !series.IsText(s.Name) {
				ten.set(count, start, ten[count][start]+1)
				ten.set(sum, start, ten[sum][start]+v)
				ten.set(most, start, max(ten[most][start], v))
				start -= start % int64(time.Minute)
				minute.set(total, start, minute[total][start]+1)
			}
		}
	}
	return ten, minute
}

// heldAt returns the value of the last point up to a time, and its age.
func heldAt(points map[int64]float64, at int64) (v float64, age int64) {
	age = math.MaxInt64
	for t, x := range points {
		if t <= at && at-t < age {
			v, age = x, at-t
		}
	}
	return v, age
}

// wantedEpisodes is the model of an alert, long after the last point. No value of b holds then, so each has ended.
func (all timelines) wantedEpisodes(name string, turbines int, least int64, when func(difference, mode float64) bool) timelines {
	want := timelines{}
	for turbine := range turbines {
		device := plant("plant", turbine)
		a, b := all[series.Series{Name: "a", Device: device}], all[series.Series{Name: "b", Device: device}]
		mode := all[series.Series{Name: "mode", Device: device}.Text()]
		times := slices.Concat(slices.Collect(maps.Keys(a)), slices.Collect(maps.Keys(mode)))
		for t := range b {
			times = append(times, t, t+holdOfB)
		}
		slices.Sort(times)
		output := episodesOf(name, turbine)
		var since int64
		for _, t := range times {
			x, ageOfA := heldAt(a, t)
			y, ageOfB := heldAt(b, t)
			word, ageOfMode := heldAt(mode, t)
			switch holds := max(ageOfA, ageOfMode) < math.MaxInt64 && ageOfB < holdOfB && when(x-y, word); {
			case holds && since == 0:
				since = t
			case !holds && since != 0:
				if t-since >= least {
					want.set(output, since, 1)
					want.set(output, t, 0)
				}
				since = 0
			}
		}
	}
	return want
}

// awaitsLatePoints checks the alert hot once all holds have run out. It must be open if it was due at its device's newest point, and
// closed if the last values make its condition false.
func (r *rig) awaitsLatePoints(turbines int) error {
	all, err := r.timelines(`{_measurement="plant"}`)
	open, listErr := r.openAlerts(r.Any())
	if err != nil || listErr != nil {
		return errors.Join(err, listErr)
	}
	episodes := all.wantedEpisodes("hot", turbines, hotFor, isHot)
	for turbine := range turbines {
		device, name, now := plant("plant", turbine), fmt.Sprint("hot P", turbine), r.wall()
		a, ageOfA := heldAt(all[series.Series{Name: "a", Device: device}], now)
		b, ageOfB := heldAt(all[series.Series{Name: "b", Device: device}], now)
		mode, ageOfMode := heldAt(all[series.Series{Name: "mode", Device: device}.Text()], now)
		state, age := heldAt(episodes[episodesOf("hot", turbine)], now-min(ageOfA, ageOfB, ageOfMode))
		_, isOpen := open[name]
		switch mayHold := max(ageOfA, ageOfB, ageOfMode) < math.MaxInt64 && isHot(a-b, mode); {
		case isOpen && !mayHold:
			return fmt.Errorf("%s is open, though a point has ended its condition", name)
		case !isOpen && state == 1 && age >= hotFor:
			return fmt.Errorf("%s is closed, though it was due at the newest point", name)
		case isOpen != slices.Contains(r.firing(), name):
			return fmt.Errorf("the open alerts are %v, and Alertmanager has %q", open, r.firing())
		}
	}
	return nil
}

func isHot(difference, mode float64) bool { return difference > 0 && mode == spell.Code("RUN") }

func episodesOf(name string, turbine int) series.Series {
	return series.Series{Name: name, Device: series.NewDevice(map[string]string{
		series.MeasurementLabel: rule.EpisodeMeasurement, rule.SourceLabel: "plant", "turbine": fmt.Sprint("P", turbine),
	})}
}

// agreeWithModels fails unless all that plantRules store is what their models make of the points.
func (r *rig) agreeWithModels(turbines int) error {
	all, err := r.timelines(`{turbine=~"P.*"}`)
	if err != nil {
		return err
	}
	ten, minute := all.wantedStatistics()
	episodes := all.wantedEpisodes("hot", turbines, hotFor, isHot)
	maps.Copy(episodes, all.wantedEpisodes("spike", turbines, 0, func(d, mode float64) bool { return d > 4 && mode != spell.Code("CURTAILED") }))
	r.Counts["statistics checked"], r.Counts["alerts checked"] = len(ten), len(episodes)
	return errors.Join(all.of("plant_10s").differFrom(ten), all.of("plant_1m").differFrom(minute), all.of(rule.EpisodeMeasurement).differFrom(episodes))
}

func (r *rig) listAlerts(m *sim.Machine) (all *rule.Alerts, err error) {
	err = r.on(m, 30*time.Second, func(ctx context.Context, n *node.Node) (err error) {
		all, err = n.Rules.Alerts(ctx)
		return err
	})
	return all, err
}

// openAlerts returns when each began, by rule and turbine.
func (r *rig) openAlerts(m *sim.Machine) (map[string]int64, error) {
	all, err := r.listAlerts(m)
	if err != nil {
		return nil, err
	}
	open := map[string]int64{}
	for _, a := range all.Open {
		open[a.Rule+" "+a.Labels["turbine"]] = a.Since
	}
	return open, nil
}

func (r *rig) hasAlerts(want map[string]int64) func() error {
	return func() error {
		got, err := r.openAlerts(r.Any())
		if err == nil && !maps.Equal(got, want) {
			err = fmt.Errorf("the open alerts are %v, want %v", got, want)
		}
		return err
	}
}

func (r *rig) isFiring(want ...string) func() error {
	return func() error {
		if got := r.firing(); !slices.Equal(got, want) {
			return fmt.Errorf("Alertmanager has %q, want %q", got, want)
		}
		return nil
	}
}

func (r *rig) rulesAre(m *sim.Machine, state string) func() error {
	return func() error {
		return r.on(m, 30*time.Second, func(ctx context.Context, n *node.Node) error {
			all, err := n.Rules.List(ctx)
			if err == nil && (len(all) == 0 || slices.ContainsFunc(all, func(s rule.Status) bool { return s.State != state })) {
				err = fmt.Errorf("the rules are %+v, want %s", all, state)
			}
			return err
		})
	}
}
