package fold

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/shardline/shardline/internal/base/cursor"
)

// The steps from one point of a series to the next are counted in classes, four for each doubling of their length.
// Those counts add up, so a series has the same pace however its points were divided.
const (
	doubling    = 4
	stepClasses = doubling * 63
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
	used    []uint8 // sorted before a pace is found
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

// within returns the number and the time of the steps in the classes from one up to another.
func (s *stepCounts) within(from, to int) (count, nanos uint64) {
	for _, class := range s.used {
		if from <= int(class) && int(class) < to {
			count, nanos = count+s.classes[class].count, nanos+s.classes[class].nanos
		}
	}
	return count, nanos
}

// pauseClass returns the class at which a series' pauses begin. That is just above its pace: the doubling that has most of its
// steps, or most of its time but for outages. A series that gets a random share of a device's points has none, and each step is a pause.
func (s *stepCounts) pauseClass() int {
	steps, _ := s.within(0, stepClasses)
	found, best, shorter := 0, uint64(0), uint64(0)
	for _, class := range s.used {
		end := int(class) + 1
		if shorter += s.classes[class].count; 2*shorter < steps {
			continue
		}
		count, nanos := s.within(end-doubling, end)
		if found > 0 && (end > found+1 || nanos <= best) {
			break
		}
		_, working := s.within(0, end+2*doubling)
		if found > 0 || isMost(count, steps, steps) || count >= fewestLongSteps && isMost(nanos, working, count) {
			found, best = end, nanos
		}
	}
	// A series may skip many points of a beat. A pace of a few beats is then chance.
	if beat, onBeat := s.beat(); found == 0 && onBeat >= max(3, steps/3) || onBeat > steps/16 && beat+doubling < found && found <= beat+2*doubling+1 {
		return beat + 2
	}
	return found
}

// beat returns the class of the shortest steps, and their number if the others are at least twice as long.
func (s *stepCounts) beat() (class int, count uint64) {
	if len(s.used) == 0 {
		return 0, 0
	}
	class = int(s.used[0])
	if between, _ := s.within(class+2, class+doubling); between == 0 {
		count, _ = s.within(class, class+2)
	}
	return class, count
}

// fewestLongSteps is how many show a pace by their time. A few long steps have most of any series' time.
const fewestLongSteps = 8

// isMost reports whether a part is further above half than chance would put it in so many steps.
func isMost(part, whole, steps uint64) bool {
	return part == whole || float64(part)/float64(whole) >= 0.5+1/math.Sqrt(float64(steps))
}

// cutClass returns the first class, from some class on, that leaves at most so many steps at or above it.
func (s *stepCounts) cutClass(from int, most uint64) int {
	var longer uint64
	for _, class := range slices.Backward(s.used) {
		if longer += s.classes[class].count; longer > most {
			return max(from, int(class)+1)
		}
	}
	return from
}

// pace is how a series reports.
type pace struct {
	points, pauses uint64
	pause          uint64 // the shortest step that is one
	median         uint64 // about the middle one of all steps
	slowPause      uint64 // if not zero, the same where it has no quick steps
	idle           uint64 // the time in those
	cut, cuts      uint64 // the shortest step at which a second pass cuts it, and how many there are
	uncut          uint64 // the time in the other pauses
	counted        uint64 // the time in all steps
	listed         bool   // it has so few points that a second pass brings the time of each
	steady         bool   // it has a pace, and keeps to it between those cuts
}

const listedPoints = 64

// ownPace returns that of a series by itself. Many steps far below it may be those within short turns, and the others its pauses.
func (s *stepCounts) ownPace(mostCuts uint64) pace {
	class := s.pauseClass()
	usual, quickClass := s.pace(class, mostCuts), class-doubling-1
	if quick, _ := s.within(0, quickClass); quick <= (usual.points-1)/7 {
		return usual
	}
	p := s.pace(quickClass, mostCuts)
	p.slowPause = usual.pause
	return p
}

// pace cuts a series only at its longest pauses, if it has too many.
func (s *stepCounts) pace(pause int, mostCuts uint64) (p pace) {
	shortest := func(class int) uint64 {
		if class == stepClasses {
			return math.MaxUint64
		}
		return max(1, shortestOf(uint8(class)))
	}
	cut := s.cutClass(pause, mostCuts)
	steps, busy := s.within(0, pause)
	_, p.uncut = s.within(pause, cut)
	p.pauses, p.idle = s.within(pause, stepClasses)
	p.cuts, _ = s.within(cut, stepClasses)
	p.points, p.pause, p.cut, p.steady = 1+steps+p.pauses, shortest(pause), shortest(cut), pause > 0 && p.uncut <= busy/3
	p.counted, p.listed = busy+p.idle, p.points <= min(listedPoints, mostCuts)
	p.median = shortestOf(uint8(s.cutClass(1, (p.points-1)/2) - 1))
	return p
}
