package state

import (
	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
)

// Trial makes a Read count the work of its selectors, and do only a sample of it. Such a Read finds no series.
// The unit is one step of a matcher over one byte.
type Trial struct {
	OneIn     uint64 // of so many devices, one is tried; zero tries none
	All, Done int64  // the work that the Read has met, and what it did of that
}

// workCounter counts what a familySieve does at most.
type workCounter struct {
	steps      map[string]int64 // of all matchers, by label
	selectors  int64
	remembered int
	device     *device
	names      map[string]bool
}

func newWorkCounter(f *familySieve) *workCounter {
	c := &workCounter{steps: map[string]int64{}, selectors: int64(len(f.selectors)), remembered: f.remembered, names: map[string]bool{}}
	for _, sel := range f.selectors {
		for _, m := range sel.patterns {
			c.steps[m.Label] += m.Steps()
		}
	}
	return c
}

// of returns the work of the next series.
func (c *workCounter) of(r *record) int64 {
	work := c.selectors
	if !c.names[r.name] {
		if work += c.steps[series.NameLabel] * int64(len(r.name)+1); len(c.names) < c.remembered {
			c.names[r.name] = true
		}
	}
	if r.device == c.device {
		return work
	}
	c.device = r.device
	for label, steps := range c.steps {
		if label != series.NameLabel {
			work += steps * int64(len(series.Value(r.device.key, label))+1)
		}
	}
	return work
}

// try is addMatches for a Trial.
func (c *choice) try(family selector.Family, t *Trial) {
	if family.Rests == nil {
		return
	}
	sieve := newFamilySieve(family.Rests, c.sel.Pause)
	all, sample := newWorkCounter(sieve), newWorkCounter(sieve)
	c.s.index.match(family.Lists, c.pause, func(r *record) bool {
		if t.All += all.of(r); t.OneIn == 0 || !sampled(r.device, t.OneIn) {
			return true
		}
		t.Done += sample.of(r)
		return c.unlocked(func() error {
			_, err := sieve.keep([]*record{r})
			return err
		})
	})
}

// sampled mixes the hash again, as a group's devices may have been chosen by it.
func sampled(d *device, oneIn uint64) bool {
	return xxhash.Sum64String(d.key)*0x9e3779b97f4a7c15>>32%oneIn == 0
}
