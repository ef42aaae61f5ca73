package state

import (
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
)

// Pause is called often during a scan, never under the lock. It may wait, and its error ends the scan. It may be nil.
type Pause func() error

func (p Pause) call() error {
	if p == nil {
		return nil
	}
	return p()
}

// rememberedNames bounds the memory of a patternSieve.
const rememberedNames = 1024

// patternSieve holds series against a selector, with a pause before each matcher. It needs no lock, since a
// series' name and labels never change.
type patternSieve struct {
	patterns selector.Selector
	pause    Pause

	device       *device // the latest
	devicePasses bool
	names        map[string]bool // devices mostly have the same few
}

// keep returns the records that match, in the same memory.
func (p *patternSieve) keep(records []*record) ([]*record, error) {
	kept := records[:0]
	for _, r := range records {
		passes, err := p.passes(r)
		if err != nil {
			return nil, err
		}
		if passes {
			kept = append(kept, r)
		}
	}
	return kept, nil
}

func (p *patternSieve) passes(r *record) (passes bool, err error) {
	if r.device != p.device {
		p.device = r.device
		p.devicePasses, err = p.all(r, false)
	}
	if err != nil || !p.devicePasses {
		return false, err
	}
	if passes, known := p.names[r.name]; known {
		return passes, nil
	}
	passes, err = p.all(r, true)
	if p.names == nil {
		p.names = map[string]bool{}
	}
	if len(p.names) < rememberedNames {
		p.names[r.name] = passes
	}
	return passes, err
}

// all tries either the matchers of the name, or those of the labels.
func (p *patternSieve) all(r *record, ofName bool) (bool, error) {
	for i := range p.patterns {
		m := &p.patterns[i]
		if (m.Label == series.NameLabel) != ofName {
			continue
		}
		if err := p.pause.call(); err != nil {
			return false, err
		}
		if !m.Matches(r.series().ValueOf(m.Label)) {
			return false, nil
		}
	}
	return true, nil
}
