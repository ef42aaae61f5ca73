package machine

// spinSamples take ten minutes, where a step of work that shows no progress takes seconds. They are counted and not timed,
// so a pause adds nothing.
const spinSamples = 100

// spin finds an endless loop in the dumps of one standstill: a goroutine that computes in nearly all of them. If another is
// as constantly in a call to the system, a disk may have stalled, which a restart would not mend.
type spin struct {
	samples            int
	computing, calling map[string]int // in how many of them, by goroutine
}

// endless takes the next dump.
func (s *spin) endless(dump string) bool {
	if s.samples%spinSamples == 0 {
		s.computing, s.calling = map[string]int{}, map[string]int{}
	}
	for id, does := range goroutines(dump) {
		switch does {
		case computing:
			s.computing[id]++
		case calling:
			s.calling[id]++
		}
	}
	s.samples++
	return s.samples%spinSamples == 0 && constant(s.computing) && !constant(s.calling)
}

func constant(counts map[string]int) bool {
	for _, n := range counts {
		if n >= spinSamples*9/10 {
			return true
		}
	}
	return false
}
