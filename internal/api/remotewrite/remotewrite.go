// Package remotewrite reads Prometheus remote write, versions 1.0 and 2.0, into a batch.Builder.
//
// It walks the protobuf fields in place. Generated types would allocate several times for each sample.
package remotewrite

import (
	"errors"
	"fmt"
	"math"
	"mime"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/series"
)

// Version is the major version of the protocol.
type Version int

// The versions.
const (
	V1 Version = 1
	V2 Version = 2
)

// Limits of one message.
const (
	MaxMessageBytes = 32 << 20 // decompressed
	// MaxLabelBytes bounds the labels of all series once version 2.0's references are spelt out.
	MaxLabelBytes = 256 << 20
)

// VersionOf returns the version that a Content-Type names.
func VersionOf(contentType string) (Version, error) {
	if contentType == "" {
		return V1, nil
	}
	if media, params, err := mime.ParseMediaType(contentType); err == nil && media == "application/x-protobuf" {
		switch params["proto"] {
		case "", "prometheus.WriteRequest":
			return V1, nil
		case "io.prometheus.write.v2.Request":
			return V2, nil
		}
	}
	return 0, fmt.Errorf("%.100q is not remote write 1.0 or 2.0", contentType)
}

// Field numbers in the two versions' messages.
const (
	requestSeriesV1, requestSymbolsV2, requestSeriesV2 = 1, 4, 5
	seriesLabels, seriesSamples                        = 1, 2
	seriesHistogramsV1                                 = 4
	seriesHistogramsV2, seriesExemplarsV2              = 3, 4
	labelName, labelValue                              = 1, 2
	sampleValue, sampleTime                            = 1, 2
)

// staleNaN is the NaN by which a sender says that a series has ended. Others come from summaries with no observations, for example.
const staleNaN = 0x7ff0000000000002

var (
	errDamaged       = errors.New("the body is not a valid remote write message")
	errTooManyLabels = fmt.Errorf("the series' labels have more than %d bytes in all", MaxLabelBytes)
)

// Decoder reads one message at a time. A refusal's line is the number of its time series, counting from one.
type Decoder struct {
	Version  Version
	Database series.Database
	Scope    series.Scope
	Markers  bool // stale markers are stored
	Builder  *batch.Builder
	Report   *batch.Report
	// Grown is called now and then as the Builder fills. Its error ends the decoding.
	Grown func() error

	message    []byte
	database   []series.RawLabel
	symbols    []uint32 // where the length of each starts in message
	line       int
	labelBytes int
	refs       []uint64
	labels     []series.RawLabel
	device     []byte
	deviceID   batch.DeviceID
	nameID     batch.NameID

	messages       uint32 // counts those that it has read
	names, devices sightings
	lastDevice     *sighting
	nameRef        uint64 // one more than a symbol that is the name's label, if one is known
	plainly        bool   // it uses no sightings
}

// Decode reads a decompressed message. After an error nothing in the Builder may be stored.
func (d *Decoder) Decode(message []byte) error {
	d.message, d.database = message, d.Database.AppendLabels(d.database[:0])
	d.symbols, d.line, d.labelBytes, d.nameRef = d.symbols[:0], 0, 0, 0
	if d.messages++; d.messages == 0 {
		d.messages, d.names, d.devices = 1, sightings{}, sightings{}
	}
	read := d.usualSeries
	if d.plainly {
		read = d.timeSeries
	}
	seriesField, otherField := protowire.Number(requestSeriesV1), protowire.Number(requestSeriesV2)
	if d.Version == V2 {
		seriesField, otherField = otherField, seriesField
		f := fields{rest: message}
		for f.next() {
			if f.is(requestSymbolsV2, protowire.BytesType) {
				d.symbols = append(d.symbols, uint32(len(message)-len(f.rest)-f.size))
			}
		}
	}
	f := fields{rest: message}
	for f.next() {
		if f.is(otherField, protowire.BytesType) {
			return fmt.Errorf("%w of version %d.0, which Content-Type names", errDamaged, d.Version)
		}
		if f.is(seriesField, protowire.BytesType) {
			d.line++
			if err := read(f.bytes); err != nil {
				return err
			}
		}
	}
	return f.err
}

func (d *Decoder) timeSeries(message []byte) error {
	if err := d.readLabels(message); err != nil {
		return err
	}
	device, name, mistake := d.beginSeries()
	d.deviceID, d.nameID = device, name
	if d.labelBytes > MaxLabelBytes {
		return errTooManyLabels
	}
	forbidden := d.Scope != nil && mistake == nil && !d.Scope(d.device).Allows(d.Builder.NameText(name))
	refuse := func(reason batch.Reason, t *int64, text string) {
		d.Report.Refuse(d.Builder, func() batch.Refusal {
			if mistake != nil {
				return batch.Refusal{Line: d.line, Reason: batch.BadSeries, Message: mistake.Error()}
			}
			return batch.Refusal{Line: d.line, Reason: reason, Series: d.Builder.Series(device, name).String(), T: t, Message: text}
		})
	}
	f := fields{rest: message}
	for f.next() {
		switch {
		case f.is(seriesSamples, protowire.BytesType):
			ms, v, err := readSample(f.bytes)
			malformed := mistake != nil || ms < math.MinInt64/1_000_000 || ms > batch.MaxTime/1_000_000
			points := d.Builder.Points()
			switch {
			case err != nil:
				return err
			case math.IsNaN(v): // no value, so nothing to refuse
				d.Report.Skipped++
				if d.Markers && math.Float64bits(v) == staleNaN && !malformed && !forbidden {
					d.Builder.AddMarker(name, ms*1e6)
					d.Report.Markers++
				}
			case malformed:
				refuse(batch.Syntax, nil, "the timestamp does not fit in 64 bits of nanoseconds")
			case forbidden:
				refuse(batch.Forbidden, new(ms*1e6), "")
			case math.IsInf(v, 0):
				refuse(batch.NonFinite, new(ms*1e6), "")
			default:
				d.Builder.Add(name, ms*1e6, v)
			}
			if d.Builder.Points() > points && d.Builder.Points()%4096 == 0 {
				if err := d.Grown(); err != nil {
					return err
				}
			}
		case d.Version == V1 && f.number == seriesHistogramsV1, d.Version == V2 && f.number == seriesHistogramsV2:
			refuse(batch.Unsupported, nil, "native histograms are not stored")
		case d.Version == V2 && f.number == seriesExemplarsV2: // 2.0 forbids dropping them silently
			refuse(batch.Unsupported, nil, "exemplars are not stored")
		}
	}
	return d.Grown()
}

// readLabels sets d.labels. It stops early once there are too many for any series.
func (d *Decoder) readLabels(message []byte) error {
	const enough = series.MaxLabels + 2
	d.labels, d.refs = d.labels[:0], d.refs[:0]
	f := fields{rest: message}
	for f.next() {
		switch {
		case f.number != seriesLabels || len(d.labels) == enough || len(d.refs) == 2*enough:
		case d.Version == V1:
			label, err := readLabel(f.bytes)
			if err != nil {
				return err
			}
			d.labels = append(d.labels, label)
		case f.kind == protowire.VarintType:
			d.refs = append(d.refs, f.value)
		default:
			for packed := f.bytes; len(packed) > 0 && len(d.refs) < 2*enough; {
				ref, n := protowire.ConsumeVarint(packed)
				if n < 0 {
					return errDamaged
				}
				d.refs, packed = append(d.refs, ref), packed[n:]
			}
		}
	}
	for refs := d.refs; len(refs) > 0; refs = refs[2:] {
		if len(refs) < 2 || max(refs[0], refs[1]) >= uint64(len(d.symbols)) {
			return fmt.Errorf("%w: time series %d has a bad label reference", errDamaged, d.line)
		}
		d.labels = append(d.labels, series.RawLabel{Name: d.symbol(refs[0]), Value: d.symbol(refs[1])})
	}
	return f.err
}

func (d *Decoder) symbol(ref uint64) []byte {
	text, _ := protowire.ConsumeBytes(d.message[d.symbols[ref]:])
	return text
}

// beginSeries starts the Builder's line for d.labels, or says why they cannot be stored.
func (d *Decoder) beginSeries() (batch.DeviceID, batch.NameID, error) {
	var name []byte
	labels := d.labels[:0]
	for _, l := range d.labels {
		d.labelBytes += len(l.Name) + len(l.Value)
		if name == nil && string(l.Name) == series.NameLabel {
			name = l.Value
		} else {
			labels = append(labels, l)
		}
	}
	labels = append(labels, d.database...)
	err := series.CheckName(name)
	if err == nil {
		d.device, err = series.AppendDevice(d.device[:0], labels)
	}
	if err != nil {
		return 0, 0, err
	}
	device := d.Builder.Device(d.device)
	d.Builder.BeginLine(device, d.line)
	return device, d.Builder.Name(name), nil
}

func readLabel(message []byte) (label series.RawLabel, err error) {
	f := fields{rest: message}
	for f.next() {
		if f.is(labelName, protowire.BytesType) {
			label.Name = f.bytes
		} else if f.is(labelValue, protowire.BytesType) {
			label.Value = f.bytes
		}
	}
	return label, f.err
}

func readSample(message []byte) (ms int64, v float64, err error) {
	f := fields{rest: message}
	for f.next() {
		switch {
		case f.is(sampleValue, protowire.Fixed64Type):
			v = math.Float64frombits(f.value)
		case f.is(sampleTime, protowire.VarintType):
			ms = int64(f.value)
		case f.number == sampleValue || f.number == sampleTime:
			return 0, 0, errDamaged
		}
	}
	return ms, v, f.err
}
