package fold

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/model/series"
)

// family is the series that are equal but for some tags.
type family struct {
	members []*suspect
	shape   shape
	filled  int               // see beatsFilled
	beside  map[*suspect]bool // the members that are mostly at work along with others
	bursts  []burst           // once it has been asked for
}

func (t *turns) familyOf(a, b *suspect) *family {
	tags := differingTags(a.device, b.device)
	rest := func(s *suspect) series.Device {
		labels := maps.Collect(series.Labels(s.device))
		maps.DeleteFunc(labels, func(name, _ string) bool { return slices.Contains(tags, name) })
		t.work += labelWork
		return series.NewDevice(labels)
	}
	id := strings.Join(tags, "\xff")
	if t.families[id] == nil {
		t.families[id] = map[series.Device]*family{}
		for _, s := range t.all {
			key := rest(s)
			f := cmp.Or(t.families[id][key], new(family))
			f.members, t.families[id][key] = append(f.members, s), f
		}
	}
	f := t.families[id][rest(a)]
	if f.bursts == nil {
		f.bursts = burstsOf(f.members)
		f.shape, f.filled, f.beside, t.work = shapeOf(f.bursts), f.beatsFilled(), mostlyBeside(f.bursts), t.work+20*len(f.bursts)
	}
	return f
}

// provingPoints is how many points at uneven times do not fall into one line by chance.
const provingPoints = 64

// provesOneLine reports whether a family that has the shape of one line can hardly be several devices: it has many points,
// or most of its bursts go on from the last at a steady pace.
func (f *family) provesOneLine() bool {
	var points, most uint64
	for _, s := range f.members {
		points, most = points+s.points, max(most, s.points)
	}
	steady := 0
	for i, b := range f.bursts[1:] {
		a := f.bursts[i]
		step := classOf(uint64(b.first - a.last))
		atPace := func(s *suspect) bool {
			return s.regular && step == classOf(s.median)
		}
		if a.of != b.of && (atPace(a.of) || atPace(b.of)) {
			steady++
		} else if a.of != b.of {
			steady--
		}
	}
	return points >= provingPoints && (steady > 0 || points-most > fewestSteps) || steady >= 3
}

// differingTags returns them in order.
func differingTags(a, b series.Device) (tags []string) {
	for _, pair := range [][2]series.Device{{a, b}, {b, a}} {
		for name, value := range series.Labels(pair[0]) {
			if series.Value(pair[1], name) != value {
				tags = append(tags, name)
			}
		}
	}
	slices.Sort(tags)
	return slices.Compact(tags)
}

// manyAtOnce is how many values of a tag must be at work at one time to show that it names devices.
const manyAtOnce = 64

// byDevice divides a large fleet, whose pairs are too many to try, by the tag that has the most values at work at one time. Of two such
// it takes the one that changes less. It leaves out the parts of one series.
func byDevice(all []*suspect) (parts [][]*suspect) {
	bursts := burstsOf(all)
	at, atWork, ever := bursts[len(bursts)/2].middle(), map[string]int{}, map[string]int{}
	count := func(counts map[string]int, seen map[series.Label]bool, s *suspect) {
		for name, value := range series.Labels(s.device) {
			if label := (series.Label{Name: name, Value: value}); !seen[label] {
				seen[label], counts[name] = true, counts[name]+1
			}
		}
	}
	seen := map[series.Label]bool{}
	for _, b := range bursts {
		if b.first <= at && at <= b.last {
			count(atWork, seen, b.of)
		}
	}
	clear(seen)
	for _, s := range all {
		count(ever, seen, s)
	}
	tag := ""
	for name, n := range atWork {
		if n > manyAtOnce && cmp.Or(cmp.Compare(atWork[tag], n), cmp.Compare(ever[name], ever[tag]), cmp.Compare(name, tag)) < 0 {
			tag = name
		}
	}
	byValue := map[string][]*suspect{}
	for _, s := range all {
		value := series.Value(s.device, tag)
		byValue[value] = append(byValue[value], s)
	}
	for _, value := range slices.Sorted(maps.Keys(byValue)) {
		if len(byValue[value]) > 1 {
			parts = append(parts, byValue[value])
		}
	}
	return parts
}

// mostlyBeside says of each series of some bursts, which are in order, whether most of its work lies within that of others.
func mostlyBeside(bursts []burst) map[*suspect]bool {
	balance, beside, reached := map[*suspect]float64{}, map[*suspect]bool{}, bursts[0].first
	for i, b := range bursts {
		if balance[b.of] -= b.weight(); i > 0 && b.first <= reached {
			balance[b.of] += 2 * (float64(uint64(min(b.last, reached)-b.first)) + float64(b.of.median))
		}
		reached = max(reached, b.last)
	}
	for s, weight := range balance {
		beside[s] = weight > 0
	}
	return beside
}
