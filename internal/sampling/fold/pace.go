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
	// pauseClasses is how far above the class of its median step a regular series' pauses begin: above two such steps, and by three.
	pauseClasses = 6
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

// pauses returns the shortest step that is long for the series' pace, how many such it has, and their time. All are zero if it has none.
// The less regular its shorter steps are, the longer a pause must be, so that a series which reports at random has few.
func (s *stepCounts) pauses() (shortest, count, idle uint64) {
	slices.Sort(s.used)
	median := s.quantile(2)
	from := median + pauseClasses + min(median-s.quantile(1), pauseClasses)
	for _, class := range s.used {
		if int(class) >= from {
			shortest, count, idle = shortestOf(uint8(from)), count+s.classes[class].count, idle+s.classes[class].nanos
		}
	}
	return shortest, count, idle
}
