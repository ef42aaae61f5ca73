package fold

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/shardline/shardline/internal/base/cursor"
)

// The steps from one point of a series to the next are counted in classes, four for each doubling of their length.
// Those counts add up, so a series has the same pace however its points were divided.
const (
	stepClasses = 4 * 63
	// pauseClasses is how far above the class of its median step a regular series' pauses begin: at about one and a half
	// such steps, so that one missing point is a pause.
	pauseClasses = 3
	// maxSpreadClasses bounds how much later they begin in an irregular one.
	maxSpreadClasses = 8
)

func classOf(nanos uint64) uint8 {
	shift := max(bits.Len64(nanos)-3, 0)
	return uint8(4*shift + int(nanos>>shift))
}

// shortestOf returns the shortest step of a class.
func shortestOf(class uint8) uint64 {
	shift := max(class/4, 1) - 1
	return uint64(class-4*shift) << shift
}

// stepCounts has a series' steps by their class.
type stepCounts struct {
	classes [stepClasses]struct{ count, nanos uint64 }
	used    []uint8
}

func (s *stepCounts) reset() {
	for _, class := range s.used {
		s.classes[class].count, s.classes[class].nanos = 0, 0
	}
	s.used = s.used[:0]
}

func (s *stepCounts) addToClass(class uint8, count, nanos uint64) {
	c := &s.classes[class]
	if c.count == 0 {
		s.used = append(s.used, class)
	}
	c.count, c.nanos = c.count+count, c.nanos+nanos
}

// add counts equal steps.
func (s *stepCounts) add(step int64, count int) {
	if nanos := uint64(step); nanos > 0 {
		s.addToClass(classOf(nanos), uint64(count), nanos*uint64(count))
	}
}

// append encodes each class in use as its number, its count and its nanoseconds.
func (s *stepCounts) append(dst []byte) []byte {
	for _, class := range s.used {
		for _, x := range []uint64{uint64(class), s.classes[class].count, s.classes[class].nanos} {
			dst = binary.AppendVarint(dst, int64(x))
		}
	}
	return dst
}

func (s *stepCounts) addEncoded(data []byte) {
	for c := cursor.At(data); len(c.Rest) > 0 && !c.Bad; {
		if class, count, nanos := uint64(c.Varint()), uint64(c.Varint()), uint64(c.Varint()); class < stepClasses && count > 0 {
			s.addToClass(uint8(class), count, nanos)
		}
	}
}

// quantile returns the class of the step that so many quarters of all steps reach up to. The classes must be sorted.
func (s *stepCounts) quantile(quarters uint64) int {
	var all, seen uint64
	for _, class := range s.used {
		all += s.classes[class].count
	}
	for _, class := range s.used {
		if seen += s.classes[class].count; 4*seen >= quarters*all {
			return int(class)
		}
	}
	return 0
}

// pace is how a series reports.
type pace struct {
	median   uint64 // about its median step
	pause    uint64 // the shortest step that is long for it
	points   uint64
	pauses   uint64
	idle     float64 // the time in those
	regular  bool    // its shorter steps are about equal
	beats    bool    // pause is one skipped beat: see beatPace
	borrowed bool    // pause is that of another series
}

// ownPace makes a pause the longer, the less regular the shorter steps are. A series that reports at random then has few.
func (s *stepCounts) ownPace() pace {
	slices.Sort(s.used)
	median := s.quantile(2)
	spread := min(2*max(median-s.quantile(1)-1, 0), maxSpreadClasses) // a little jitter may straddle two classes
	p := s.paceAt(shortestOf(uint8(min(median+pauseClasses+spread, stepClasses-1))))
	p.median, p.regular = shortestOf(uint8(median)), spread == 0
	return p
}

// paceAt takes the shortest step of a class.
func (s *stepCounts) paceAt(pause uint64) pace {
	p, idle := pace{pause: pause, points: 1}, uint64(0)
	for _, class := range s.used {
		if p.points += s.classes[class].count; shortestOf(class) >= pause {
			p.pauses, idle = p.pauses+s.classes[class].count, idle+s.classes[class].nanos
		}
	}
	p.idle = float64(idle)
	return p
}
