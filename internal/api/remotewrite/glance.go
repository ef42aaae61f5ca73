package remotewrite

import "google.golang.org/protobuf/encoding/protowire"

// Glance returns about how many points a message has, and the earlier and the later time of its first and its last sample.
func Glance(message []byte, version Version) (points int, first, last int64) {
	number, count := protowire.Number(requestSeriesV1), 0
	if version == V2 {
		number = requestSeriesV2
	}
	var ends [2][]byte
	for f := (fields{rest: message}); f.next(); {
		if f.is(number, protowire.BytesType) {
			if ends[1], count = f.bytes, count+1; count == 1 {
				ends[0] = f.bytes
			}
		}
	}
	samples := 0
	for _, series := range ends {
		for f := (fields{rest: series}); f.next(); {
			if f.is(seriesSamples, protowire.BytesType) {
				ms, _, _ := readSample(f.bytes) // Decode finds any damage
				if last, samples = ms*1e6, samples+1; samples == 1 {
					first = last
				}
			}
		}
	}
	return min(count*max(2, samples)/2, len(message)/2), min(first, last), max(first, last)
}
