// Package spell gives each string a code, which is a finite float64. A series of text is a series of codes, so all that counts,
// compares or moves points treats it as numbers. The strings travel beside their codes. See journal/series-types.md.
package spell

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"unicode/utf8"
)

const (
	// MaxBytes is the length of the longest string that is stored.
	MaxBytes = 4 << 10
	// ShortBytes is that of the longest whose code holds all of it. A longer one's is a hash.
	ShortBytes = 7

	shortBits = 0x40 << 56
	signBit   = 1 << 63
	leastBits = 1 << 52     // of a normal float64
	hashes    = 0x7fe << 52 // how many of those are negative
)

// Code returns a string's. It is negative if the string is long, and otherwise at least 2.
// It is what heads and slices store. Two long strings may have the same, so only the codes of one Book can be compared.
func Code(s string) float64 {
	if len(s) > ShortBytes {
		sum := sha256.Sum256([]byte(s))
		return math.Float64frombits(signBit | (leastBits + binary.BigEndian.Uint64(sum[:])%hashes))
	}
	packed := uint64(1)
	for i := range len(s) {
		packed = packed<<8 | uint64(s[i])
	}
	return math.Float64frombits(shortBits | packed)
}

// IsLong reports whether it takes a Book to read a code.
func IsLong(code float64) bool { return code < 0 }

// Short returns the string of any other code.
func Short(code float64) string {
	packed := math.Float64bits(code) &^ shortBits
	var all [8]byte
	binary.BigEndian.PutUint64(all[:], packed)
	return string(all[8-bits.Len64(packed)/8:])
}

// Check says why a string cannot be stored.
func Check(s string) error {
	switch {
	case len(s) > MaxBytes:
		return fmt.Errorf("the string has %d bytes, and the limit is %d", len(s), MaxBytes)
	case !utf8.ValidString(s):
		return errors.New("the string is not UTF-8")
	}
	return nil
}
