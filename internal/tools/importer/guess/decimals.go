package guess

import (
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/tools/importer/ask"
	"github.com/shardline/shardline/internal/tools/importer/mapping"
	"github.com/shardline/shardline/internal/tools/importer/parse"
)

// settleDecimals gives each column its decimal mark: the stated one, or the one that its own cells prove,
// or the one that the rest of the file proves. Only text is proof: a number that the file holds as one has no mark.
// And only readings speak for other columns, as a version such as 2.1 is written alike everywhere.
func (s *surveyor) settleDecimals() error {
	columns, likelyDot := s.all, s.file.Delimiter == ','
	dots := slices.ContainsFunc(columns, func(c *column) bool { return c.counts[parse.Dotted] > 0 })
	commas := slices.ContainsFunc(columns, func(c *column) bool { return c.counts[parse.Commaed] > 0 })
	proven := func(f parse.Form) bool {
		return slices.ContainsFunc(columns, func(c *column) bool { return c.counts[f] > 0 && c.holdsReadings(s.firstRows) })
	}
	unit, anyComma := s.file.Unit, false
	for _, c := range columns {
		dot, comma := c.examples[parse.Dotted], c.examples[parse.Commaed]
		mark := &s.columns[c.index].Decimal
		open := c.counts[parse.DotEither] + c.counts[parse.CommaEither]
		switch {
		case s.Decimal != "" && (open > 0 || dot.Line > 0 && comma.Line > 0):
			*mark = s.Decimal
		case dot.Line > 0 && comma.Line > 0:
			return fmt.Errorf("%q has a decimal point on %s %d (%s) and a decimal comma on %s %d (%s): correct the file, "+
				"or pass --decimal point or --decimal comma to store only those", c.name, unit, dot.Line, dot.Text, unit, comma.Line, comma.Text)
		case dot.Line > 0:
			*mark = mapping.Point
		case open+comma.Line == 0: // the next file may have a fraction here
			if s.columns[c.index].Role == mapping.Value {
				*mark = s.Decimal
			}
		case comma.Line > 0, proven(parse.Commaed) && !dots && !likelyDot:
			*mark, anyComma = mapping.Comma, true
		case !commas && (proven(parse.Dotted) || c.counts[parse.CommaEither] == 0 && likelyDot):
			*mark = mapping.Point
		default:
			either, draft := c.examples[parse.CommaEither], mapping.Comma
			if either.Line == 0 {
				either, draft = c.examples[parse.DotEither], mapping.Point
			}
			return ask.For("--decimal", string(draft), fmt.Errorf("%s %d: %s in %q is ambiguous, because its mark may separate decimals or thousands, and no other cell settles it: "+
				"pass --decimal point or --decimal comma", unit, either.Line, either.Text, c.name))
		}
	}
	if anyComma {
		s.note("numbers have decimal commas")
	}
	return nil
}
