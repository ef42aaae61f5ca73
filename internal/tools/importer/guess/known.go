package guess

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/tools/importer/ask"
	"github.com/shardline/shardline/internal/tools/importer/mapping"
	"github.com/shardline/shardline/internal/tools/importer/parse"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

// recognize gives roles to the columns of files that name their own series: an export, also one that another program has saved
// again, and InfluxDB's CSV. It reports whether that settles the whole mapping.
func (g *guesser) recognize() (settled bool, err error) {
	at := func(heading string) int { // in any case, if none has that one
		if c := slices.Index(g.headings, heading); c >= 0 {
			return c
		}
		return slices.IndexFunc(g.headings, func(own string) bool { return strings.EqualFold(own, heading) })
	}
	// An export's labels may have the headings of InfluxDB's columns.
	foreign := !g.file.Export && g.NameColumn != "name"
	switch {
	case foreign && at("_time") >= 0 && (at("table") >= 0 || at("_field") >= 0):
		return false, g.recognizeFlux()
	case foreign && at("name") >= 0 && at("tags") == at("name")+1 && at("time") == at("name")+2:
		return false, g.recognizeInfluxQL(at("name"))
	case len(g.TagColumns) > 0:
	case g.file.Checksum != "" && min(at("name"), at("time"), at("value")) < 0:
		return false, errors.New("the export is damaged, as it lacks one of its columns: copy or export it again")
	case max(at("series"), at("name")) >= 0:
		return g.recognizeExport(at("series"), at("name"), at("time"), at("value"))
	}
	return false, nil
}

// give sets the role of a free column. A stated label replaces its column, if that has only one value.
func (g *guesser) give(c int, role mapping.Role, name string) {
	switch _, stated := g.Labels[cmp.Or(name, g.headings[c])]; {
	case !g.isFree(c) || g.isAmong(c, g.ValueColumns):
	case role != mapping.Label:
		g.columns[c].Role, g.columns[c].Name = role, name
	case stated:
		g.dividers = append(g.dividers, c)
	default:
		g.columns[c].Role, g.columns[c].Name, g.columns[c].Empty = role, name, mapping.NoTag
	}
}

func isWord(cell string) bool {
	f, _ := parse.Classify(cell)
	return f == parse.Text
}

// isRowNumber matches the headings that pandas, polars, DuckDB and R give to the numbers of rows.
var isRowNumber = regexp.MustCompile(`^(|Unnamed: \d+|__index_level_\d+__|column0+|index|row_nr|level_0|X|\.\.\.1)$`)

// recognizeExport reads a table with a column of series, or with one of names and one for each label. Other programs drop an
// export's marks, but no other table has selectors, or a label such as _measurement, under these headings.
func (g *guesser) recognizeExport(series, name, when, value int) (settled bool, err error) {
	own, role := name, mapping.Name
	certain := slices.ContainsFunc(g.headings, func(own string) bool { return strings.EqualFold(own, "_measurement") || own == "_db" })
	if series >= 0 && (name < 0 || !certain && series < name) {
		own, role = series, mapping.Series
		certain = g.sample.count(series, func(cell string) bool { return strings.HasSuffix(cell, `"}`) }) > 0
	}
	switch stated := g.columns[own].Role; {
	case stated == mapping.Skip, g.NameColumn != "" && stated != mapping.Name:
		return false, nil
	case min(when, value) < 0 && certain && !g.SkipTagCheck && stated == "":
		return false, fmt.Errorf(`%q seems to name series as an export does, but no columns are headed "time" and "value": `+
			"head them so, or pass --tag-column for each column of labels", g.name(own))
	case min(when, value) < 0:
		return false, nil
	case certain, g.file.Export, stated == mapping.Name:
	case g.SkipTagCheck || g.headings[value] != "value" || g.mostly(own, parse.IsNumeric):
		return false, nil
	case g.file.Delimiter != 0 && len(g.where(g.listsTypes)) == 0 && (value != when+1 || value != len(g.headings)-1 ||
		slices.ContainsFunc(g.headings[:own], func(heading string) bool { return !isRowNumber.MatchString(heading) })): // as loggers write them
		return false, nil
	default:
		return false, ask.For("--name-column", g.name(own), fmt.Errorf("the file has the columns of an export, but none of its marks: pass --name-column %q if that column names "+
			`the series, or --tag-column %[1]q if it names devices, or --skip-tag-check to store all rows as "value"`, g.name(own)))
	}
	if g.columns[own].Role = role; role == mapping.Name && !g.file.Export {
		g.saved = append(g.saved, &savedLabel{column: own, typed: g.file.Delimiter == 0})
	}
	g.recognizeTypes(value + 1)
	padded := slices.ContainsFunc(g.above, func(r reader.Row) bool {
		return r.Line == g.headingLine && slices.ContainsFunc([]int{own, when, value}, r.HasBlanks)
	})
	g.verbatim = !padded && (certain || g.Mapping.With(mapping.Type) != nil)
	for _, c := range g.free(func(c int) bool { return c != when && c != value }) {
		switch {
		case isRowNumber.MatchString(g.headings[c]) && (c < own || c > value) && g.sample.count(c, parse.IsPlain) == len(g.sample):
			g.give(c, mapping.Skip, "")
		case role == mapping.Name && g.headings[c] != "":
			if err := g.takeExportLabel(c, c > value); err != nil {
				return false, err
			}
		}
	}
	g.note("the file names its own series, as an export does")
	// An export as it was written needs no survey.
	edited := g.file.Checksum == "" && (len(g.SkipColumns) > 0 || role == mapping.Name && len(g.Labels) > 0)
	if !g.file.Export || edited || len(g.where(g.isFree)) > 2 || g.sample.count(when, isZoned) < len(g.sample) {
		return false, nil
	}
	if len(g.Labels)+len(g.TimeColumns)+len(g.SkipColumns)+len(g.ValueColumns) > 0 || g.Zone != nil {
		return false, ErrOwnSeries
	}
	g.time, g.columns[value].Decimal = mapping.Parts{mapping.PartIn(when, mapping.Written)}, cmp.Or(g.Decimal, mapping.Point)
	return true, nil
}

// recognizeTypes gives their roles to the columns that may follow an export's values.
func (g *guesser) recognizeTypes(c int) {
	if !g.isFree(c) || !g.listsTypes(c) {
		return
	}
	if g.give(c, mapping.Type, ""); g.isFree(c+1) && g.headings[c+1] == "text" {
		if g.give(c+1, mapping.Text, ""); !g.file.Export && g.Mapping.With(mapping.Name) != nil {
			g.savedText = &savedText{column: c + 1}
		}
	}
}

func (g *guesser) listsTypes(c int) bool {
	isType := func(cell string) bool { return cell == "float" || cell == "integer" || cell == "text" }
	return g.headings[c] == "type" && g.sample.count(c, isType) == len(g.sample)
}

// ErrOwnSeries keeps flags from being silently ignored.
var ErrOwnSeries = errors.New("this file names its own series and holds absolute times, so --measurement, --label, " +
	"--timezone and the column flags do not apply")

func isZoned(cell string) bool {
	st, ok := parse.Date(cell)
	return ok && st.Zoned
}

// takeExportLabel fails if another program may have added the column, or changed what it says.
func (g *guesser) takeExportLabel(c int, afterValue bool) error {
	heading := g.headings[c]
	bare, prefixed := strings.CutPrefix(heading, "label_")
	name, taken := g.file.Renamed[heading], g.headings
	if at := slices.IndexFunc(g.above, func(r reader.Row) bool { return r.Line == g.headingLine }); at >= 0 && g.verbatim && g.above[at].Verbatim(c) != heading {
		name = g.above[at].Verbatim(c)
	}
	if g.Mapping.With(mapping.Type) != nil {
		taken = append([]string{"text"}, taken...) // even if it has no such column
	}
	g.give(c, mapping.Label, name)
	switch {
	case g.file.Checksum != "":
	case prefixed && g.file.Renamed == nil && slices.ContainsFunc(taken, func(other string) bool { return strings.EqualFold(other, bare) }):
		return fmt.Errorf("the export's column %q may be that label, or %q: %s", heading, bare, mappingAdvice)
	case g.listsTypes(c), heading == "text" && len(g.where(g.listsTypes)) > 0 && len(g.free(g.listsTypes)) == 0:
		return fmt.Errorf(`the export's column %q may be a label, or belong to its values: put "type" and any "text" right after "value", or %s`, heading, mappingAdvice)
	case afterValue && !slices.Contains(g.file.Index, heading):
		return fmt.Errorf("%q follows the export's values, so it may be no label: pass --skip-column %[1]q, or %s", heading, mappingAdvice)
	case !g.file.Export:
		g.saved = append(g.saved, &savedLabel{column: c, typed: g.file.Delimiter == 0})
	}
	return nil
}

const mappingAdvice = "correct the file, or pass --print-mapping, state the column's role and name in that, and pass it to --mapping"
