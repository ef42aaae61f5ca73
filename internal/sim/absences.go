package sim

import (
	"slices"
	"time"
)

// absences keep one machine away for longer than the others take to do without it.
var absences = []fault{
	{"blackout without one", false, (*Fleet).blackoutWithoutOne},
	{"restart beside an absent node", false, (*Fleet).restartBesideAbsent},
	{"forgotten commits", true, (*Fleet).forgetCommits},
}

// withAbsences returns a mix of which about half are absences.
func (f *Fleet) withAbsences(mix []fault) []fault {
	for range len(mix) {
		mix = append(mix, absences[f.World.Rand.IntN(len(absences))])
	}
	return mix
}

// stayAway waits for some seconds, or until the fleet is healed.
func (f *Fleet) stayAway() {
	w := f.World
	for end := w.now + w.Between(time.Second, 8*time.Second); w.now < end && !f.healed; {
		w.main.Sleep(pollInterval)
	}
}

func (f *Fleet) blackoutWithoutOne(m *Machine) {
	m.busy = true
	for _, other := range f.InService() {
		other.Kill()
		other.Disk.LosePower()
		if !other.busy {
			other.Start()
		}
	}
	f.stayAway()
	m.busy = false
	m.Start()
}

// idleBeside returns another machine that no fault has at present, or nil.
func (f *Fleet) idleBeside(m *Machine) *Machine {
	idle := slices.DeleteFunc(f.InService(), func(other *Machine) bool { return other == m || other.busy || other.Process == nil })
	if len(idle) == 0 {
		return nil
	}
	return idle[f.World.Rand.IntN(len(idle))]
}

// part cuts some machines off from the others, and returns a function that mends that.
func (f *Fleet) part(some ...*Machine) (mend func()) {
	var links []link
	for _, m := range some {
		for _, other := range f.Machines {
			if !slices.Contains(some, other) {
				links = append(links, link{m.ID, other.ID}, link{other.ID, m.ID})
				f.Network.Cut(m.ID, other.ID)
				f.Network.Cut(other.ID, m.ID)
			}
		}
	}
	return func() {
		for _, l := range links {
			delete(f.Network.cuts, l)
		}
	}
}

// restartBesideAbsent leaves m running, so that it comes back with all that it believed.
func (f *Fleet) restartBesideAbsent(m *Machine) {
	mend := f.part(m)
	if other := f.idleBeside(m); other != nil {
		other.Kill()
		other.Disk.LosePower()
		other.Start()
	}
	f.stayAway()
	mend()
}

// forgetCommits lets m and another commit entries that no third hears of. The other then returns on a disk from before
// that, while m stays away with the only copy.
func (f *Fleet) forgetCommits(m *Machine) {
	other := f.idleBeside(m)
	if other == nil {
		return
	}
	f.Logf("node %d will forget", other.ID)
	f.lost, other.busy = other, true
	mend := f.part(m, other)
	old := other.Disk.Copy()
	f.Sleep(f.World.Between(0, 1500*time.Millisecond))
	mend()
	mend = f.part(m)
	other.Kill()
	other.Disk, other.busy = old, false
	other.Start()
	f.stayAway()
	mend()
}
