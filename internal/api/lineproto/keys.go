package lineproto

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/series"
)

var (
	errNoMeasurement = errors.New("the line has no measurement")
	errTag           = errors.New("a tag is not of the form key=value")
)

// The bytes that end a token, unless a backslash precedes them.
const (
	measurementStops = ", "
	keyStops         = ",= "
)

// nameEscapes are those of measurements and field keys. The reference lists fewer, but Influx 1's parser undoes all these.
const nameEscapes = keyStops + `"`

// token appends the unescaped text before the first stop to dst, and returns the place of that stop.
func token(dst, text []byte, at int, stops, escapes string) ([]byte, int) {
	for ; at < len(text); at++ {
		if special[text[at]] {
			if text[at] == '\\' && at+1 < len(text) && strings.IndexByte(escapes, text[at+1]) >= 0 {
				at++
			} else if strings.IndexByte(stops, text[at]) >= 0 {
				break
			}
		}
		dst = append(dst, text[at])
	}
	return dst, at
}

// special marks the bytes that need a second look: stops, the backslash and all that is not ASCII.
var special = func() (table [256]bool) {
	for c := range table {
		table[c] = c >= 0x80 || strings.IndexByte(keyStops+`\`, byte(c)) >= 0
	}
	return table
}()

// deviceCache turns the measurement and tags of a line into a device. It remembers the last.
type deviceCache struct {
	database []series.RawLabel
	// A device whose tags all sort after lastFixed is prefix, its measurement, suffix and its tags.
	prefix, suffix, lastFixed []byte

	lastKey    []byte // with the space after it
	translated bool   // device was made from it by translate
	announced  batch.Announced
	resolved   bool
	lastID     batch.DeviceID

	device, text []byte
	labels       []series.RawLabel
}

var measurementLabel = []byte(series.MeasurementLabel)

func (c *deviceCache) reset(database series.Database) {
	c.database, c.lastKey = database.AppendLabels(c.database[:0]), c.lastKey[:0]
	c.prefix, c.suffix, c.lastFixed = c.prefix[:0], c.suffix[:0], measurementLabel
	if database.Name != "" {
		c.prefix = append(c.prefix, series.DatabaseLabel+"\xff"+database.Name+"\xff"...)
	}
	c.prefix = append(c.prefix, series.MeasurementLabel+"\xff"...)
	if database.Policy != "" {
		c.suffix, c.lastFixed = append(c.suffix, series.PolicyLabel+"\xff"+database.Policy+"\xff"...), []byte(series.PolicyLabel)
	}
}

// read takes the device at the start of line. It returns the length of its text, also after an error, and whether
// the line before had it too.
func (c *deviceCache) read(b *batch.Builder, line []byte) (n int, again bool, err error) {
	if len(c.lastKey) > 0 && bytes.HasPrefix(line, c.lastKey) {
		return len(c.lastKey), true, nil
	}
	n = c.patch(line)
	c.lastKey = c.lastKey[:0]
	if n == 0 {
		n = c.translate(line)
	}
	c.translated = n > 0
	if n == 0 {
		n = keyLength(line)
		if err := c.build(line[:n]); err != nil {
			return n, false, err
		}
	}
	c.announced, c.resolved = b.Announce(c.device), false
	if n < len(line) {
		c.lastKey = append(c.lastKey, line[:n+1]...)
	}
	return n, false, nil
}

// id returns the device that was last read without an error.
func (c *deviceCache) id(b *batch.Builder) batch.DeviceID {
	if !c.resolved {
		c.lastID, c.resolved = b.Resolve(c.announced), true
	}
	return c.lastID
}

// patch is translate for a key that differs from the last only in plain bytes of its tags' values, as serial numbers do.
func (c *deviceCache) patch(line []byte) int {
	last := c.lastKey
	if !c.translated || len(last) < 8 || len(line) < len(last) || line[len(last)-1] != ' ' {
		return 0
	}
	out, valueEnd := c.device[len(c.prefix)+len(c.suffix):], 0
	for word := 0; word < len(last); word += 8 {
		from := min(word, len(last)-8)
		for diff := binary.LittleEndian.Uint64(line[from:]) ^ binary.LittleEndian.Uint64(last[from:]); diff != 0; {
			shift := bits.TrailingZeros64(diff) &^ 7
			at := from + shift/8
			if special[line[at]] || special[last[at]] || at >= valueEnd && !inValue(last, at) {
				return 0
			}
			if at >= valueEnd {
				valueEnd = plainEnd(last, at)
			}
			out[at], diff = line[at], diff&^(0xff<<shift)
		}
	}
	return len(last) - 1
}

// inValue reports whether a plain byte of a translated key belongs to a tag's value.
func inValue(key []byte, at int) bool {
	for at > 0 && !special[key[at]] {
		at--
	}
	return key[at] == '='
}

// translate is the quick way to set c.device, for sorted tags in plain ASCII: it only swaps the separators.
// It returns the length of the key, or zero to leave the line to build.
func (c *deviceCache) translate(line []byte) int {
	n := bytes.IndexByte(line, ' ')
	if n <= 0 || len(c.prefix)+len(c.suffix)+n >= series.MaxDeviceBytes {
		return 0
	}
	key := line[:n+1]
	c.device = append(append(c.device[:0], c.prefix...), key...)
	out := c.device[len(c.prefix):]
	previous := c.lastFixed
	at := plainEnd(key, 0)
	firstTag := len(c.prefix) + at + 1
	for labels := 1 + len(c.database); at > 0 && key[at] == ',' && labels < series.MaxLabels; labels++ {
		equals := plainEnd(key, at+1)
		name := key[at+1 : equals]
		if key[equals] != '=' || len(name) == 0 ||
			name[0] < previous[0] || name[0] == previous[0] && bytes.Compare(name, previous) <= 0 {
			return 0
		}
		out[at], out[equals], previous = 0xff, 0xff, name
		at = plainEnd(key, equals+1)
		if at == equals+1 {
			return 0
		}
	}
	if at != n {
		return 0
	}
	out[n] = 0xff
	c.device = slices.Insert(c.device, firstTag, c.suffix...)
	return n
}

// plainEnd returns the place of the next special byte. There is one, as key ends with a space.
func plainEnd(key []byte, at int) int {
	for !special[key[at]] {
		at++
	}
	return at
}

// keyLength returns the place of the first space that is not escaped.
func keyLength(line []byte) int {
	for i, c := range line {
		if c == ' ' && (i == 0 || line[i-1] != '\\') {
			return i
		}
	}
	return len(line)
}

// build sets c.device from any key.
func (c *deviceCache) build(key []byte) (err error) {
	c.text = slices.Grow(c.text[:0], len(key)) // so that the labels' slices stay in place
	at := 0
	next := func(stops, escapes string) []byte {
		start := len(c.text)
		c.text, at = token(c.text, key, at, stops, escapes)
		return c.text[start:]
	}
	c.labels = append(c.labels[:0], c.database...)
	c.labels = append(c.labels, series.RawLabel{Name: measurementLabel, Value: next(measurementStops, nameEscapes)})
	if at == 0 {
		return errNoMeasurement
	}
	for at < len(key) && len(c.labels) <= series.MaxLabels {
		at++
		name := next(keyStops, keyStops)
		if len(name) == 0 || at == len(key) || key[at] != '=' {
			return errTag
		}
		start := len(c.text)
		at++
		if at < len(key) && key[at] == '=' { // Influx lets a value begin with one
			c.text, at = append(c.text, '='), at+1
		}
		next(keyStops, keyStops)
		value := c.text[start:]
		if len(value) == 0 || at < len(key) && key[at] != ',' {
			return errTag
		}
		c.labels = append(c.labels, series.RawLabel{Name: name, Value: value})
	}
	c.device, err = series.AppendDevice(c.device[:0], c.labels)
	if err != nil {
		return badSeries{err}
	}
	return nil
}
