// Package mapping is the whole statement of how a table becomes points. The guesser drafts one, a user may edit it as JSON,
// and the loader obeys it.
package mapping

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/tools/importer/parse"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

// Mapping says what each row and column of a table is. Its JSON names are those of the flags that set them.
type Mapping struct {
	// Unsettled is the doubt at which the guesser stopped. No file is loaded while there is one.
	Unsettled string `json:"unsettled,omitempty"`

	reader.Settings
	HeadingLine  int   `json:"heading_line,omitempty"` // 0 if no row has the headings
	DataLine     int   `json:"data_line,omitempty"`    // the rows above it are titles, headings and units
	RaggedRows   bool  `json:"ragged_rows,omitempty"`  // a row of another width only lacks or adds empty cells at its end
	SkipTagCheck bool  `json:"skip_tag_check,omitempty"`
	Marks        Marks `json:"marks,omitempty"`

	Labels  map[string]string `json:"labels,omitempty"` // of every series
	Time    Time              `json:"time"`
	Columns []Column          `json:"columns"` // all of the file's, in order
}

// Column is one of a table.
type Column struct {
	Heading string `json:"heading"` // as the file has it
	Role    Role   `json:"role"`
	Name    string `json:"name,omitempty"` // of its series or label, if that is not the heading

	Integer  bool     `json:"integer,omitempty"`  // its values are integers, which InfluxQL divides as such
	Decimal  Decimal  `json:"decimal,omitempty"`  // of values
	Empty    EmptyTag `json:"empty,omitempty"`    // of a label
	Quotes   Quotes   `json:"quotes,omitempty"`   // of text, names and labels
	Verbatim *bool    `json:"verbatim,omitempty"` // whether the blanks around a name or a label are part of it, if that is stated
}

// Role is what a column holds.
type Role string

// The roles.
const (
	When   Role = "time"   // the time, or a part of it
	Value  Role = "value"  // numbers, which are a series; words among them are its text
	Label  Role = "label"  // the value of one label
	Labels Role = "labels" // a list such as site=north,turbine=T1
	Name   Role = "name"   // the name of the series in the one column of values
	Series Role = "series" // that name with its labels, as in power{turbine="T1"}
	Text   Role = "text"   // words, which are a series of text; a number among them stops the import
	Aside  Role = "aside"  // the same, but not stored
	Type   Role = "type"   // of each row of an export: float or integer for its value, or text for its one column of that
	Skip   Role = "skip"   // anything, which is not stored
)

// Naming are the roles that say which series a row is of.
var Naming = []Role{Label, Labels, Name, Series}

// Decimal is a decimal mark.
type Decimal string

// The zero Decimal is a point, but refuses numbers such as 1.234, which the other mark would read too.
const (
	Point Decimal = "point"
	Comma Decimal = "comma"
)

// EmptyTag says what an empty cell in a label's column means.
type EmptyTag string

// The zero EmptyTag stops the import at such a cell, unless all are empty.
const (
	TagAbove EmptyTag = "above"
	NoTag    EmptyTag = "none"
)

// Marks says what a cell such as None is, where the file does not show whether it is text or stands for no value.
type Marks string

// The zero Marks refuses such a cell.
const (
	TextMarks  Marks = "text"
	EmptyMarks Marks = "empty"
)

// Quotes says what those of a cell such as "007" are, once CSV's are taken off.
type Quotes string

// With the zero Quotes, only the text of an export that is or was CSV has added ones.
const (
	AddedQuotes Quotes = "added" // to keep other programs from changing the string
	OwnQuotes   Quotes = "own"   // part of the string
)

// QuotesDoubt is the error for a column whose quotes read both ways.
func QuotesDoubt(column string) error {
	return fmt.Errorf(`the quotes in the column %.60q may be part of it, or may keep a spreadsheet from changing it: import an export as it was written, `+
		`or pass --print-mapping, give the column "quotes": %q or %q in that, and pass it to --mapping`, column, OwnQuotes, AddedQuotes)
}

// Unnamed starts the name of a column without a heading.
const Unnamed = "column_"

// NameOf returns the name of a column's series or label.
func (m *Mapping) NameOf(column int) string {
	return cmp.Or(m.Columns[column].Name, m.Columns[column].Heading, Unnamed+strconv.Itoa(column+1))
}

// With returns the columns that have one of the roles, counted from 0.
func (m *Mapping) With(roles ...Role) (columns []int) {
	for c, column := range m.Columns {
		if slices.Contains(roles, column.Role) {
			columns = append(columns, c)
		}
	}
	return columns
}

// RestoreBlanks gives a row's cells in the naming columns back the blanks that are part of them.
func (m *Mapping) RestoreBlanks(r *reader.Row, naming []int) {
	for _, c := range naming {
		if c >= len(r.Cells) {
			continue
		}
		switch column := &m.Columns[c]; {
		case column.Verbatim != nil && *column.Verbatim:
			r.Cells[c] = r.Verbatim(c)
		case column.Role == Series:
			r.Cells[c] = r.Unfolded(c)
		case column.Role == Labels && strings.HasSuffix(r.Cell(c), `\`) && strings.HasSuffix(r.Verbatim(c), " "):
			r.Cells[c] += " " // which InfluxDB has escaped
		}
	}
}

// IsPadded reports whether a row has blanks around its time or a number, where no database writes any.
func (m *Mapping) IsPadded(r *reader.Row, when Parts) bool {
	for c := range min(len(m.Columns), len(r.Cells)) {
		role := m.Columns[c].Role
		if r.HasBlanks(c) && (role == Value || role == "") && !r.Declared(c).IsString() && parse.IsNumeric(r.Cell(c)) {
			return true
		}
	}
	return slices.ContainsFunc(when, func(p Part) bool { return r.HasBlanks(p.Column - 1) })
}

// Check fails unless the mapping has one meaning.
func (m *Mapping) Check() error {
	if m.Unsettled != "" {
		return fmt.Errorf(`the mapping is a draft: settle this, and remove "unsettled": %s`, m.Unsettled)
	}
	err := cmp.Or(oneOf("format", m.Format, reader.Delimited, reader.Workbook, reader.Parquet),
		oneOf("escape", m.Escape, "", reader.Backslash, reader.NoEscape),
		oneOf("marks", m.Marks, "", TextMarks, EmptyMarks), m.checkColumns(), m.Time.check(m.With(When)))
	switch values, names := m.With(Value), m.With(Name, Series); {
	case err != nil:
		return err
	case m.Format == reader.Delimited && utf8.RuneCountInString(m.Delimiter) != 1:
		return errors.New(`the mapping's "delimiter" must be one character`)
	case m.HeadingLine < 0 || m.HeadingLine > 0 && (m.DataLine <= m.HeadingLine || m.Format == reader.Parquet):
		return errors.New(`the mapping's "heading_line" must come before its "data_line", and Parquet has none`)
	case len(m.With(Type)) > 0 && (len(m.With(Type)) > 1 || len(names) == 0 || len(values) == 0 || len(m.With(Text)) > 1):
		return errors.New(`the role "type" needs a column of names, one of values and at most one of text, and comes once`)
	case len(values)+len(m.With(Text)) == 0:
		return errors.New(`no column of the mapping has the role "value"`)
	case len(names) > 1 || len(names) == 1 && len(values) > 1:
		return fmt.Errorf("%q names each row's series, so the file may have no other such column, and only one of values: "+
			"pass --skip-column for the others", m.NameOf(names[0]))
	}
	return nil
}

// NamesSeries reports whether the rows do, as an export's do. Such names and labels are taken as they are.
func (m *Mapping) NamesSeries() bool { return m.With(Name, Series) != nil }

func (m *Mapping) checkColumns() error {
	taken := map[Role]map[string]bool{Value: {}, Text: {}, Label: {}}
	for name := range m.Labels {
		taken[Label][name] = true
	}
	for c, column := range m.Columns {
		name := m.NameOf(c)
		err := cmp.Or(oneOf("role", column.Role, When, Value, Label, Labels, Name, Series, Text, Aside, Type, Skip),
			oneOf("decimal", column.Decimal, "", Point, Comma), oneOf("empty", column.Empty, "", TagAbove, NoTag),
			oneOf("quotes", column.Quotes, "", AddedQuotes, OwnQuotes))
		if names := taken[column.Role]; err == nil && names != nil {
			if !m.NamesSeries() || !utf8.ValidString(name) {
				err = parse.CheckText(name)
			}
			if names[name] {
				err = fmt.Errorf("%q is already the name of another %s", name, column.Role)
			} else if err == nil && column.Role != Label {
				err = series.CheckName([]byte(name))
			}
			names[name] = true
		}
		if err != nil {
			return fmt.Errorf("column %d: %w", c+1, err)
		}
	}
	return nil
}

func oneOf[T ~string](field string, value T, choices ...T) error {
	if slices.Contains(choices, value) {
		return nil
	}
	return fmt.Errorf("the mapping's %q is %.40q, and not one of %q", field, value, choices)
}

// Read decodes a mapping, and checks it.
func Read(text []byte) (*Mapping, error) {
	in := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(text, []byte("\ufeff"))))
	in.DisallowUnknownFields()
	m := new(Mapping)
	if err := in.Decode(m); err != nil {
		at := in.InputOffset()
		if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
			at = syntax.Offset
		}
		return nil, fmt.Errorf("the mapping, by line %d: %w", 1+bytes.Count(text[:min(int(at), len(text))], []byte("\n")), err)
	}
	if in.More() {
		return nil, errors.New("more follows the end of the mapping")
	}
	return m, m.Check()
}

// leaf matches an indented object that has no other within it.
var leaf = regexp.MustCompile(`(?m)^ +\{\n( +".*[^\[{\n]\n)+ +\}`)

// String returns JSON with a line for each column.
func (m *Mapping) String() string {
	var text strings.Builder
	out := json.NewEncoder(&text)
	out.SetEscapeHTML(false)
	out.SetIndent("", "  ")
	_ = out.Encode(m) // no field can fail
	return leaf.ReplaceAllStringFunc(text.String(), func(object string) string {
		lines := strings.Split(object, "\n")
		for i := 1; i < len(lines); i++ {
			lines[i] = strings.TrimSpace(lines[i])
		}
		return strings.Join(lines, " ")
	})
}
