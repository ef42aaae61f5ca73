package manifest

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/spell"
)

// SlowMatching is the least time for which a pattern gets the blame for a timeout.
const SlowMatching = 100 * time.Millisecond

// Collector adds the wanted strings to a book. It takes none after its first error.
type Collector struct {
	Err error

	wanted *Wanted
	book   *spell.Book
	search *selector.Search
	last   string

	now   func() time.Duration
	pause func() error
	// When it began, when it last took up its pattern, and how long that has taken in all.
	began, since, matching time.Duration
}

// Collector returns one that calls pause every few milliseconds, and ends with its error.
func (w *Wanted) Collector(book *spell.Book, now func() time.Duration, pause func() error) *Collector {
	return &Collector{wanted: w, book: book, search: selector.NewSearch(w.Pattern), now: now, pause: pause, began: now()}
}

// Admit comes before a block whose strings take so many bytes.
func (c *Collector) Admit(bytes int64) error {
	if room := c.wanted.Room; c.Err == nil && 0 < room && room < min(bytes, MaxWantedBytes) {
		c.Err = ErrNoRoom
	}
	if c.Err == nil {
		c.Err = c.pause()
	}
	return c.Err
}

// Add takes a string if it is wanted.
func (c *Collector) Add(code float64, s string) {
	if !spell.IsLong(code) || s == c.last || c.Err != nil {
		return
	}
	c.last = s
	if _, listed := slices.BinarySearch(c.wanted.Codes, code); listed || len(c.wanted.Codes) == 0 && c.matches(s) {
		c.book.Add(s)
		c.Err = c.wanted.Check(c.book)
	}
}

func (c *Collector) matches(s string) (found bool) {
	if c.wanted.Pattern == "" {
		return true
	}
	c.since = c.now()
	found, c.Err = c.search.Finds(s, c.pauseMatching)
	c.matching += c.now() - c.since
	return found
}

// pauseMatching blames the pattern once the time is up, unless that has had little part in it.
func (c *Collector) pauseMatching() error {
	const leastShare = 16
	now := c.now()
	c.matching += now - c.since
	if passed := now - c.began; c.wanted.Patience > 0 && passed > c.wanted.Patience && c.matching > max(SlowMatching, passed/leastShare) {
		return ErrSlowPattern
	}
	err := c.pause()
	c.since = c.now()
	return err
}
