// Package chartjson writes answers as JSON. A chart comes in chunks that can be encoded at the same time.
package chartjson

import (
	"encoding/json"
	"strconv"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
)

// chunkNumbers is about how many numbers a Chunk holds. Its text then stays in the CPU's cache.
const chunkNumbers = 16 << 10

// Chunk is a stretch of an answer's text.
type Chunk struct {
	answer   *chart.Answer
	gaps     bool
	from, to place
}

// place is a number's place in an answer. A line counts its times, its values and its gaps, and then one for its end.
type place struct{ line, item int }

func items(line *chart.Line) int { return 2*len(line.T) + len(line.Gaps) + 1 }

// Split cuts an answer into chunks, whose texts in order are the whole. If gaps is set, each series lists its gaps.
func Split(answer *chart.Answer, gaps bool) []Chunk {
	var chunks []Chunk
	var from place
	left := chunkNumbers
	for i := range answer.Lines {
		left -= (len(answer.Lines[i].Series.Name) + len(answer.Lines[i].Series.Device) + 64) / 16
		item := 0
		for n := items(&answer.Lines[i]); n-item > left; left = chunkNumbers {
			item += max(left, 0)
			chunks, from = append(chunks, Chunk{answer, gaps, from, place{i, item}}), place{i, item}
		}
		left -= items(&answer.Lines[i]) - item
	}
	return append(chunks, Chunk{answer, gaps, from, place{line: len(answer.Lines)}})
}

// Append appends the chunk's text.
func (p Chunk) Append(dst []byte) []byte {
	a := p.answer
	if p.from == (place{}) {
		dst = appendHeader(dst, a.Snapshot, a.Start, a.End, a.Step)
	}
	for at := p.from; at != p.to; {
		next, end := place{line: at.line + 1}, items(&a.Lines[at.line])
		if at.line == p.to.line {
			next, end = p.to, p.to.item
		}
		if at.item == 0 && at.line > 0 {
			dst = append(dst, ',')
		}
		dst, at = p.appendLine(dst, &a.Lines[at.line], at.item, end), next
	}
	if p.to.line == len(a.Lines) {
		dst = append(dst, "]}\n"...)
	}
	return dst
}

// appendLine appends items [from, to) of a line, each with the text that precedes it.
func (p Chunk) appendLine(dst []byte, line *chart.Line, from, to int) []byte {
	n := len(line.T)
	if from == 0 {
		dst = AppendSeries(append(dst, '{'), line.Series)
		dst = strconv.AppendInt(append(dst, `,"raw_points":`...), line.RawPoints, 10)
		if p.answer.Neighbours {
			dst = appendPoint(append(dst, `,"before":`...), line.Before)
			dst = appendPoint(append(dst, `,"after":`...), line.After)
		}
		dst = append(dst, `,"t":[`...)
	}
	dst = appendList(dst, line.T, from, to, appendTimes)
	if from <= n && n < to {
		dst = append(dst, `],"v":[`...)
	}
	dst = appendList(dst, line.V, from-n, to-n, appendValues)
	if p.gaps {
		if from <= 2*n && 2*n < to {
			dst = append(dst, `],"gaps":[`...)
		}
		dst = appendList(dst, line.Gaps, from-2*n, to-2*n, appendGaps)
	}
	if to == items(line) {
		dst = append(dst, "]}"...)
	}
	return dst
}

// appendList appends the part of list that lies in [from, to). each writes a comma after every item.
func appendList[T any](dst []byte, list []T, from, to int, each func([]byte, []T) []byte) []byte {
	from, to = max(from, 0), min(to, len(list))
	if from >= to {
		return dst
	}
	dst = each(dst, list[from:to])
	if to == len(list) {
		dst = dst[:len(dst)-1]
	}
	return dst
}

func appendPoint(dst []byte, p *chart.Point) []byte {
	if p == nil {
		return append(dst, "null"...)
	}
	dst = appendValues(append(appendTimes(append(dst, `{"t":`...), []int64{p.T}), `"v":`...), []float64{p.V})
	return append(dst[:len(dst)-1], '}')
}

func appendGaps(dst []byte, gaps []chart.Gap) []byte {
	for _, g := range gaps {
		dst = appendTimes(append(dst, `{"t":[`...), []int64{g.BeforeT, g.AfterT})
		dst = appendValues(append(dst[:len(dst)-1], `],"v":[`...), []float64{g.BeforeV, g.AfterV})
		dst = append(dst[:len(dst)-1], "]},"...)
	}
	return dst
}

// AppendSeries appends the members "name" and "labels" of an object, and "type" for text.
func AppendSeries(dst []byte, s series.Series) []byte {
	dst = append(appendString(append(dst, `"name":`...), series.Field(s.Name)), `,"labels":{`...)
	for name, value := range series.Labels(s.Device) {
		if dst[len(dst)-1] != '{' {
			dst = append(dst, ',')
		}
		dst = appendString(append(appendString(dst, name), ':'), value)
	}
	if series.IsText(s.Name) {
		return append(dst, `},"type":"text"`...)
	}
	return append(dst, '}')
}

func appendString(dst []byte, text string) []byte {
	for _, c := range []byte(text) {
		if c < ' ' || c > '~' || c == '"' || c == '\\' || c == '<' || c == '>' || c == '&' {
			quoted, _ := json.Marshal(text) // a string always encodes
			return append(dst, quoted...)
		}
	}
	return append(append(append(dst, '"'), text...), '"')
}
