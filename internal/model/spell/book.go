package spell

import (
	"errors"
	"math"
	"slices"
	"strings"
)

// ErrMissing says that a Book lacks a code.
var ErrMissing = errors.New("a stored string was not found")

// EntryBytes is about the memory of a Book's string, beyond its bytes.
const EntryBytes = 64

// Book gives each of its long strings a code that no other has in it. That is the string's Code, unless an earlier string
// has taken it. The later one is then a twin, and gets the next code that is free. Its zero value is ready.
type Book struct {
	byCode map[float64]string
	all    []string
	twins  map[string]float64
	bytes  int64

	last     string // with its code, to spare a repeated string its hash
	lastCode float64
}

// Of returns the Book of some strings. That of a Book's All has the same codes.
func Of(all []string) *Book {
	b := new(Book)
	b.AddAll(all)
	return b
}

// Add returns a string's code in the Book, and keeps a copy if it is long.
func (b *Book) Add(s string) float64 {
	if len(s) <= ShortBytes {
		return Code(s)
	}
	if s == b.last {
		return b.lastCode
	}
	hash := Code(s)
	code := hash
	known, taken := b.byCode[code]
	for ; taken && known != s; known, taken = b.byCode[code] {
		code = math.Nextafter(code, 0)
	}
	if !taken {
		if b.byCode == nil {
			b.byCode, b.twins = map[float64]string{}, map[string]float64{}
		}
		known = strings.Clone(s)
		b.byCode[code], b.all, b.bytes = known, append(b.all, known), b.bytes+int64(EntryBytes+len(s))
		if code != hash {
			b.twins[known] = code
		}
	}
	b.last, b.lastCode = known, code
	return code
}

// AddAll adds each.
func (b *Book) AddAll(all []string) {
	for _, s := range all {
		b.Add(s)
	}
}

// Take returns its own code for the string that another Book has for one. If that has none, the code stays as it is.
func (b *Book) Take(from *Book, code float64) float64 {
	if !IsLong(code) {
		return code
	}
	if s, ok := from.byCode[code]; ok && s != b.byCode[code] {
		return b.Add(s)
	}
	return code
}

// Has reports whether it has a string for a code.
func (b *Book) Has(code float64) bool {
	_, ok := b.byCode[code]
	return ok
}

// Twins returns those, with their codes. Do not change it.
func (b *Book) Twins() map[string]float64 { return b.twins }

// Agrees reports whether the two have the same string for each code that they share.
func (b *Book) Agrees(other *Book) bool {
	for code, s := range other.byCode {
		if known, ok := b.byCode[code]; ok && known != s {
			return false
		}
	}
	return true
}

// Bytes returns about its memory, which is zero only if it is empty.
func (b *Book) Bytes() int64 { return b.bytes }

// String returns that of any code. A nil Book will do for short ones.
func (b *Book) String(code float64) (string, error) {
	if !IsLong(code) {
		return Short(code), nil
	}
	if s, ok := b.byCode[code]; ok {
		return s, nil
	}
	return "", ErrMissing
}

// Append appends the string of each code.
func (b *Book) Append(dst []string, codes []float64) (_ []string, err error) {
	var s string
	for i, code := range codes {
		if i == 0 || code != codes[i-1] {
			if s, err = b.String(code); err != nil {
				return dst, err
			}
		}
		dst = append(dst, s)
	}
	return dst, nil
}

// All returns its long strings in the order in which they came. Do not change them.
func (b *Book) All() []string { return slices.Clip(b.all) }

// Long returns the long codes among some, sorted and each once.
func Long(codes []float64) (long []float64) {
	for i, code := range codes {
		if IsLong(code) && (i == 0 || code != codes[i-1]) {
			long = append(long, code)
		}
	}
	slices.Sort(long)
	return slices.Compact(long)
}

// CodesPerFetch bounds what one fetch of Each brings to 8 MiB.
const CodesPerFetch = 2 << 10

// Each gives take the stored points of one series, in order and a stretch at a time, with their strings. fetch returns those
// that the series has in [first, last] for some long codes, and perhaps some that it had at another snapshot. For a single
// time, the right one must come first. Each tells twins apart by their times.
func Each(t []int64, codes []float64, fetch func(first, last int64, long []float64) ([]string, error), take func(t []int64, all []string) error) error {
	if len(t) == 0 {
		return nil
	}
	if long := Long(codes); len(long) <= CodesPerFetch {
		var book Book
		if len(long) > 0 {
			found, err := fetch(t[0], t[len(t)-1], long)
			if err != nil {
				return err
			}
			book.AddAll(found)
		}
		if len(book.twins) == 0 || len(t) == 1 {
			all, err := book.Append(nil, codes)
			if err != nil {
				return err
			}
			return take(t, all)
		}
	}
	half := len(t) / 2
	if err := Each(t[:half], codes[:half], fetch, take); err != nil {
		return err
	}
	return Each(t[half:], codes[half:], fetch, take)
}
