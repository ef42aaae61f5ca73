package sim

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
)

// Plan says what Torment may do.
type Plan struct {
	For time.Duration
	// LoseData allows old and empty disks and damaged files, on one machine at a time.
	LoseData bool
	// Absences adds the faults that keep one machine away while others restart. Each run has some of them.
	Absences bool
	// OneFastClock lets a clock jump ahead only while no other is ahead, since a majority that is ahead expires points.
	OneFastClock bool
	// Moments are parts of file names and method names. Half the faults wait until some machine syncs
	// such a file or is called with such a method, and strike it just then.
	Moments []string
}

// fault strikes a machine, and returns once it is over.
type fault struct {
	name      string
	losesData bool
	strike    func(f *Fleet, m *Machine)
}

var faults = []fault{
	{"crash", false, func(f *Fleet, m *Machine) { f.outage(m, func() {}) }},
	{"power loss", false, func(f *Fleet, m *Machine) { f.outage(m, func() { m.Disk.LosePower() }) }},
	{"blackout", false, (*Fleet).blackout},
	{"shutdown", false, (*Fleet).shutdown},
	{"pause", false, (*Fleet).pause},
	{"stutter", false, (*Fleet).stutter},
	{"wedge", false, (*Fleet).wedge},
	{"partition", false, (*Fleet).partition},
	{"one-way cut", false, (*Fleet).cutOneWay},
	{"bad network", false, (*Fleet).degradeNetwork},
	{"clock jump", false, (*Fleet).jumpClock},
	{"stalled disk", false, func(f *Fleet, m *Machine) { m.Disk.StallUntil = f.World.now + f.span() }},
	{"full disk", false, func(f *Fleet, m *Machine) { f.toggle(&m.Disk.Full) }},
	{"failing fsync", false, func(f *Fleet, m *Machine) { f.toggle(&m.Disk.Failing) }},
	{"failing reads", false, (*Fleet).failReads},
	{"short of cache", false, func(_ *Fleet, m *Machine) { m.Disk.Reads.Evicting = true }},
	{"empty disk", true, func(f *Fleet, m *Machine) { f.loseData(m, func() { m.Disk = f.World.NewDisk() }) }},
	{"old disk", true, (*Fleet).rollBack},
	{"damaged file", true, (*Fleet).damage},
}

// Torment strikes the fleet with overlapping faults, and then heals it. Each run draws its own mix and
// pace, as some bugs need one fault many times over, and others need calm between faults.
func (f *Fleet) Torment(plan Plan) {
	w := f.World
	f.oneFastClock = plan.OneFastClock
	var mix []fault
	for len(mix) == 0 {
		for _, candidate := range faults {
			if (plan.LoseData || !candidate.losesData) && w.Chance(0.5) {
				mix = append(mix, candidate)
			}
		}
	}
	if plan.Absences {
		mix = f.withAbsences(mix)
	}
	plan.Moments = slices.Concat(plan.Moments, f.Moments)
	gap := w.Between(300*time.Millisecond, 4*time.Second)
	for end := w.now + plan.For; w.now < end || w.now < end+2*plan.For && f.Prolong != nil && f.Prolong(); w.main.Sleep(w.Between(0, gap)) {
		if m := f.Any(); len(m.backups) < 3 || w.Chance(0.3) {
			m.Backup()
		}
		next := mix[w.Rand.IntN(len(mix))]
		if len(plan.Moments) > 0 && w.Chance(0.5) {
			f.trap = &trap{next, plan.Moments[w.Rand.IntN(len(plan.Moments))]}
		} else {
			f.strike(next, f.Any(), "")
		}
	}
	f.heal()
}

// trap is a fault that waits for its moment.
type trap struct {
	fault  fault
	moment string
}

func (f *Fleet) spring(m *Machine, event string) {
	if t := f.trap; t != nil && m.ID < firstAside && strings.Contains(event, t.moment) {
		f.trap = nil
		f.strike(t.fault, m, t.moment)
	}
}

func (f *Fleet) strike(fault fault, m *Machine, moment string) {
	f.World.main.Go(func() {
		if f.healed || m.busy || m.Process == nil || fault.losesData && !f.Whole() {
			return
		}
		f.Logf("%s at node %d %s", fault.name, m.ID, moment)
		f.Counts[fault.name]++
		if moment != "" {
			f.Counts["fault at "+moment]++
		}
		f.striking++
		fault.strike(f, m)
		f.striking--
	})
}

// Whole reports whether all data that a disk has lost has been made up for.
func (f *Fleet) Whole() bool {
	if m := f.lost; m != nil && !m.busy && m.Process != nil && f.program.Repaired(m) {
		f.lost, f.oldDisk = nil, nil
	}
	return f.lost == nil
}

func (f *Fleet) heal() {
	f.Logf("healing")
	f.healed, f.trap = true, nil
	f.Network.Heal()
	f.Network.Loss, f.Network.Repeat, f.Network.Straggler = 0, 0, 0
	for _, m := range f.Machines {
		m.Disk.Full, m.Disk.Failing, m.Disk.StallUntil, m.Disk.Reads.Failing = false, false, 0, 0
		if m.Process != nil {
			m.Process.Skew = 0
		}
	}
	for f.striking > 0 || slices.ContainsFunc(f.Machines, func(m *Machine) bool { return m.busy }) {
		f.Sleep(pollInterval)
	}
	// Held messages still arrive, and a program whose disk failed just now has yet to start again.
	f.Sleep(maxBreakDelay)
}

const pollInterval = 100 * time.Millisecond

// span is how long a fault lasts: less than it takes to notice, or a little more, or much more.
func (f *Fleet) span() time.Duration {
	limits := []time.Duration{200 * time.Millisecond, time.Second, 3 * time.Second, 12 * time.Second}
	return f.World.Between(0, limits[f.World.Rand.IntN(len(limits))])
}

// linger waits for one span, or until the fleet is healed.
func (f *Fleet) linger() {
	w := f.World
	for end := w.now + f.span(); w.now < end && !f.healed; {
		w.main.Sleep(min(end-w.now, 5*pollInterval))
	}
}

func (f *Fleet) toggle(flag *bool) {
	*flag = true
	f.linger()
	*flag = false
}

func (f *Fleet) failReads(m *Machine) {
	reads := &m.Disk.Reads
	reads.Evicting, reads.Failing = true, []float64{0.1, 1}[f.World.Rand.IntN(2)]
	f.linger()
	reads.Failing = 0
}

func (f *Fleet) outage(m *Machine, meanwhile func()) {
	m.Kill()
	meanwhile()
	m.busy = true
	f.linger()
	m.busy = false
	m.Start()
}

func (f *Fleet) blackout(*Machine) {
	for _, m := range f.InService() {
		m.Kill()
		m.Disk.LosePower()
		if !m.busy {
			m.busy = true
			f.World.main.Go(func() { f.outage(m, func() {}) })
		}
	}
}

// shutdown asks the program to end, as SIGTERM does.
func (f *Fleet) shutdown(m *Machine) { m.Process.call(m.stop) }

func (f *Fleet) pause(m *Machine) {
	p := m.Process
	p.Pause()
	m.busy = true
	f.linger()
	m.busy = false
	p.Resume()
	m.Start() // in case of a blackout
}

func (f *Fleet) stutter(m *Machine) {
	w, p := f.World, m.Process
	for range 10 {
		if f.healed || m.busy {
			return
		}
		p.Pause()
		w.main.Sleep(w.Between(50*time.Millisecond, 500*time.Millisecond))
		p.Resume()
		w.main.Sleep(w.Between(time.Millisecond, 200*time.Millisecond))
	}
}

// wedge stops about half of a machine's replicas, or all.
func (f *Fleet) wedge(m *Machine) {
	chosen := f.World.Rand.Uint64() | []uint64{0, math.MaxUint64}[f.World.Rand.IntN(2)]
	m.Wedge(func(group cluster.GroupID) bool { return chosen>>(group%64)&1 == 1 })
	f.linger()
	m.Wedge(nil)
}

// partition parts m, and perhaps others with it, from the rest.
func (f *Fleet) partition(m *Machine) {
	share := []float64{0, 0.4}[f.World.Rand.IntN(2)]
	with := make([]bool, len(f.Machines))
	for i, other := range f.Machines {
		with[i] = other == m || f.World.Chance(share)
	}
	f.cut(func(from, to *Machine) bool { return with[from.ID-1] != with[to.ID-1] })
}

func (f *Fleet) cutOneWay(m *Machine) {
	w := f.World
	outward, share := w.Chance(0.5), []float64{1, 0.5}[w.Rand.IntN(2)]
	f.cut(func(from, to *Machine) bool { return (outward && from == m || !outward && to == m) && w.Chance(share) })
}

func (f *Fleet) cut(lost func(from, to *Machine) bool) {
	var links []link
	for _, from := range f.Machines {
		for _, to := range f.Machines {
			if from != to && lost(from, to) {
				links = append(links, link{from.ID, to.ID})
				f.Network.Cut(from.ID, to.ID)
			}
		}
	}
	f.Logf("cut %v", links)
	f.linger()
	for _, l := range links {
		delete(f.Network.cuts, l)
	}
	f.Logf("mended %v", links)
}

func (f *Fleet) degradeNetwork(*Machine) {
	n, r := f.Network, f.World.Rand
	n.Loss, n.Repeat, n.Straggler = r.Float64()*0.3, r.Float64()*0.3, r.Float64()*0.2
	f.linger()
	n.Loss, n.Repeat, n.Straggler = 0, 0, 0
}

// Jump is a wall clock that is off by Skew from From until To, which is far ahead while it lasts.
type Jump struct{ From, To, Skew time.Duration }

func (f *Fleet) jumpClock(m *Machine) {
	p := m.Process
	limit := []time.Duration{time.Second, time.Hour, 10 * 365 * 24 * time.Hour}[f.World.Rand.IntN(3)]
	skew := f.World.Between(-limit, limit)
	isAhead := func(other *Machine) bool { return other.Process != nil && other.Process.Skew > 0 }
	if f.oneFastClock && slices.ContainsFunc(f.Machines, isAhead) {
		skew = -skew.Abs()
	}
	p.Skew = skew
	m.MaxSkew = max(m.MaxSkew, p.Skew)
	jump := &Jump{From: f.World.now, To: math.MaxInt64 / 2, Skew: p.Skew}
	m.Jumps = append(m.Jumps, jump)
	f.linger()
	p.Skew, jump.To = 0, f.World.now
}

func (f *Fleet) loseData(m *Machine, lose func()) {
	f.lost = m
	f.outage(m, lose)
}

func (f *Fleet) rollBack(m *Machine) {
	if len(m.backups) > 0 {
		f.loseData(m, func() {
			m.Disk = m.backups[f.World.Rand.IntN(len(m.backups))].Copy()
			f.oldDisk = m.Disk
		})
	}
}

// HasOldDisk reports whether a fault has given the machine an earlier copy of its disk, which has yet to be repaired.
func (m *Machine) HasOldDisk() bool { return !m.fleet.Whole() && m.Disk == m.fleet.oldDisk }

// damage harms a file under the running program, which later starts again and reads what it needs.
func (f *Fleet) damage(m *Machine) {
	files := m.Disk.Files()
	if len(files) == 0 {
		return
	}
	file := files[f.World.Rand.IntN(len(files))]
	f.Logf("damaged %s", file)
	m.Disk.Damage(file)
	f.lost, m.busy = m, true
	f.linger()
	f.outage(m, func() {})
}
