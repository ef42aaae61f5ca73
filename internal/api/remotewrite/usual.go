package remotewrite

import (
	"encoding/binary"
	"hash/maphash"
	"math"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/series"
)

// Prometheus gives each sample a time series of its own, with all its labels. So a Decoder remembers what the bytes of a name,
// and those of the other labels, have stood for. What they mean is still decided by timeSeries, at first sight.

// The tags of the usual fields.
const (
	labelsTag, sampleTag = seriesLabels<<3 | 2, seriesSamples<<3 | 2
	metadataTagV2        = 5<<3 | 2
	valueTag, timeTag    = sampleValue<<3 | 1, sampleTime << 3
	nameLabel            = "\x0a\x08" + series.NameLabel
)

// sighting is bytes of a message, and their ID in the Builder.
type sighting struct {
	message    uint32 // see Decoder.messages
	at, length uint32
	id         uint32
}

// sightings forgets one whose slot another needs.
type sightings [2048]sighting

var seed = maphash.MakeSeed()

func (d *Decoder) find(table *sightings, key []byte) (s *sighting, found bool) {
	s = &table[maphash.Bytes(seed, key)%uint64(len(table))]
	return s, d.is(s, key)
}

func (d *Decoder) is(s *sighting, key []byte) bool {
	return s.message == d.messages && string(d.message[s.at:][:s.length]) == string(key)
}

func (d *Decoder) sight(key []byte, id uint32) sighting {
	return sighting{d.messages, uint32(cap(d.message) - cap(key)), uint32(len(key)), id}
}

// cutField returns the content of a first field that has a tag and under 16 KiB, and what follows it. rest is nil for any other.
func cutField(data []byte, tag byte) (content, rest []byte) {
	if len(data) < 2 || data[0] != tag {
		return nil, nil
	}
	start, length := 2, int(data[1])
	if length >= 0x80 {
		if len(data) < 3 || data[2] >= 0x80 {
			return nil, nil
		}
		start, length = 3, length&0x7f|int(data[2])<<7
	}
	if len(data) < start+length {
		return nil, nil
	}
	return data[start : start+length], data[start+length:]
}

// cutLabels divides a time series whose first label is its name. name is nil for any other.
func (d *Decoder) cutLabels(data []byte) (name, others, rest []byte) {
	first, rest := cutField(data, labelsTag)
	if d.Version == V1 {
		if len(first) < len(nameLabel) || string(first[:len(nameLabel)]) != nameLabel {
			return nil, nil, nil
		}
		name, more := cutField(first[len(nameLabel):], labelValue<<3|2)
		if len(more) > 0 {
			return nil, nil, nil
		}
		others = rest
		for next := rest; next != nil; _, next = cutField(next, labelsTag) {
			rest = next
		}
		return name, others[:len(others)-len(rest)], rest
	}
	ref, n := binary.Uvarint(first)
	if n <= 0 || ref >= uint64(len(d.symbols)) || ref+1 != d.nameRef && string(d.symbol(ref)) != series.NameLabel {
		return nil, nil, nil
	}
	_, size := binary.Uvarint(first[n:])
	if d.nameRef = ref + 1; size <= 0 {
		return nil, nil, nil
	}
	return first[n : n+size], first[n+size:], rest
}

// nameOf returns the text of a name from cutLabels, or nil.
func (d *Decoder) nameOf(name []byte) []byte {
	if d.Version == V1 {
		return name
	}
	if ref, _ := binary.Uvarint(name); ref < uint64(len(d.symbols)) {
		return d.symbol(ref)
	}
	return nil
}

// cutSample reads what follows the labels, if that is one sample which can be stored.
func (d *Decoder) cutSample(data []byte) (t int64, v float64, ok bool) {
	sample, rest := cutField(data, sampleTag)
	if len(rest) > 0 && d.Version == V2 {
		_, rest = cutField(rest, metadataTagV2)
	}
	if len(sample) > 9 && sample[0] == valueTag {
		v, sample = math.Float64frombits(binary.LittleEndian.Uint64(sample[1:])), sample[9:]
	}
	if rest == nil || len(rest) > 0 || len(sample) < 2 || sample[0] != timeTag {
		return 0, 0, false
	}
	ms, n := binary.Uvarint(sample[1:])
	return int64(ms) * 1e6, v, n == len(sample)-1 && ms <= batch.MaxTime/1_000_000 && v-v == 0
}

// usualSeries is timeSeries, and is quick for the usual ones.
func (d *Decoder) usualSeries(data []byte) error {
	nameKey, deviceKey, rest := d.cutLabels(data)
	t, v, ok := d.cutSample(rest)
	if nameKey == nil || !ok {
		return d.timeSeries(data)
	}
	name, knownName := d.find(&d.names, nameKey)
	knownDevice := d.lastDevice != nil && d.is(d.lastDevice, deviceKey)
	if !knownDevice {
		d.lastDevice, knownDevice = d.find(&d.devices, deviceKey)
	}
	if knownDevice && !knownName && series.CheckName(d.nameOf(nameKey)) == nil {
		*name, knownName = d.sight(nameKey, uint32(d.Builder.Name(d.nameOf(nameKey)))), true
	}
	if !knownName || !knownDevice {
		before := d.Builder.Points()
		err := d.timeSeries(data)
		if d.Builder.Points() > before {
			*name = d.sight(nameKey, uint32(d.nameID))
			if d.Scope.Of(d.device) == nil {
				*d.lastDevice = d.sight(deviceKey, uint32(d.deviceID))
			}
		}
		return err
	}
	d.Builder.BeginLine(batch.DeviceID(d.lastDevice.id), d.line)
	if d.Builder.Add(batch.NameID(name.id), t, v); d.line%256 == 0 {
		return d.Grown()
	}
	return nil
}
