package promises

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

// These tests are of time that has expired, and is kept again.

// The flags of slots 4 and 12 have expired.
func TestEachStretchOfLostPointsEndsTheValueThatIsStoredBeforeIt(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateShape(seed, inOneWindow, func(r *rig) {
			s, flag := newSparing(r), fieldOf(0, "flag")
			s.flagBesidePower(4, 12, 18, 22)
			s.setRule("flag", 20)
			s.setRule("flag", 0)
			s.send([]reading{{flag, spareSlot(1), "7"}, {flag, spareSlot(8), "8"}})
			if seed%2 == 0 {
				s.sealVia(s.Any())
			}
			want := []string{stateLine(flag, spareSlot(1), spareSlot(4), "7"), stateLine(flag, spareSlot(8), spareSlot(12), "8")}
			for i, from := range []int{0, 6, 13} {
				r.Must(s.hasStates(from, 17, want[i:]...))
			}
		})
	})
}

func (s *sparing) hasStates(from, to int, want ...string) error {
	got, _, err := s.heldStates("", spareSlot(from), spareSlot(from), spareSlot(to))
	s.Must(err)
	return sameLines(fmt.Sprintf("the states of the slots %d to %d", from, to), got, want)
}

func TestAnOlderArchiveLeavesAValueBeforeALoggedOne(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateShape(seed, inOneWindow, func(r *rig) {
			s := newSparing(r)
			s.flagBesidePower(12)
			s.setRule("flag", 20)
			s.setRule("flag", 0)
			s.store(reading{fieldOf(0, "flag"), spareSlot(1), "7"})
			s.setRule("flag", 6)
			for range 2 { // the second time, it comes from the log
				r.Must(s.hasStates(6, spareSlots, s.model.states(spareSlot(6), spareSlot(spareSlots))...))
				s.sealVia(s.Any())
				r.Sleep(time.Minute)
			}
		})
	})
}

func TestAFormulaTakesBothValuesOfASeriesAndHasNoPointForEither(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateShape(seed, inOneWindow, func(r *rig) {
			s, rated, power := newSparing(r), fieldOf(0, "rated"), fieldOf(0, "power")
			s.store(reading{fieldOf(0, "mode").Text(), spareSlot(0), "running derated"}, reading{rated, spareSlot(12), "9"},
				reading{power, spareSlot(0), "1"}, reading{power, spareSlot(8), "2"}, reading{power, spareSlot(14), "3"})
			s.setRule("rated", 20)
			s.setRule("rated", 0)
			s.store(reading{rated, spareSlot(1), "7"})
			s.setRule("rated", 6)
			got, err := s.exportHeadrooms()
			r.Must(err)
			result := fieldOf(0, "headroom")
			r.Must(sameLines("the formula's points", got, []string{pointLine(result, spareSlot(8), "5"), pointLine(result, spareSlot(14), "6")}))
		})
	})
}

func TestBothValuesOfASeriesReachARestoreAndAStandby(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		var backup backedUpSparing
		made := simulateShape(seed, inOneWindow, func(r *rig) {
			s := newSparing(r)
			s.flagBesidePower(12)
			s.setRule("flag", 20)
			s.setRule("flag", 0)
			s.store(reading{fieldOf(0, "flag"), spareSlot(1), "7"})
			s.setRule("flag", 6)
			backup = s.backUp()
		})
		if made.Err != nil {
			return made
		}
		return simulateShape(seed, spareShape, func(r *rig) {
			if r.putStore(backup.files); seed%2 == 0 {
				r.Must(r.followVia(r.Any()))
				r.awaitShown(backup.made.ID)
			} else {
				_, err := r.act(backups.Request{Action: backups.Restore}, recoveryLimit, ignoreProgress)
				r.Must(err)
			}
			r.Must(newSparing(r).hasStates(6, spareSlots, backup.was.model.states(spareSlot(6), spareSlot(spareSlots))...))
		})
	})
}

// loseDenseFlags lets the flags of the slots 2 to 17 expire, which makes one lost span of them, and returns a way to store some again.
func (s *sparing) loseDenseFlags() (storeAgain func(slots ...int)) {
	flags := func(slots ...int) (all []reading) {
		for _, slot := range slots {
			all = append(all, reading{fieldOf(0, "flag"), spareSlot(slot), fmt.Sprint(slot % 10)})
		}
		return all
	}
	s.store(append(flags(2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 22), reading{fieldOf(0, "power"), spareSlot(23), "1"})...)
	s.setRule("flag", 20)
	s.setRule("flag", 0)
	return func(slots ...int) {
		s.send(flags(slots...))
		if s.World.Chance(0.5) {
			s.sealVia(s.Any())
			s.Sleep(time.Minute)
		}
	}
}

func flagState(from int, to int64) string {
	return stateLine(fieldOf(0, "flag"), spareSlot(from), to, fmt.Sprint(from%10))
}

func TestTheLastPointThatIsStoredAmongLostOnesHoldsNoFurther(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulateShape(seed&^growing, inOneWindow, func(r *rig) {
			s := newSparing(r)
			storeAgain := s.loseDenseFlags()
			storeAgain(5, 6)
			r.Must(s.hasStates(0, 20, flagState(5, spareSlot(6)), flagState(6, spareSlot(6)+1), flagState(17, spareSlot(20))))
			r.Must(s.hasStates(10, 12))
			s.setRule("flag", 8)
			for range 2 { // it has expired, and then comes from the log
				r.Must(s.hasStates(8, 12))
				s.sealVia(s.Any())
				r.Sleep(time.Minute)
			}
			s.setRule("flag", 0)
			storeAgain(2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17)
			r.Must(s.hasStates(0, spareSlots, s.model.states(spareSlot(0), spareSlot(spareSlots))...))
		})
	})
}

// Nothing tells these two from a stretch whose points are all back.
func TestAPointThatIsStoredAmongLostOnesEndsAtTheNext(t *testing.T) {
	t.Parallel()
	var shown error
	result := simulateShape(2, inOneWindow, func(r *rig) {
		s := newSparing(r)
		s.loseDenseFlags()(5, 9)
		shown = s.hasStates(6, 9)
	})
	if result.Err != nil {
		t.Fatal(result.Err)
	}
	older := sameLines("the states of the slots 6 to 9", []string{stateLine(fieldOf(0, "flag"), spareSlot(6), spareSlot(9), "5")}, nil)
	knownbug.Expect(t, "rename_to_longer_retention_keeps_ended_value", shown, regexp.QuoteMeta(older.Error()))
}

func TestTheLastPointThatIsStoredAmongLostOnesHoldsUntilTheNext(t *testing.T) {
	t.Parallel()
	var shown error
	result := simulateShape(2, inOneWindow, func(r *rig) {
		s := newSparing(r)
		s.loseDenseFlags()(5, 6)
		shown = s.hasStates(6, 9, flagState(6, spareSlot(7)))
	})
	if result.Err != nil {
		t.Fatal(result.Err)
	}
	line := func(end int64) []string { return []string{stateLine(fieldOf(0, "flag"), spareSlot(6), end, "6")} }
	none := sameLines("the states of the slots 6 to 9", line(spareSlot(6)+1), line(spareSlot(7)))
	knownbug.Expect(t, "rename_to_longer_retention_keeps_ended_value", shown, regexp.QuoteMeta(none.Error()))
}

func TestADeleteReachesTheLostPointsOfASeriesThatHasLeftTheIndex(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateShape(seed&^growing, inOneWindow, func(r *rig) {
			s, flag := newSparing(r), fieldOf(0, "flag")
			s.send([]reading{{flag, spareSlot(4), "1"}, {flag, spareSlot(12), "2"}})
			s.sealVia(s.Any())
			s.setRule("flag", 20)
			r.Await(2*recoveryLimit, func() error {
				r.Sleep(5 * time.Second)
				return r.on(r.Any(), time.Minute, func(ctx context.Context, n *node.Node) error {
					if sum, err := n.Leaders.Summary(ctx, 0); err != nil || sum.Series > 0 {
						return cmp.Or(err, fmt.Errorf("the group still has %+v", sum))
					}
					return nil
				})
			})
			s.setRule("flag", 0)
			_, err := s.deleteVia(s.Any(), chart.Deletion{Selectors: []string{"flag"}, Start: spareSlot(0), End: spareSlot(20)})
			r.Must(err)
			s.send([]reading{{flag, spareSlot(1), "1"}})
			r.Must(s.hasStates(0, 20, flagState(1, spareSlot(20))))
		})
	})
}

// The release of the backup let the flag of slot 8 go without a trace.
func TestABackupFromBeforeSparedValuesBringsNoneThatHadExpired(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		size := shape{nodes: 3, groups: 1, windows: 1, window: spareStep, release: cluster.Version6}
		return simulateShape(seed&^growing, func(*sim.World) shape { return size }, func(r *rig) {
			s := newSparing(r)
			s.flagBesidePower(1)
			r.expect(true, backups.Request{Action: backups.Create})
			s.flagBesidePower(8)
			s.setRule("flag", 10)
			r.Sleep(2 * time.Minute)
			r.upgradeAllUnderHold()
			r.hold(false)
			r.requireVersion(cluster.NewestVersion)
			r.Sleep(2 * time.Minute)
			if said := r.expect(false, backups.Request{Action: backups.Restore, Selectors: []string{"flag"}}); !strings.Contains(said, "older than the retention") {
				r.World.Failf("the restore says %q", said)
			}
			r.Must(s.hasStates(10, 20))
		})
	})
}

// relaxing moves the cut-off of the flags both ways, and knows what has become of each point.
type relaxing struct {
	*sparing
	cutoff int
	ever   unexpiring
	fate   map[reading]fate
}

type fate int

const (
	isStored fate = iota
	isSpared
	isGone
)

// write stores a new point or an earlier one again. A series has so few that each lost one is a span of its own.
func (v *relaxing) write() {
	w := v.World
	field, t := fieldOf(w.Rand.IntN(spareDevices), "flag"), spareSlot(v.cutoff+w.Rand.IntN(min(10, spareSlots-1-v.cutoff)))
	kinds := []series.Series{field, field.Text(), field.Stale()}
	p := reading{kinds[w.Rand.IntN(len(kinds))], t, fmt.Sprint(w.Rand.IntN(10))}
	if at := slices.IndexFunc(kinds, func(kind series.Series) bool { return v.ever[kind][t] != "" }); at >= 0 {
		p.of, p.value = kinds[at], v.ever[kinds[at]][t]
	} else if series.IsStale(p.of.Name) {
		p.value = "0"
	}
	if len(v.ever[p.of]) < retention.ExpiredSpans {
		v.send([]reading{p})
		v.ever.add(p)
		v.fate[p] = isStored
	}
}

func (v *relaxing) moveCutoff(slot int) {
	v.setRule("flag", slot)
	v.cutoff = slot
	for _, name := range v.ever.names() {
		var known []reading
		for _, t := range v.ever.times(name) {
			if p := (reading{name, t, v.ever[name][t]}); t < spareSlot(slot) && v.fate[p] != isGone {
				known, v.fate[p] = append(known, p), isGone
			}
		}
		if len(known) > 0 {
			v.fate[known[len(known)-1]] = isSpared
		}
	}
}

// check lets a value that is gone hold or not, since one may be logged for longer than it must.
func (v *relaxing) check() {
	from := v.cutoff + v.World.Rand.IntN(2)*v.World.Rand.IntN(spareSlots-v.cutoff)
	got, _, err := v.heldStates("", spareSlot(from), spareSlot(from), spareSlot(spareSlots))
	v.Must(err)
	held := map[string]bool{}
	for _, line := range got {
		var name series.Series
		var first, end int64
		var value string
		_, err := fmt.Sscanf(line, "%q %q [%d, %d) %s", &name.Name, &name.Device, &first, &end, &value)
		v.Must(err)
		for slot := from; slot < spareSlots && name.Name != "power"; slot++ {
			if t := spareSlot(slot); first <= t && spareSlot(slot+1) <= end {
				held[pointLine(name, t, value)] = true
			} else if first < spareSlot(slot+1) && t < end {
				v.World.Failf("%s begins or ends at no point", line)
			}
		}
	}
	for slot := from; slot < spareSlots; slot++ {
		for _, name := range v.ever.names() {
			value, holds := v.ever.heldAt(name, spareSlot(slot))
			if !holds || series.IsStale(name.Name) {
				continue
			}
			times := v.ever.times(name)
			at, _ := slices.BinarySearch(times, spareSlot(slot)+1)
			line, its := pointLine(name, spareSlot(slot), value), v.fate[reading{name, times[at-1], value}]
			if its != isGone && !held[line] {
				v.World.Failf("%s does not hold in slot %d", line, slot)
			}
			if delete(held, line); its == isSpared && at < len(times) && v.fate[reading{name, times[at], v.ever[name][times[at]]}] == isSpared {
				v.Counts["spared values before another"]++
			}
		}
	}
	if len(held) > 0 {
		v.World.Failf("these hold, and should not: %q", slices.Sorted(maps.Keys(held)))
	}
}

func TestValuesHoldWhileACutOffGoesBackAndForth(t *testing.T) {
	t.Parallel()
	totals := sim.Seeds(t, 8, func(seed uint64) sim.Result {
		return simulateShape(seed|shuffling*(seed/2%2), spareShape, func(r *rig) {
			v := &relaxing{sparing: newSparing(r), ever: unexpiring{}, fate: map[reading]fate{}}
			for d := range spareDevices {
				v.send([]reading{{fieldOf(d, "power"), spareSlot(spareSlots - 1), "1"}})
			}
			for _, above := range []int{20, 6, 16, 1, 10, 1, 20} {
				for range 16 {
					v.write()
				}
				v.check()
				v.moveCutoff(above/2 + r.World.Rand.IntN(1+above/2))
				if v.check(); r.World.Chance(0.5) {
					r.surely(func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) })
					r.Sleep(15 * time.Second)
					v.check()
				}
			}
		})
	})
	if totals["seeds"] >= 8 && totals["spared values before another"] == 0 {
		t.Error("no series spared two values")
	}
}
