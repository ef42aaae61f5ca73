package promises

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/leaders"
)

// twins are pairs of turbines that get the same points. Only those of the even one expire, so the odd one is its model.
type twins struct {
	*rig
	pairs []int
}

func (w twins) keep(age time.Duration) {
	w.Must(w.changeRules(w.Any(), admin.RetentionChange{RetentionRule: admin.RetentionRule{Selector: `{_measurement="plant",turbine=~"P.*[02468]"}`, Keep: age}}))
}

func (w twins) keepFromHour(hour int) { w.keep(time.Duration(w.wall() - modelHour(hour))) }

// put gives a pair's mode a text, which is FAULT for 9.
func (w twins) put(pair int, name string, t int64, v float64) {
	var b batch.Builder
	for _, device := range []series.Device{plant("plant", 2*pair), plant("plant", 2*pair+1)} {
		if name == "mode" {
			b.AddText(series.Series{Name: name, Device: device}, []int64{t}, []string{map[float64]string{0: "RUN", 9: "FAULT IN THE GEARBOX"}[v]}, 0)
		} else {
			b.AddColumn(device, name, []int64{t}, []float64{v}, 0)
		}
	}
	w.Await(recoveryLimit, func() error { return w.writeBuilt(&b) })
}

func (w twins) erase(pair int, field string, from, to int64) {
	w.deleteAll(chart.Deletion{Selectors: []string{fmt.Sprintf(`%s{turbine=~"P%d|P%d"}`, field, 2*pair, 2*pair+1)}, Start: from, End: to})
}

func (w twins) differ() error {
	open, err := w.openAlerts(w.Any())
	all, readErr := w.timelines("hot")
	if err = cmp.Or(err, readErr, w.rulesAre(w.Any(), rule.OK)()); err != nil {
		return err
	}
	for _, pair := range w.pairs {
		own, model := fmt.Sprint("hot P", 2*pair), fmt.Sprint("hot P", 2*pair+1)
		if open[own] != open[model] {
			return fmt.Errorf("%s is open since %d, and its model since %d", own, open[own], open[model])
		}
		name := episodesOf("hot", 2*pair)
		if got, want := all[name], all[episodesOf("hot", 2*pair+1)]; !maps.Equal(got, want) {
			return timelines{name: got}.differFrom(timelines{name: want})
		}
	}
	return nil
}

func (w twins) agree() {
	w.Sleep(10 * time.Second)
	w.Await(2*time.Minute, w.differ)
}

// alerting returns the pairs whose alerts are open. Any other turbine loses its values when it dies.
func (w twins) alerting() twins {
	open, err := w.openAlerts(w.Any())
	w.Must(err)
	some := twins{rig: w.rig}
	for _, pair := range w.pairs {
		if _, isOpen := open[fmt.Sprint("hot P", 2*pair+1)]; isOpen {
			some.pairs = append(some.pairs, pair)
		}
	}
	return some
}

func TestExpiryEndsNoEpisodeOfADeadDevice(t *testing.T) {
	t.Parallel()
	cases := []struct {
		condition string
		then      func(twins)
	}{
		{"a > 5 OR b > 5, holds: {b: 3h}", func(twins) {}},
		{"a > 5, hold: 60d", func(twins) {}},
		{"a > 5", func(w twins) { // a cold point is corrected
			w.put(0, "a", modelHour(20), 0)
			w.agree()
			w.erase(0, "a", modelHour(20), modelHour(21))
			w.put(0, "a", modelHour(20), 9)
		}},
		{"a > b", func(w twins) { w.put(0, "a", modelHour(20), 0) }},
		{"a > 5", func(w twins) { w.put(0, "a", w.wall(), 9) }},
	}
	sim.Seeds(t, len(cases), func(seed uint64) sim.Result {
		return simulate(seed, []int{1}, func(r *rig) {
			w, c := twins{r, []int{0}}, cases[seed%uint64(len(cases))]
			w.put(0, "a", modelHour(0), 9)
			w.put(0, "a", modelHour(1), 9)
			w.put(0, "b", modelHour(0), 0)
			r.applyRules(strings.NewReplacer("a > 5", c.condition, "20s", "1h").Replace(hotRule))
			r.Await(time.Minute, r.isFiring("hot P0", "hot P1"))
			w.keepFromHour(8)
			r.Must(r.keepsFiring(3 * time.Minute))
			r.Must(w.differ())
			c.then(w)
			w.agree()
		})
	})
}

// Nothing has kept the value of b, which may hold for as long as that of a.
func TestAnAlertOutlastsAChangeToFieldsThatHaveExpired(t *testing.T) {
	t.Parallel()
	onTwoSeeds(t, oneGroupOnOne, func(r *rig) error {
		w := twins{r, []int{0}}
		w.put(0, "a", modelHour(0), 9)
		w.put(0, "b", modelHour(1), 0)
		r.applyRules(hotRule)
		r.Await(time.Minute, r.isFiring("hot P0", "hot P1"))
		w.keepFromHour(8)
		r.Sleep(3 * time.Minute)
		r.applyRules(strings.Replace(hotRule, "a > 5", "a > 5 AND b < 5, hold: 60d", 1))
		r.Must(r.keepsFiring(time.Minute))
		now := r.wall()
		w.put(0, "a", now, 9)
		w.put(0, "b", now, 0)
		r.Must(r.keepsFiring(time.Minute))
		return r.hasPoints(`hot{turbine="P0"}`, map[int64]float64{modelHour(0): 1})()
	})
}

// The hold of a runs out between two lost spans of b, whose value there is unknown.
func TestAChangedAlertEndsNoEpisodeForLackOfALostValue(t *testing.T) {
	t.Parallel()
	onTwoSeeds(t, oneGroupOnOne, func(r *rig) error {
		w, file := twins{r, []int{0}}, strings.Replace(hotRule, "a > 5", "a > 5 OR b > 5, holds: {a: 3h}", 1)
		for hour := range 3 {
			w.put(0, "a", modelHour(hour), 9)
			w.put(0, "b", modelHour(hour), 9)
		}
		w.put(0, "b", modelHour(20), 9)
		w.put(0, "b", modelHour(40), 9)
		r.applyRules(file)
		w.agree()
		w.keepFromHour(30)
		r.Sleep(3 * time.Minute)
		r.applyRules(strings.Replace(file, "20s", "21s", 1))
		w.agree()
		return nil
	})
}

func TestAlertsAreTheSameWithAndWithoutExpiry(t *testing.T) {
	t.Parallel()
	conditions := []string{
		"a > b", "a > 5 OR b > 5, holds: {b: 12h}", "a > 5 AND b < 5, hold: 60d", "mode =~ /FAULT/ OR a > 5, holds: {a: 3h}",
		"mode = 'RUN' AND a >= b", "a > 5 OR b > 5, holds: {a: 20h, b: 60d}",
	}
	fields := []string{"a", "b", "mode"}
	sim.Seeds(t, len(conditions), func(seed uint64) sim.Result {
		size := shape{nodes: 1 + 2*int(seed%5/4), groups: 2, windows: 3, placeBy: "turbine"}
		return simulateShape(seed, func(*sim.World) shape { return size }, func(r *rig) {
			w, rand := twins{r, []int{0, 1, 2, 3, 4, 5}}, r.World.Rand
			putIn := func(pair int, name string, from, to int) {
				w.put(pair, name, modelHour(from+rand.IntN(to-from)), float64(9*rand.IntN(2)))
			}
			file := strings.Replace(hotRule, "a > 5", conditions[seed%uint64(len(conditions))], 1)
			r.applyRules(file)
			for _, pair := range w.pairs {
				for i := range 6 {
					putIn(pair, fields[i%3], 0, 5)
				}
			}
			for _, from := range []int{8, 22} {
				w.agree()
				w = w.alerting()
				if rand.IntN(2) == 0 { // so they may die on their way
					r.sendAllTo(cluster.GroupID(rand.IntN(size.groups)))
				}
				w.keepFromHour(from - 1)
				r.Must(r.keepsFiring(r.World.Between(0, 2*time.Minute)))
				for range 4 {
					for _, pair := range w.pairs {
						switch field := fields[rand.IntN(3)]; rand.IntN(6) {
						case 0:
							w.erase(pair, field, modelHour(from), modelHour(from+1+rand.IntN(12)))
						case 1:
							w.put(pair, series.Series{Name: field}.Stale().Name, modelHour(from+rand.IntN(12))+1, 0)
						case 2, 3, 4:
							putIn(pair, field, from, from+12)
						}
					}
					switch rand.IntN(8) {
					case 0:
						r.restartAll(func(*sim.Machine) {})
					case 1:
						r.moveAllTo(cluster.GroupID(rand.IntN(size.groups)))
					case 2:
						r.applyRules(strings.Replace(file, "20s", fmt.Sprint(1+rand.IntN(30), "s"), 1))
					}
					w.agree()
					r.Counts["alerts checked"] += len(w.pairs)
				}
			}
		})
	})
}

// The turbines fall silent while hot. Their holds run out, and their points expire, while nodes fail.
func TestAnAlertWaitsForLatePointsUnderAShortRetention(t *testing.T) {
	t.Parallel()
	onTwoSeeds(t, oneGroupOnThree, func(r *rig) error {
		w := twins{r, []int{0, 1, 2, 3}}
		r.applyRules(strings.Replace(hotRule, "for: 20s", "for: 4s, hold: 20s", 1))
		w.keep(30 * time.Second)
		for second := range 40 {
			for _, pair := range w.pairs[second/10:] {
				w.put(pair, "a", r.wall(), 9)
			}
			r.Sleep(time.Second)
		}
		for range 6 {
			leader := r.leaderOf(0)
			leader.Kill()
			r.Must(r.keepsFiring(r.World.Between(0, 10*time.Second)))
			leader.Start()
			r.Must(r.keepsFiring(r.World.Between(5*time.Second, 25*time.Second)))
		}
		if w.agree(); len(r.firing()) != 2*len(w.pairs) {
			return fmt.Errorf("only %q are firing", r.firing())
		}
		return nil
	})
}

// The last step of a rename takes the turbine's lost points. Its episodes follow while the command goes on.
func TestARenameLeavesNoEndOfAnEpisodeUnderTheOldName(t *testing.T) {
	t.Parallel()
	onTwoSeeds(t, oneGroupOnOne, func(r *rig) error {
		start := map[int64]float64{modelHour(0): 1}
		r.put("a", 0, modelHour(0), time.Hour, 9, 9)
		r.applyRules(hotRule)
		r.settlesAt("hot", start)
		r.keepFromHour(8)
		r.Sleep(3 * time.Minute)
		r.recordRename(false)
		baton, _ := r.takeBaton(r.Any())
		r.surely(func(ctx context.Context, n *node.Node) error {
			pick := leaders.SparedRequest{Selectors: []string{"a"}, First: math.MinInt64, Last: math.MaxInt64}
			_, err := n.Leaders.MoveSpared(ctx, baton, pick, series.Renaming{Labels: map[string]string{"turbine": "P1"}})
			return err
		})
		r.Sleep(8 * time.Second)
		r.Must(r.hasPoints("hot", start)())
		r.keepBaton(r.Any(), baton, false)
		r.deleteAll(chart.Deletion{Selectors: []string{`hot{turbine="P0"}`}})
		r.recordRename(true)
		r.Await(time.Minute, r.isFiring("hot P1"))
		r.settlesAt(`hot{turbine="P0"}`, nil)
		return nil
	})
}
