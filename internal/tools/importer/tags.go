package importer

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
)

// maxWatchedTags bounds the memory of a tagWatch.
const maxWatchedTags = 1 << 16

// tagWatch finds tags that would put a device's rows in the wrong series: empty ones, and one name that is spelled in two ways.
type tagWatch struct {
	table     *table
	last      []string
	empty     []example
	spellings map[tagLook]string
	twin      example

	// The first rows that start with and without the mark of a comment.
	marked, unmarked example
}

// tagLook is a tag as it shows on a screen.
type tagLook struct {
	column int
	text   string
}

func newTagWatch(t *table) *tagWatch {
	return &tagWatch{table: t, last: make([]string, len(t.tags)), empty: make([]example, len(t.tags)), spellings: map[tagLook]string{}}
}

// observe sees a row, after the columns have.
func (w *tagWatch) observe(r *row, columns []*column) error {
	if first := r.cell(0); !isComment(r) {
		w.unmarked.keepFirst(r.line, first)
	} else if !isSheetError(first) {
		w.marked.keepFirst(r.line, first)
	}
	for i, c := range w.table.tags {
		cell := r.cell(c)
		if cell == "" && slices.ContainsFunc(columns, func(c *column) bool { return c.last.numeric() }) {
			w.empty[i].keepFirst(r.line, w.table.name(c))
		}
		if cell == "" || cell == w.last[i] {
			continue
		}
		if err := checkText(cell); err != nil {
			return err
		}
		w.last[i] = cell
		look := tagLook{c, lookOf(cell)}
		if other, seen := w.spellings[look]; seen && other != cell {
			w.twin.keepFirst(r.line, fmt.Sprintf("%+.60q in %q looks like %+.60q", cell, w.table.name(c), other))
		} else if !seen && len(w.spellings) < maxWatchedTags {
			w.spellings[tagLook{c, strings.Clone(look.text)}] = strings.Clone(cell)
		}
	}
	return nil
}

// lookOf leaves out what cannot be seen in a name, and the fraction that a whole number gets when it is saved as a float.
func lookOf(name string) string {
	if isPlainNumber(name) {
		return strings.TrimSuffix(name, ".0")
	}
	if !strings.ContainsFunc(name, func(c rune) bool { return c <= ' ' || c > '~' }) {
		return name
	}
	visible := strings.Map(func(c rune) rune {
		if unicode.Is(unicode.Cf, c) {
			return -1
		}
		return c
	}, name)
	return strings.Join(strings.Fields(visible), " ")
}

func (w *tagWatch) check(opts *Options, report *Report) error {
	for i, empty := range w.empty {
		switch {
		case empty.line == 0:
		case opts.EmptyTag == "" && w.last[i] != "" && !w.table.trueBlanks[w.table.tags[i]]:
			return fmt.Errorf("%s %d has no %q, which other rows have: pass --empty-tag above if it goes with the name above it, "+
				"or --empty-tag none if its series lack that label", report.Unit, empty.line, empty.text)
		default:
			report.note("%s %d is the first with an empty %q; such rows go to series without that label", report.Unit, empty.line, empty.text)
		}
	}
	switch {
	case opts.SkipTagCheck:
	case w.twin.line > 0:
		return fmt.Errorf("%s %d: %s, but would be another series: spell them alike, or pass --skip-tag-check if they are two devices",
			report.Unit, w.twin.line, w.twin.text)
	case w.marked.line > 0 && w.unmarked.line > 0 && w.table.delimiter != 0:
		return fmt.Errorf("%s %d starts with %.40q, so it may be a comment or a row of data: remove it, or pass --skip-tag-check if it is data",
			report.Unit, w.marked.line, w.marked.text)
	}
	return nil
}

// fillTags returns a reading in which an empty tag takes the one above it.
func (t *table) fillTags(read reading) reading {
	return func(phase string, visit func(*row) error) error {
		above := make([]string, len(t.tags))
		return read(phase, func(r *row) error {
			if !hasDigit(t.time.text(r)) {
				return visit(r)
			}
			filled := *r
			filled.cells = slices.Clone(r.cells)
			for i, c := range t.tags {
				for len(filled.cells) <= c {
					filled.cells = append(filled.cells, "")
				}
				if filled.cells[c] == "" {
					filled.cells[c] = above[i]
				}
				above[i] = filled.cells[c]
			}
			return visit(&filled)
		})
	}
}
