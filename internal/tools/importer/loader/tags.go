package loader

import (
	"cmp"
	"fmt"
	"maps"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/tools/importer/ask"
	"github.com/shardline/shardline/internal/tools/importer/mapping"
	"github.com/shardline/shardline/internal/tools/importer/parse"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

// identify returns the labels of a row's series, and its name if the row gives one.
func (t *table) identify(r *reader.Row) (name string, labels map[string]string, err error) {
	labels = maps.Clone(t.labels)
	for _, c := range t.naming {
		switch cell := strings.Clone(t.unquoted(r.Cell(c), c)); t.Columns[c].Role {
		case mapping.Name:
			name, err = cell, cmp.Or(err, series.CheckName([]byte(cell)))
		case mapping.Series:
			var bad error
			name, bad = readSeries(cell, labels)
			err = cmp.Or(err, bad)
		case mapping.Labels:
			names, values, bad := parse.Tags(cell)
			for i, label := range names {
				labels[label] = values[i]
			}
			err = cmp.Or(err, bad)
		default:
			labels[t.NameOf(c)] = cmp.Or(cell, labels[t.NameOf(c)])
		}
	}
	for label, stated := range t.labels {
		if stated != "" && labels[label] != stated {
			return "", nil, fmt.Errorf("the row's %q is %.60q, but a flag or the mapping gives every series %.60q", label, labels[label], stated)
		}
	}
	maps.DeleteFunc(labels, func(_, value string) bool { return value == "" })
	if err == nil {
		_, err = series.New(cmp.Or(name, "any"), labels)
	}
	return name, labels, err
}

// readSeries reads a selector of one series, such as power{turbine="T1"}.
func readSeries(text string, labels map[string]string) (name string, err error) {
	matchers, err := selector.Parse(text)
	for _, m := range matchers {
		if len(m.OneOf) != 1 {
			return "", fmt.Errorf("%.80q is not one series", text)
		} else if m.Label == series.NameLabel {
			name = m.OneOf[0]
		} else {
			labels[m.Label] = m.OneOf[0]
		}
	}
	return name, cmp.Or(err, series.CheckName([]byte(name)))
}

// maxWatchedTags bounds the memory of a tagWatch.
const maxWatchedTags = 1 << 16

// tagWatch finds tags that would put a device's rows in the wrong series: empty ones, and one name that is spelled in two ways.
type tagWatch struct {
	*table
	exact     bool // a program wrote the names, as they are stored
	last      []string
	empty     []int // the first row in which each is
	spellings map[tagLook]string
	twin      parse.Example

	// The first rows that start with and without the mark of a comment.
	marked, unmarked parse.Example
}

// tagLook is a tag as it shows on a screen.
type tagLook struct {
	column int
	text   string
}

func newTagWatch(t *table) *tagWatch {
	return &tagWatch{
		table: t, exact: t.NamesSeries(),
		last: make([]string, len(t.naming)), empty: make([]int, len(t.naming)), spellings: map[tagLook]string{},
	}
}

func (w *tagWatch) observe(r *reader.Row) error {
	if first := r.Cells[0]; !strings.HasPrefix(first, "#") {
		w.unmarked.KeepFirst(r.Line, first)
	} else if !parse.IsSheetError(first) {
		w.marked.KeepFirst(r.Line, first)
	}
	for i, c := range w.naming {
		cell := r.Cell(c)
		if cell == "" && w.empty[i] == 0 && w.holdsPoint(r) {
			w.empty[i] = r.Line
		}
		if cell == "" || cell == w.last[i] {
			continue
		}
		if w.last[i] = cell; w.exact && utf8.ValidString(cell) {
			continue
		}
		if err := parse.CheckText(cell); err != nil {
			return err
		}
		look := tagLook{c, lookOf(cell)}
		if other, seen := w.spellings[look]; seen && other != cell {
			w.twin.KeepFirst(r.Line, fmt.Sprintf("%+.60q in %q looks like %+.60q", cell, w.NameOf(c), other))
		} else if !seen && len(w.spellings) < maxWatchedTags {
			w.spellings[tagLook{c, strings.Clone(look.text)}] = strings.Clone(cell)
		}
	}
	return nil
}

// lookOf leaves out what cannot be seen in a name, and the fraction that a whole number gets when it is saved as a float.
func lookOf(name string) string {
	if parse.IsPlain(name) {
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

func (w *tagWatch) check(report *Report) error {
	for i, c := range w.naming {
		switch {
		case w.empty[i] == 0 || w.Columns[c].Role != mapping.Label:
		case w.Columns[c].Empty == "" && w.last[i] != "":
			return ask.For("--empty-tag", string(mapping.TagAbove), fmt.Errorf("%s %d has no %q, which other rows have: pass --empty-tag above if it goes with the name above it, "+
				"or --empty-tag none if its series lack that label", w.file.Unit, w.empty[i], w.NameOf(c)))
		case !w.exact:
			report.note("%s %d is the first with an empty %q; such rows go to series without that label", w.file.Unit, w.empty[i], w.NameOf(c))
		}
	}
	switch {
	case w.SkipTagCheck:
	case w.twin.Line > 0:
		return ask.For("--skip-tag-check", "", fmt.Errorf("%s %d: %s, but would be another series: spell them alike, or pass --skip-tag-check if they are two devices",
			w.file.Unit, w.twin.Line, w.twin.Text))
	case w.marked.Line > 0 && w.unmarked.Line > 0 && w.file.Headings == nil:
		return ask.For("--skip-tag-check", "", fmt.Errorf("%s %d starts with %.40q, so it may be a comment or a row of data: remove it, or pass --skip-tag-check if it is data",
			w.file.Unit, w.marked.Line, w.marked.Text))
	}
	return nil
}
