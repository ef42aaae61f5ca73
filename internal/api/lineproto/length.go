package lineproto

import (
	"bytes"
	"errors"
	"sync"

	"github.com/shardline/shardline/internal/format/batch"
)

// LineLength returns the length of the first line in data, with its line break, as a Parser reads it. The halves of
// a line that a backslash has broken count as one. If whole is false, more data could make the line longer.
func LineLength(data []byte) (n int, whole bool) {
	first, _, whole := bytes.Cut(data, newline)
	if !whole {
		return len(data), false
	}
	if !mayGoOn(first) {
		return len(first) + 1, true
	}
	prefix := data[:min(len(data), MaxLineBytes)]
	n, whole = measure(prefix, false)
	if !whole && len(prefix) < MaxLineBytes {
		n, _ = measure(prefix, true)
	}
	return max(n, len(first)+1), whole || len(prefix) == MaxLineBytes
}

// mayGoOn reports whether a line ends in a backslash, or its last quote may leave a string open.
func mayGoOn(line []byte) bool {
	quote := bytes.LastIndexByte(line, '"')
	return quote > 0 && (line[quote-1] == '=' || line[quote-1] == '\\') || bytes.HasSuffix(bytes.TrimSuffix(line, []byte{'\r'}), []byte{'\\'})
}

// measurer is a Parser whose points nobody wants.
type measurer struct {
	Parser
	points  batch.Builder
	refused batch.Report
}

var measurers = sync.Pool{New: func() any { return &measurer{Parser: Parser{singly: true}} }}

func newMeasurer(data []byte, last bool) *measurer {
	m, _ := measurers.Get().(*measurer)
	m.points.Reset()
	m.refused = batch.Report{}
	m.Reset(&m.points, &m.refused, Options{SkipStrings: true})
	m.borrowScanner()
	m.scanner.text, m.last = data, last
	return m
}

func (m *measurer) release() {
	m.returnScanner()
	measurers.Put(m)
}

func measure(data []byte, last bool) (n int, whole bool) {
	p := newMeasurer(data, last)
	defer p.release()
	for {
		continues := p.continued
		next, _, err := p.parseLine(data[n:])
		if errors.Is(err, errNeedMore) {
			return n, false
		}
		if continues && len(bytes.TrimSpace(data[n:n+next])) == 0 { // it adds nothing
			return n, true
		}
		if n += next; !p.continued {
			return n, true
		}
	}
}

// LeavesStringOpen reports whether a line, as LineLength has cut it, has a stray quote. What a Parser makes of that
// depends on the lines after it.
func LeavesStringOpen(line []byte) bool {
	if !mayGoOn(bytes.TrimSuffix(line, newline)) {
		return false
	}
	p := newMeasurer(line, true)
	defer p.release()
	_, _, err := p.parseLine(line)
	return errors.Is(err, errOpenString)
}
