package fold

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/model/series"
)

// family is two or more series that are equal but for some tags. If those tags are such as change, it is one device.
type family []*suspect

// readings goes through each least set of tags in which two series of a group differ.
type readings struct {
	visit   func(changing []string, families []family) error
	visited [][]string
	work    int
}

// maxReadingsWork bounds the labels and bursts that are looked at for one group, to about a second.
const maxReadingsWork = 8 << 20

var errManyTags = refuseTotal("the series of one group vary in so many tags that it is not known which take turns")

// eachReading stops at the first error.
func eachReading(all family, visit func(changing []string, families []family) error) error {
	seen, values := map[series.Label]bool{}, map[string]int{}
	for _, s := range all {
		for name, value := range series.Labels(s.device) {
			if label := (series.Label{Name: name, Value: value}); values[name] < 1<<10 && !seen[label] {
				seen[label], values[name] = true, values[name]+1
			}
		}
	}
	// The tags with the most values leave the smallest families.
	tags := slices.SortedFunc(maps.Keys(values), func(a, b string) int { return cmp.Or(values[b]-values[a], cmp.Compare(a, b)) })
	return (&readings{visit: visit}).walk([]family{all}, nil, tags)
}

// walk first keeps the next tag and then lets it change, so each set comes after its subsets.
func (r *readings) walk(families []family, changing, undecided []string) error {
	r.work += len(r.visited)
	if len(families) == 0 || slices.ContainsFunc(r.visited, func(tags []string) bool { return hasAll(changing, tags) }) {
		return nil
	}
	for _, f := range families {
		r.work += len(f)
	}
	if r.work > maxReadingsWork {
		return errManyTags
	}
	if len(undecided) == 0 {
		for _, s := range slices.Concat(families...) {
			r.work += len(s.bursts)
		}
		r.visited = append(r.visited, changing)
		return r.visit(changing, families)
	}
	parts, differ := divide(families, undecided[0])
	if err := r.walk(parts, changing, undecided[1:]); err != nil || !differ {
		return err
	}
	return r.walk(families, append(slices.Clip(changing), undecided[0]), undecided[1:])
}

func hasAll(tags, some []string) bool {
	return !slices.ContainsFunc(some, func(tag string) bool { return !slices.Contains(tags, tag) })
}

// divide returns the families that also agree in a tag, and whether any does not. It reorders each, and the parts share its memory.
func divide(families []family, tag string) (parts []family, differ bool) {
	for _, f := range families {
		for _, s := range f {
			s.value = series.Value(s.device, tag)
		}
		slices.SortFunc(f, func(a, b *suspect) int { return cmp.Compare(a.value, b.value) })
		differ = differ || f[0].value != f[len(f)-1].value
		for from, to := 0, 1; to <= len(f); to++ {
			if to < len(f) && f[to].value == f[from].value {
				continue
			}
			if to-from > 1 {
				parts = append(parts, f[from:to])
			}
			from = to
		}
	}
	return parts, differ
}
