package liveness

import (
	"cmp"
	"time"
)

const (
	// usualStolen is the percentage that a node's own messages and garbage collection may take of its turns.
	usualStolen = 20
	// mostStolen bounds what is believed of it.
	mostStolen = 90
)

// Speed is how fast a node works.
type Speed struct {
	Cores int
	// Slowness is how many times as long a core takes as it should. It is at least one.
	Slowness float64
}

// Takes returns how long some work keeps the whole node busy.
func (s Speed) Takes(work time.Duration) time.Duration {
	return time.Duration(float64(work) * s.Slowness / float64(s.Cores))
}

// speed takes a node that has not told its cores to have as many as this one.
func (t *Table) speed(load Load) Speed {
	s := Speed{Cores: cmp.Or(int(load.Cores), t.cfg.Cores), Slowness: 1}
	if load.Stolen > usualStolen {
		s.Slowness = 100 / float64(100-min(load.Stolen, mostStolen))
	}
	return s
}

// coreWait returns how long a node's backlog keeps its cores busy. That is told in true time.
func (t *Table) coreWait(load Load) time.Duration {
	return load.Work / time.Duration(t.speed(load).Cores)
}
