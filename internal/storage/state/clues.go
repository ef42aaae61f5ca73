package state

import (
	"maps"
	"slices"
	"strings"
)

// clues finds, among many selectors, the few whose clues a label's value contains.
type clues struct {
	label   string
	byText  map[string][]int // selectors
	texts   []string
	lengths []int // of the texts, each once

	value string // the latest
	found []int
}

func newClues(label string, byText map[string][]int) *clues {
	c := &clues{label: label, byText: byText, texts: slices.Sorted(maps.Keys(byText))}
	for _, text := range c.texts {
		c.lengths = append(c.lengths, len(text))
	}
	slices.Sort(c.lengths)
	c.lengths = slices.Compact(c.lengths)
	return c
}

// in returns the selectors whose clues are in a value. They last until the next call.
func (c *clues) in(value string) []int {
	if value == c.value {
		return c.found
	}
	c.value, c.found = value, c.found[:0]
	if len(c.texts) <= len(value)*len(c.lengths) { // there are fewer clues than places to look
		for _, text := range c.texts {
			if strings.Contains(value, text) {
				c.found = append(c.found, c.byText[text]...)
			}
		}
		return c.found
	}
	for _, n := range c.lengths {
		for at := 0; at+n <= len(value); at++ {
			text := value[at : at+n]
			if some := c.byText[text]; some != nil && strings.Index(value, text) == at {
				c.found = append(c.found, some...)
			}
		}
	}
	return c.found
}
