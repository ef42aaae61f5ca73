package reader

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
)

// Declaration is what InfluxDB's annotated CSV says of a column. It may differ from one table of a file to the next.
type Declaration struct {
	Type    string // such as tag, string or double
	Format  string // what follows the type, after a colon
	Grouped bool   // it is in the group key
	Name    string // if the heading has more, as in host|tag
	Quoted  bool   // the cell had line protocol's quotes, so it is a string even if empty

	fallback string // for an empty cell
}

// Names reports whether the column tells series apart.
func (d *Declaration) Names() bool { return d.Grouped || d.Type == "tag" || d.Type == "measurement" }

// IsString reports whether the cells are text, whatever they look like.
func (d *Declaration) IsString() bool { return d.Type == "string" }

// IsInteger reports whether the cells are integers.
func (d *Declaration) IsInteger() bool { return d.Type == "long" || d.Type == "unsignedLong" }

// IsNumber reports whether a word has no place among the cells.
func (d *Declaration) IsNumber() bool {
	return d.IsInteger() || d.Type == "double" || d.Type == "boolean"
}

// IsIgnored reports whether the column is to be left out.
func (d *Declaration) IsIgnored() bool { return d.Type == "ignored" || d.Type == "ignore" }

// IsCount reports whether the cells are times that count from 1970.
func (d *Declaration) IsCount() bool { return d.Type == "dateTime" && d.Format == "number" }

// Layout returns that of the column's times, as in package time, or "" if it spells out none.
func (d *Declaration) Layout() string {
	if d.Type != "dateTime" && d.Type != "time" || d.Format == "number" || strings.HasPrefix(d.Format, "RFC3339") {
		return ""
	}
	return d.Format
}

var undeclared Declaration

// IsDeclared reports whether the file says anything of the row's columns.
func (r *Row) IsDeclared() bool { return r.declared != nil }

// Declared returns what the file says of a cell's column, which is mostly nothing.
func (r *Row) Declared(column int) *Declaration {
	if column < len(r.declared) {
		return &r.declared[column]
	}
	return &undeclared
}

const types = `(?:measurement|tag|field|ignored?|time|dateTime|string|double|long|unsignedLong|boolean|duration|base64Binary)`

var (
	// In a file for `influx write`, the first column's annotation follows a space. A plain comment may start with the same word.
	annotation   = regexp.MustCompile(`^#(default|group( +(true|false))?|(datatype|constant|concat)( +` + types + `(:.*)?)?)$`)
	typeName     = regexp.MustCompile(`^` + types + `(:|$)`)
	typedHeading = regexp.MustCompile(`^([^|]+)\|(` + types + `(?::[^|]*)?)(?:\|(.*))?$`)
)

// IsAnnotation reports whether the row describes the columns of InfluxDB's CSV.
func (r *Row) IsAnnotation() bool { return r.IsComment() && annotation.MatchString(r.Cells[0]) }

// Annotation returns the first word of a comment, such as #datatype, and its cells without that word.
func (r *Row) Annotation() (word string, cells []string) {
	word, first, _ := strings.Cut(r.Cells[0], " ")
	return word, append([]string{strings.TrimSpace(first)}, r.Cells[1:]...)
}

// Constant returns the label that an annotation gives all rows. adds says that it adds some column, which may be no label.
func (r *Row) Constant() (label, value string, adds bool) {
	if !r.IsAnnotation() {
		return "", "", false
	}
	word, cells := r.Annotation()
	switch cells = (&Row{Cells: cells}).Filled(); {
	case word != "#constant":
		return "", "", word == "#concat"
	case len(cells) > 1 && cells[0] == "measurement":
		return "_measurement", cells[len(cells)-1], true
	case len(cells) == 3 && cells[0] == "tag":
		return cells[1], cells[2], true
	}
	return "", "", true
}

// annotated returns a reading whose rows have what the annotations above them declare, and the defaults in their empty cells.
func (read Reading) annotated() Reading {
	return func(phase string, visit func(*Row) error) error {
		var declared []Declaration
		said, heads := map[string][]string{}, true // since the last row that was no comment; and whether the next heads a table
		return read(phase, func(r *Row) error {
			if r.declared = nil; r.IsAnnotation() || strings.HasPrefix(r.Cell(0), "#default ") {
				word, cells := r.Annotation()
				said[word], heads = cells, heads || r.IsAnnotation()
				return visit(r)
			}
			if first := r.Cell(0); heads && !r.IsComment() || strings.Contains(first, "|") && typedHeading.MatchString(first) {
				if heads = false; isAnnotated(said, r) || declared != nil && len(said) > 0 {
					declared = declare(said, r)
				}
				clear(said)
			}
			if r.declared = declared; declared != nil && filledWidth(r.Cells) > 0 && !r.IsComment() {
				for c := range min(len(declared), len(r.Cells)) {
					r.Cells[c] = cmp.Or(r.Cells[c], declared[c].fallback)
					if declared[c].Type == "field" {
						r.readField(c)
					}
				}
			}
			return visit(r)
		})
	}
}

var (
	integerField  = regexp.MustCompile(`^-?\d+[iu]$`)
	unescapeField = strings.NewReplacer(`\"`, `"`, `\\`, `\`)
)

// readField gives a cell that is written as in line protocol its plain form, and the type that it shows.
func (r *Row) readField(c int) {
	set := func(typ, cell string) {
		r.declared = slices.Clone(r.declared)
		if r.declared[c].Type, r.Cells[c] = typ, cell; c < len(r.untrimmed) {
			r.untrimmed[c] = cell
		}
	}
	switch cell := r.Cells[c]; {
	case len(cell) > 1 && cell[0] == '"' && cell[len(cell)-1] == '"':
		set("string", unescapeField.Replace(cell[1:len(cell)-1]))
		r.declared[c].Quoted = true
	case integerField.MatchString(cell):
		set("long", cell[:len(cell)-1])
	case strings.EqualFold(cell, "t"):
		set("boolean", "true")
	case strings.EqualFold(cell, "f"):
		set("boolean", "false")
	}
}

func filledWidth(cells []string) int {
	n := len(cells)
	for n > 0 && cells[n-1] == "" {
		n--
	}
	return n
}

// isAnnotated tells a table of InfluxDB's from one whose comments start with the same words, or whose labels have names like a|tag.
func isAnnotated(said map[string][]string, headings *Row) bool {
	isBoolean := func(cell string) bool { return strings.EqualFold(cell, "true") || strings.EqualFold(cell, "false") }
	has := func(heading string) bool { return slices.Contains(headings.Cells, heading) }
	exported := has("name") && has("time") && has("value")
	for _, word := range []string{"#datatype", "#constant", "#concat"} {
		if slices.ContainsFunc(said[word], typeName.MatchString) {
			return true
		}
	}
	return slices.ContainsFunc(said["#group"], isBoolean) || len(said) > 0 && (has("_time") || has("_measurement")) ||
		!exported && slices.ContainsFunc(headings.Cells, typedHeading.MatchString)
}

// declare joins a table's annotations, by their words, with its headings.
func declare(said map[string][]string, headings *Row) []Declaration {
	shift := 0 // 1 if the words have a column which the other rows lack
	if all := said["#datatype"]; filledWidth(all) == filledWidth(headings.Cells)+1 && all[0] == "" && headings.Cell(0) != "" {
		shift = 1
	}
	declared := make([]Declaration, len(headings.Cells))
	for c := range declared {
		of := func(word string) string { return (&Row{Cells: said[word]}).Cell(c + shift) }
		d, typ := Declaration{Grouped: strings.EqualFold(of("#group"), "true") || of("#group") == "1", fallback: of("#default")}, of("#datatype")
		if parts := typedHeading.FindStringSubmatch(headings.Cells[c]); parts != nil && typ == "" {
			d.Name, typ, d.fallback = parts[1], parts[2], cmp.Or(d.fallback, parts[3])
		}
		d.Type, d.Format, _ = strings.Cut(typ, ":")
		declared[c] = d
	}
	return declared
}
