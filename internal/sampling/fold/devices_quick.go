package fold

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/model/series"
)

// In most fleets every device has the same labels, with values of its own. Hashes prove that in one pass, and where they do
// not, the labels themselves are compared.

// hashes returns a bit for each label that names the device, and a hash of their values.
func (labels DeviceLabels) hashes(d series.Device) (names, values uint64) {
	for name, value := range series.Labels(d) {
		if i, listed := slices.BinarySearch(labels, name); listed && value != "" {
			names, values = names|1<<min(i, 63), values*31+xxhash.Sum64String(value)+uint64(i)
		}
	}
	return names, values
}

// surelyParted reports whether all series have the same labels that name devices, and no two of a group the same values.
func (labels DeviceLabels) surelyParted(all []series.Series, groupOf func(series.Series) series.Series) bool {
	if len(labels) > 64 { // each has a bit
		return false
	}
	var usual uint64
	seen := make(map[uint64]struct{}, len(all))
	for i, s := range all {
		names, values := labels.hashes(s.Device)
		group := groupOf(s)
		seen[(values*31+xxhash.Sum64String(group.Name))*31+xxhash.Sum64String(group.Device)] = struct{}{}
		if i == 0 {
			usual = names
		}
		if names != usual || len(seen) <= i {
			return false
		}
	}
	return true
}

// LikelyTwins returns some of the candidates, which include every one that is a twin of one of the given series.
func (labels DeviceLabels) LikelyTwins(of, candidates []series.Series) (likely []series.Series) {
	const several = -1
	hash := func(s series.Series) uint64 {
		_, values := labels.hashes(s.Device)
		return values*31 + xxhash.Sum64String(series.Field(s.Name))
	}
	places := make(map[uint64]int, len(of))
	for i, s := range of {
		key := hash(s)
		if at, known := places[key]; !known {
			places[key] = i
		} else if at != several && of[at].Device != s.Device {
			places[key] = several
		}
	}
	for _, s := range candidates {
		if at, known := places[hash(s)]; known && (at == several || of[at].Device != s.Device) {
			likely = append(likely, s)
		}
	}
	return likely
}
