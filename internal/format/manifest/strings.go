package manifest

import (
	"errors"
	"time"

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

	// The query has reserved Room for all its groups, or for one block of a file, and Share for the strings of each group.
	// Patience is how long it can wait for the pattern. Zero is no limit.
	Room, Share int64
	Patience    time.Duration
}

var (
	// ErrNoRoom says that a query must reserve more.
	ErrNoRoom = errors.New("the strings need more room")
	// ErrSlowPattern refuses a query whose Patience is spent.
	ErrSlowPattern = cluster.Errorf(cluster.OverBudget, "a pattern takes longer than the timeout to match the text; "+
		"use a simpler one, a shorter range or fewer series, or raise the timeout")
	// ErrTooManyStrings refuses one that passes MaxWantedBytes.
	ErrTooManyStrings = cluster.Errorf(cluster.OverBudget, "the distinct strings take over %d MiB; a shorter range or fewer series would fit, or an export", MaxWantedBytes>>20)
)

// CheckWanted refuses strings that have outgrown MaxWantedBytes.
func CheckWanted(bytes int64) error {
	if bytes > MaxWantedBytes {
		return ErrTooManyStrings
	}
	return nil
}

// Check is CheckWanted for a group's book, which must also keep to its Share.
func (w *Wanted) Check(book *spell.Book) error {
	err := CheckWanted(book.Bytes())
	if err == nil && w.Share > 0 && book.Bytes() > w.Share {
		return ErrNoRoom
	}
	return err
}

// After returns what is wanted once some time has passed.
func (w *Wanted) After(passed time.Duration) *Wanted {
	later := *w
	if w.Patience > 0 {
		later.Patience = max(1, w.Patience-passed)
	}
	return &later
}
