package manifest

import (
	"regexp"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/spell"
)

//go:generate go tool msgp -file strings.go -o strings_gen.go -io=false -tests=false
//msgp:vartuple Wanted

// MaxWantedBytes bounds the strings that one Wanted may bring.
const MaxWantedBytes = 16 << 20

// Wanted picks long strings: those with some codes, or else those that match a pattern.
type Wanted struct {
	Codes   []float64 // sorted
	Pattern string
	Times   []int64  // if not empty, each of Codes is at one of these, which are sorted
	Names   []string // if not empty, only the series with these count
}

// Collector returns a function that adds a string to a book if it is wanted, until that has over MaxWantedBytes.
func (w *Wanted) Collector(book *spell.Book) (func(code float64, s string), error) {
	pattern, err := regexp.Compile(w.Pattern)
	var last string
	return func(code float64, s string) {
		if !spell.IsLong(code) || s == last || book.Bytes() > MaxWantedBytes {
			return
		}
		last = s
		if _, listed := slices.BinarySearch(w.Codes, code); listed || len(w.Codes) == 0 && pattern.MatchString(s) {
			book.Add(s)
		}
	}, err
}

// CheckWanted refuses a book that has outgrown MaxWantedBytes.
func CheckWanted(book *spell.Book) error {
	if book.Bytes() <= MaxWantedBytes {
		return nil
	}
	return cluster.Errorf(cluster.OverBudget, "the distinct strings take over %d MiB; a shorter range or fewer series would fit, or an export", MaxWantedBytes>>20)
}
