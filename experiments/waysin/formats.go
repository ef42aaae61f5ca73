package main

import (
	"bytes"
	"fmt"
	"log"
	"math"
	"sync"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/shardline/shardline/internal/api/arrowio"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/tools/fleet"
)

// encoder makes requests. It writes only to memory, which cannot fail.
type encoder struct {
	lines        fleet.LineWriter
	gzip         *gzip.Writer
	body         bytes.Buffer
	plain, whole []byte
	t            []int64
	v            []float64
}

var encoders = sync.Pool{New: func() any { return new(encoder) }}

// request returns the one for a sender's points up to some time.
func (e *encoder) request(s *sender, end int64) (request []byte, points int) {
	path, header := "/api/v2/write", ""
	e.body.Reset()
	switch e.plain = e.plain[:0]; *format {
	case "lines":
		points = e.addLines(s, end)
		e.body.Write(e.plain)
	case "gzip":
		if points, header = e.addLines(s, end), "Content-Encoding: gzip\r\n"; e.gzip == nil {
			e.gzip = gzip.NewWriter(nil)
		}
		e.gzip.Reset(&e.body)
		_, _ = e.gzip.Write(e.plain)
		_ = e.gzip.Close()
	case "remote1", "remote2":
		points, path = e.addRemote(s, end), "/api/v1/write"
		if header = "Content-Encoding: snappy\r\n"; *format == "remote2" {
			header += "Content-Type: application/x-protobuf;proto=io.prometheus.write.v2.Request\r\n"
		}
		e.whole = snappy.Encode(e.whole[:cap(e.whole)], e.plain)
		e.body.Write(e.whole)
	case "arrow":
		w := arrowio.NewWriter(&e.body, arrowio.Header{})
		points, path = e.eachSeries(s, end, func(name series.Series) { _ = w.WritePoints(name, e.t, e.v) }), "/api/v1/bulk"
		_ = w.Close()
	default:
		log.Fatalf("there is no format %q", *format)
	}
	e.whole = fmt.Appendf(e.whole[:0], "POST %s HTTP/1.1\r\nHost: localhost\r\nUser-Agent: waysin\r\nAuthorization: Bearer %s\r\n%sContent-Length: %d\r\n\r\n",
		path, s.token, header, e.body.Len())
	e.whole = append(e.whole, e.body.Bytes()...)
	return e.whole, points
}

func (e *encoder) addLines(s *sender, end int64) (points int) {
	for device := s.first; device < s.first+*each; device++ {
		var n int
		e.plain, n = e.lines.Append(e.plain, s.fleet, device, s.stored, end)
		points += n
	}
	return points
}

// eachSeries calls f with each that has points, while those are in e.t and e.v.
func (e *encoder) eachSeries(s *sender, end int64, f func(series.Series)) (points int) {
	for i := s.first * s.fleet.Fields(); i < (s.first+*each)*s.fleet.Fields(); i++ {
		if e.t, e.v = s.fleet.Append(e.t[:0], e.v[:0], i, s.stored, end); len(e.t) > 0 {
			points += len(e.t)
			f(s.fleet.Series(i))
		}
	}
	return points
}

func appendField[T string | []byte](dst []byte, number protowire.Number, value T) []byte {
	return append(protowire.AppendVarint(protowire.AppendTag(dst, number, protowire.BytesType), uint64(len(value))), value...)
}

// addRemote gives each sample a time series of its own, as Prometheus does.
func (e *encoder) addRemote(s *sender, end int64) (points int) {
	var labels, label, one []byte
	symbols, seriesField := map[string]uint64{}, protowire.Number(1)
	symbol := func(text string) uint64 {
		if _, known := symbols[text]; !known {
			symbols[text], e.plain = uint64(len(symbols)), appendField(e.plain, 4, text)
		}
		return symbols[text]
	}
	addLabel := func(name, value string) bool {
		label = appendField(appendField(label[:0], 1, name), 2, value)
		labels = appendField(labels, 1, label)
		return true
	}
	if *format == "remote2" {
		symbol("")
		seriesField, addLabel = 5, func(name, value string) bool {
			label = protowire.AppendVarint(protowire.AppendVarint(label, symbol(name)), symbol(value))
			labels = appendField(labels[:0], 1, label)
			return true
		}
	}
	return e.eachSeries(s, end, func(name series.Series) {
		labels, label = labels[:0], label[:0]
		addLabel(series.NameLabel, name.Name)
		series.Labels(name.Device)(addLabel)
		for k, t := range e.t {
			var room [24]byte
			sample := protowire.AppendFixed64(protowire.AppendTag(room[:0], 1, protowire.Fixed64Type), math.Float64bits(e.v[k]))
			sample = protowire.AppendVarint(protowire.AppendTag(sample, 2, protowire.VarintType), uint64(t/1e6))
			one = appendField(append(one[:0], labels...), 2, sample)
			e.plain = appendField(e.plain, seriesField, one)
		}
	})
}
