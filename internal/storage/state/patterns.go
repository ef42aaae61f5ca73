package state

import (
	"maps"
	"slices"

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

const (
	// These bound the memory of a familySieve: it remembers so many names in all, or else so many for each selector.
	rememberedNames, fewestRemembered = 1024, 64
	// fewestForClues is how many selectors it takes for their clues to save time.
	fewestForClues = 4
	// quickTriesPerPause is how many matchers that are not patterns may run between two pauses.
	quickTriesPerPause = 4096
)

// familySieve holds series against some selectors, with a pause before each pattern. It needs no lock, since a
// series' name and labels never change.
type familySieve struct {
	pause      Pause
	quickTries int
	remembered int // names, for each selector

	selectors []patternSieve
	clueless  []int // those that every series must try
	clues     []*clues
}

// patternSieve is what is known of one selector.
type patternSieve struct {
	patterns selector.Selector

	device       *device // the latest
	devicePasses bool
	names        map[string]bool // devices mostly have the same few
}

func newFamilySieve(selectors []selector.Selector, pause Pause) *familySieve {
	f := &familySieve{pause: pause, remembered: max(fewestRemembered, rememberedNames/len(selectors)), selectors: make([]patternSieve, len(selectors))}
	byLabel := map[string]map[string][]int{}
	for i, sel := range selectors {
		f.selectors[i].patterns = sel
		label, text := sel.Clue()
		if text == "" || len(selectors) < fewestForClues {
			f.clueless = append(f.clueless, i)
			continue
		}
		if byLabel[label] == nil {
			byLabel[label] = map[string][]int{}
		}
		byLabel[label][text] = append(byLabel[label][text], i)
	}
	for _, label := range slices.Sorted(maps.Keys(byLabel)) {
		f.clues = append(f.clues, newClues(label, byLabel[label]))
	}
	return f
}

// keep returns the records that any selector picks, in the same memory.
func (f *familySieve) keep(records []*record) ([]*record, error) {
	kept := records[:0]
	for _, r := range records {
		passes, err := f.passesAny(r, f.clueless)
		for i := 0; i < len(f.clues) && !passes && err == nil; i++ {
			c := f.clues[i]
			if err = f.mayPause(len(c.texts)); err == nil {
				passes, err = f.passesAny(r, c.in(r.series().ValueOf(c.label)))
			}
		}
		if err != nil {
			return nil, err
		}
		if passes {
			kept = append(kept, r)
		}
	}
	return kept, nil
}

// mayPause comes before some quick tries.
func (f *familySieve) mayPause(tries int) error {
	if f.quickTries += tries; f.quickTries < quickTriesPerPause {
		return nil
	}
	f.quickTries = 0
	return f.pause.call()
}

func (f *familySieve) passesAny(r *record, selectors []int) (passes bool, err error) {
	for _, i := range selectors {
		if passes, err = f.passes(&f.selectors[i], r); passes || err != nil {
			return passes, err
		}
	}
	return false, f.mayPause(len(selectors))
}

func (f *familySieve) passes(p *patternSieve, r *record) (passes bool, err error) {
	if r.device != p.device {
		p.device = r.device
		p.devicePasses, err = f.all(p.patterns, r, false)
	}
	if err != nil || !p.devicePasses {
		return false, err
	}
	if passes, known := p.names[r.name]; known {
		return passes, nil
	}
	passes, err = f.all(p.patterns, r, true)
	if p.names == nil {
		p.names = map[string]bool{}
	}
	if len(p.names) < f.remembered {
		p.names[r.name] = passes
	}
	return passes, err
}

// all tries either the matchers of the name, or those of the labels.
func (f *familySieve) all(matchers selector.Selector, r *record, ofName bool) (bool, error) {
	for i := range matchers {
		m := &matchers[i]
		if (m.Label == series.NameLabel) != ofName {
			continue
		}
		if m.IsPattern() {
			if err := f.pause.call(); err != nil {
				return false, err
			}
		}
		if !m.Matches(r.series().ValueOf(m.Label)) {
			return false, nil
		}
	}
	return true, nil
}
