package sim

import "time"

// Outage is a lasting failure of one machine, which the others must ride out.
type Outage struct {
	Name  string
	Begin func(m *Machine)
}

// Outages are the ways in which one machine can fail.
var Outages = []Outage{
	{"killed", (*Machine).Kill},
	{"paused", func(m *Machine) { m.Process.Pause() }},
	{"cut off", (*Machine).Isolate},
	{"mute", func(m *Machine) {
		for _, other := range m.fleet.Machines {
			m.fleet.Network.Cut(m.ID, other.ID)
		}
	}},
	{"deaf", func(m *Machine) {
		for _, other := range m.fleet.Machines {
			m.fleet.Network.Cut(other.ID, m.ID)
		}
	}},
	{"stuttering", func(m *Machine) {
		m.fleet.World.main.Go(func() {
			for {
				m.Process.Pause()
				m.fleet.Sleep(600 * time.Millisecond)
				m.Process.Resume()
				m.fleet.Sleep(100 * time.Millisecond)
			}
		})
	}},
	{"stalled disk", func(m *Machine) { m.Disk.StallUntil = m.fleet.World.now + time.Hour }},
	{"slow disk", func(m *Machine) { m.Disk.MinSync, m.Disk.MaxSync = 400*time.Millisecond, 500*time.Millisecond }},
	{"full disk", func(m *Machine) { m.Disk.Full = true }},
}

// ReadOutages are the ways in which a machine can fail to read its slice files, and nothing else.
var ReadOutages = []Outage{
	{"unreadable disk", func(m *Machine) { m.Disk.Reads.Failing = 1 }},
	{"slow reads", func(m *Machine) { m.Disk.Reads.Latency = 400 * time.Millisecond }},
}
