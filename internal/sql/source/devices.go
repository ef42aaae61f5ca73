package source

import (
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/query/plan"
)

// These are well within a node's limits for one request.
const (
	mostSelectors     = 1000
	mostSelectorBytes = 256 << 10 // of all together
	mostMatchers      = 100
	mostListBytes     = 24 << 10
)

// selectDevices returns a filter for the first n of some devices, which is at least one. Those of names that a device lacks must be
// absent, as far as a selector can say that. Each selector will gain so many more bytes.
//
// A node takes far longer over a selector than over a value in a list. So devices that differ in one label share a selector.
func selectDevices(devices []map[string]string, names []string, moreBytes int) (filter plan.Filter, n int) {
	varying := mostVaried(devices)
	var lists [][]string
	places, bytes, listBytes := map[string]int{}, 0, 0
	for ; n < len(devices) && len(filter) < mostSelectors && bytes < mostSelectorBytes && listBytes < mostListBytes; n++ {
		matchers := otherMatchers(devices[n], names, varying)
		key := strings.Join(matchers, ",")
		at, known := places[key]
		if !known {
			at, places[key], bytes = len(filter), len(filter), bytes+len(key)+moreBytes
			filter, lists = append(filter, matchers), append(lists, nil)
		}
		lists[at], listBytes = append(lists[at], devices[n][varying]), listBytes+2*len(devices[n][varying])+1
	}
	for i, values := range lists {
		matcher := plan.Match(varying, "=", values[0])
		if len(values) > 1 {
			for k, v := range values {
				values[k] = regexp.QuoteMeta(v)
			}
			matcher = plan.Match(varying, "=~", strings.Join(values, "|"))
		}
		filter[i] = append(filter[i], matcher[0]...)
	}
	return filter, n
}

// mostVaried returns the label that has the most values. If the devices have no label, any will do.
func mostVaried(devices []map[string]string) string {
	seen, counts, most := map[[2]string]bool{}, map[string]int{}, "_"
	for _, labels := range devices {
		for name, v := range labels {
			if label := [2]string{name, v}; !seen[label] {
				seen[label] = true
				counts[name]++
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		if counts[name] > counts[most] {
			most = name
		}
	}
	return most
}

func otherMatchers(labels map[string]string, names []string, but string) (matchers []string) {
	keys := slices.Sorted(maps.Keys(labels))
	for i := 0; i < len(names) && len(keys) < mostMatchers; i++ {
		if labels[names[i]] == "" {
			keys = append(keys, names[i])
		}
	}
	for _, key := range keys[:min(len(keys), mostMatchers)] {
		if key != but {
			matchers = append(matchers, plan.Match(key, "=", labels[key])[0]...)
		}
	}
	return matchers
}
