package lineproto

import (
	"slices"
	"sync"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/series"
)

// scanner reads plain lines with vector instructions. Those have short keys that it has met before, decimals of up to 19
// digits, and a timestamp. It stops before any other line, so what a line means is still decided by parseLine, which
// is also all that other processors run.
//
// A Parser borrows one for each chunk, so that a core keeps using the one in its cache.
type scanner struct {
	names nameTable

	text            []byte
	key             []byte // with which each line after the first must begin; it has startBytes of spare room
	unit, low, high int64  // of timestamps

	at    int // in text: the first line's fields, and afterwards the line at which it stopped
	lines int

	times  [scanFields]int64
	ends   [scanFields]uint32       // of each line's fields
	ids    [scanFields]batch.NameID // at first, the places of their slots, with their types in the top byte
	values [scanFields]float64
}

const (
	scanFields = 512
	// A device's only line is not worth starting the scanner for if it has no more bytes after its labels.
	shortFields = 64
	// The scanner may load so many bytes before a field, and from its start on.
	scanBefore, scanAfter = 32, 128
	// It asks for the text so many bytes ahead.
	scanAhead = 1 << 10
)

var scanners = sync.Pool{New: func() any { return new(scanner) }}

// scan adds the device's plain lines, of which the first has its fields so many bytes before the end of the scanner's
// text. It returns how many bytes are then left, and how many lines it has read.
func (p *Parser) scan(device batch.DeviceID, left int) (stillLeft, lines int) {
	s := p.scanner
	s.at = len(s.text) - left
	if !vectorized || s.at < scanBefore || left < scanAfter {
		return left, 0
	}
	p.devices.lastKey = slices.Grow(p.devices.lastKey, startBytes)
	s.key, s.unit, s.low, s.high = p.devices.lastKey, p.clock.unit, p.clock.plainLow, p.clock.plainHigh
	scanLines(s)
	if s.lines == 0 {
		return left, 0
	}
	ids := s.ids[:s.ends[s.lines-1]]
	for i, slot := range ids {
		ids[i] = s.names.slots[slot%nameSlots].idFor(p.builder, p.request).As(series.Type(slot >> 24))
	}
	p.builder.AddLines(device, p.line, s.times[:s.lines], s.ends[:s.lines], ids, s.values[:len(ids)])
	return len(s.text) - s.at, s.lines
}
