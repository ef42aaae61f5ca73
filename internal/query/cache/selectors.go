package cache

import (
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/shardline/shardline/internal/model/series"
)

// Dashboards ask for the same selectors again and again, so the short ones are kept parsed.
const parsedSelectors, parsedLength = 2048, 512

// Selectors parses selectors, and remembers the latest.
type Selectors struct {
	parsed *lru.Cache[string, series.Selector]
}

// NewSelectors returns an empty cache.
func NewSelectors() *Selectors {
	parsed, _ := lru.New[string, series.Selector](parsedSelectors) // fails only for a size of zero
	return &Selectors{parsed}
}

// Parse is series.ParseSelector.
func (s *Selectors) Parse(text string) (series.Selector, error) {
	if selector, ok := s.parsed.Get(text); ok {
		return selector, nil
	}
	selector, err := series.ParseSelector(text)
	// A compiled expression can be far larger than its text.
	if err == nil && len(text) <= parsedLength && !strings.Contains(text[strings.IndexByte(text, '{')+1:], "{") {
		s.parsed.Add(text, selector)
	}
	return selector, err
}
