package guess

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/tools/importer/ask"
	"github.com/shardline/shardline/internal/tools/importer/mapping"
	"github.com/shardline/shardline/internal/tools/importer/parse"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

// declared returns what the file's first table says of a column.
func (g *guesser) declared(c int) *reader.Declaration {
	if len(g.sample) == 0 {
		return &reader.Declaration{}
	}
	return g.sample[0].Declared(c)
}

// isGrouped reports whether the file says that a column tells its series apart.
func (g *guesser) isGrouped(c int) bool { return g.declared(c).Names() }

// takeDeclaredLayout reads times as the first table declares, where no flag says otherwise. The loader holds each row to its own table.
func (g *guesser) takeDeclaredLayout(top sample) {
	at := slices.IndexFunc(top, func(r reader.Row) bool { return r.IsDeclared() })
	if at < 0 || g.TimeLayout != "" || len(g.TimeColumns) > 1 {
		return
	}
	for c, heading := range top[at].Cells {
		d := top[at].Declared(c)
		if name := cmp.Or(d.Name, heading); (len(g.TimeColumns) == 0 || g.TimeColumns[0] == name) && !slices.Contains(g.SkipColumns, name) {
			g.TimeLayout = cmp.Or(g.TimeLayout, d.Layout())
		}
	}
	g.times.Format = g.TimeLayout
}

// obeyAnnotations follows what a file for `influx write` declares, where no flag says otherwise.
func (g *guesser) obeyAnnotations() {
	for c := range g.headings {
		switch d := g.declared(c); {
		case d.Type == "measurement":
			g.give(c, mapping.Label, "_measurement")
			g.declaresTags = true
		case d.Type == "tag":
			g.give(c, mapping.Label, "")
			g.declaresTags = true
		case d.IsIgnored():
			g.give(c, mapping.Skip, "")
		}
	}
	times := g.free(func(c int) bool { return g.declared(c).Type == "dateTime" || g.declared(c).Type == "time" })
	if g.declaresTags && len(times) == 1 && g.TimeColumns == nil {
		g.TimeColumns = g.names(times)
	}
	for _, r := range g.above {
		if label, value, _ := r.Constant(); label != "" {
			labels := map[string]string{label: value}
			maps.Copy(labels, g.Mapping.Labels)
			g.Mapping.Labels = labels
		}
	}
}

// recognizeFlux reads the query CSV of InfluxDB 2. With --tag-column for more than its result, the user chooses the labels.
func (g *guesser) recognizeFlux() error {
	long := slices.Contains(g.headings, "_field") && slices.Contains(g.headings, "_value")
	tagged := long || len(g.where(g.isGrouped)) > 0 // the file says which columns are tags
	chosen := slices.ContainsFunc(g.TagColumns, func(name string) bool { return name != "result" })
	when := slices.Index(g.headings, "_time")
	result, table := g.fluxColumns(when)
	leading := true // so far there are only columns that number the rows
	for c, heading := range g.headings {
		leading = leading && isRowNumber.MatchString(heading) && !g.isGrouped(c) && !g.declared(c).IsNumber()
		switch {
		case heading == "_time", heading == "_value", g.isAmong(c, g.TimeColumns):
		case c == result, c == table && !tagged:
			g.dividers = append(g.dividers, c)
		case c == table, heading == "_start", heading == "_stop", leading, heading == "" && g.sample.count(c, isFilled) == 0:
			g.give(c, mapping.Skip, "")
		case chosen, strings.HasPrefix(heading, pandasIndex):
		case long && heading == "_field":
			g.give(c, mapping.Name, "")
		case long, heading == "_measurement", g.isGrouped(c):
			g.give(c, mapping.Label, "")
		}
	}
	g.note("this is InfluxDB's query CSV")
	if tagged || chosen {
		return nil
	}
	return g.checkInfluxText(when)
}

// fluxColumns returns those in which Flux names its results and numbers its tables, or -1. A tag or a field may have the same heading.
func (g *guesser) fluxColumns(when int) (result, table int) {
	own := func(heading string) int {
		if c := slices.Index(g.headings, heading); c >= 0 && !g.isGrouped(c) {
			return c
		}
		return -1
	}
	result, table = own("result"), own("table")
	if result > when && (table < 0 || g.mostly(result, parse.IsNumeric)) && !g.mostly(result, func(cell string) bool { return cell == "_result" }) {
		result = -1
	}
	if table > when && result < 0 {
		table = -1
	}
	return result, table
}

// recognizeInfluxQL reads the CSV of InfluxDB 1, which starts with the measurement, the tags of a GROUP BY, and the time.
func (g *guesser) recognizeInfluxQL(name int) error {
	tags := name + 1
	if g.sample.count(tags, func(cell string) bool { return cell != "" && !strings.Contains(cell, "=") }) > 0 {
		return nil
	}
	if g.mayBeExport(tags+1) && !g.SkipTagCheck {
		return errors.New(`this may be InfluxDB's CSV, or an export with the label "tags": pass --name-column "name" if it is an export, or else --skip-tag-check`)
	}
	for _, c := range g.free(func(c int) bool { return c < name && isRowNumber.MatchString(g.headings[c]) }) {
		g.give(c, mapping.Skip, "")
	}
	g.give(name, mapping.Label, "_measurement")
	if g.columns[tags].Role != mapping.Skip {
		g.columns[tags].Role = mapping.Labels
	}
	g.note(`this is InfluxDB's CSV, so "name" is the measurement and "tags" holds labels`)
	return g.checkInfluxText(tags + 1)
}

// mayBeExport reports whether only an export's columns follow the times, and those are not as InfluxDB writes them.
func (g *guesser) mayBeExport(when int) bool {
	return slices.Contains([]string{"value", "value,type", "value,type,text"}, strings.Join(g.headings[when+1:], ",")) &&
		g.mostly(when, func(cell string) bool {
			return isZoned(cell) && (g.file.Delimiter == 0 || strings.Contains(cell, "+00"))
		})
}

// checkInfluxText fails at a column of words after the time. If it is a tag, another file has the same series with another word.
func (g *guesser) checkInfluxText(when int) error {
	words := g.free(func(c int) bool { return c > when && g.mostly(c, isWord) })
	if words == nil || g.SkipTagCheck {
		return nil
	}
	return ask.For("--tag-column", g.name(words[0]), fmt.Errorf("InfluxDB's CSV does not say whether %q is a tag or a field of text: pass --tag-column %[1]q or --skip-column %[1]q, or --skip-tag-check to store it as text", g.name(words[0])))
}

// observeTagLists finds a list of InfluxDB's tags that is out of order, or has other names than the first. A value such as
// a,b=c does that, since InfluxDB's shell lists the same tags for all series of a statement. Its server leaves out empty ones.
func (s *surveyor) observeTagLists(r *reader.Row) {
	for _, c := range s.tags {
		if s.columns[c].Role != mapping.Labels {
			continue
		}
		byShell := r.Line == s.lastLine+2 // it repeats the headings for each series
		if s.lastLine = r.Line; r.Cell(c) == s.lastList {
			continue
		}
		s.lastList = r.Cell(c)
		names, _, _ := parse.Tags(s.lastList) // the loader reports a failure
		if s.firstNames == nil {
			s.firstNames = names
		}
		differs := names != nil && byShell && names[0] == s.firstNames[0] && !slices.Equal(names, s.firstNames)
		// Its server sorts the names, and its shell the pairs.
		if differs || !slices.IsSorted(names) && !slices.IsSortedFunc(names, func(a, b string) int { return strings.Compare(a+"=", b+"=") }) {
			s.oddList.KeepFirst(r.Line, s.lastList)
		}
	}
}

func (s *surveyor) checkTagLists() error {
	if s.oddList.Line == 0 || s.SkipTagCheck {
		return nil
	}
	return ask.For("--skip-tag-check", "", fmt.Errorf("%s %d: the tags %.80q are not in InfluxDB's order, or not those of the first row, so a comma may be part of a value: put a backslash before "+
		"each comma and equals sign that is, or pass --skip-tag-check if none is", s.file.Unit, s.oddList.Line, s.oddList.Text))
}
