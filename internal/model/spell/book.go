package spell

import (
	"errors"
	"maps"
	"slices"
	"strings"
)

// The errors of a Book.
var (
	ErrMissing = errors.New("a stored string was not found")
	ErrClash   = errors.New("two strings in the range have the same hash: ask for a shorter range")
)

// entryBytes is about the memory of a Book's string, beyond its bytes.
const entryBytes = 48

// Book has long strings by their codes. It keeps both of two that have one code, and then gives neither for it.
// Its zero value is ready.
type Book struct {
	first   map[float64]string
	clashes map[float64][]string
	bytes   int64

	last     string // with its code, to spare a repeated string its hash
	lastCode float64
}

// Of returns the Book of some strings.
func Of(all []string) *Book {
	b := new(Book)
	b.AddAll(all)
	return b
}

// Add returns a string's code, and keeps a copy if it is long.
func (b *Book) Add(s string) float64 {
	if len(s) <= ShortBytes {
		return Code(s)
	}
	if s == b.last {
		return b.lastCode
	}
	code := Code(s)
	known, taken := b.first[code]
	switch {
	case !taken:
		if b.first == nil {
			b.first, b.clashes = map[float64]string{}, map[float64][]string{}
		}
		known = strings.Clone(s)
		b.first[code], b.bytes = known, b.bytes+int64(entryBytes+len(s))
	case known != s && !slices.Contains(b.clashes[code], s):
		b.clashes[code], b.bytes = append(b.clashes[code], strings.Clone(s)), b.bytes+int64(entryBytes+len(s))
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

// Take adds what another Book has for a code.
func (b *Book) Take(from *Book, code float64) {
	if !IsLong(code) {
		return
	}
	if s, ok := from.first[code]; ok && s != b.first[code] {
		b.Add(s)
	}
	b.AddAll(from.clashes[code])
}

// Has reports whether it has a string for a code.
func (b *Book) Has(code float64) bool {
	_, ok := b.first[code]
	return ok
}

// Clashes reports whether two of its strings have one code.
func (b *Book) Clashes() bool { return len(b.clashes) > 0 }

// Agrees reports whether the two have the same first string for each code that they share.
func (b *Book) Agrees(other *Book) bool {
	for code, s := range other.first {
		if known, ok := b.first[code]; ok && known != s {
			return false
		}
	}
	return true
}

// Admits reports whether a string would clash with none of its own.
func (b *Book) Admits(s string) bool {
	if len(s) <= ShortBytes || s == b.last {
		return true
	}
	known, taken := b.first[Code(s)]
	return !taken || known == s
}

// Bytes returns about its memory, which is zero only if it is empty.
func (b *Book) Bytes() int64 { return b.bytes }

// String returns that of any code. A nil Book will do for short ones.
func (b *Book) String(code float64) (string, error) {
	if !IsLong(code) {
		return Short(code), nil
	}
	s, ok := b.first[code]
	switch {
	case !ok:
		return "", ErrMissing
	case len(b.clashes[code]) > 0:
		return "", ErrClash
	}
	return s, nil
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

// All returns its strings in order.
func (b *Book) All() []string {
	all := slices.Collect(maps.Values(b.first))
	for _, others := range b.clashes {
		all = append(all, others...)
	}
	slices.Sort(all)
	return all
}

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

// Each gives take the points of one series, in order and a stretch at a time, with their strings. fetch returns those
// that the series has in [first, last] for some long codes. Where two clash, Each tells them apart by their times.
func Each(t []int64, codes []float64, fetch func(first, last int64, long []float64) ([]string, error), take func(t []int64, codes []float64, all []string) error) error {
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
		switch all, err := book.Append(nil, codes); {
		case err == nil:
			return take(t, codes, all)
		case len(t) == 1 || !errors.Is(err, ErrClash):
			return err
		}
	}
	half := len(t) / 2
	if err := Each(t[:half], codes[:half], fetch, take); err != nil {
		return err
	}
	return Each(t[half:], codes[half:], fetch, take)
}
