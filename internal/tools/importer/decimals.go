package importer

import (
	"fmt"
	"slices"
)

// settleDecimals gives each column its decimal mark: the stated one, or the one that its own cells prove,
// or the one that the rest of the file proves. Only text is proof: a number that the file holds as one has no mark.
// And only readings speak for other columns, as a version such as 2.1 is written alike everywhere.
func (j *job) settleDecimals(columns []*column, firstDeviceRows int, likelyDot bool) error {
	dots := slices.ContainsFunc(columns, func(c *column) bool { return c.counts[dotted] > 0 })
	commas := slices.ContainsFunc(columns, func(c *column) bool { return c.counts[commaed] > 0 })
	proven := func(f form) bool {
		return slices.ContainsFunc(columns, func(c *column) bool { return c.counts[f] > 0 && c.holdsReadings(firstDeviceRows) })
	}
	unit, anyComma := j.report.Unit, false
	for _, c := range columns {
		dot, comma := c.examples[dotted], c.examples[commaed]
		c.decimal = '.'
		open := c.counts[dotEither] + c.counts[commaEither]
		switch {
		case j.Decimal != 0 && (open > 0 || dot.line > 0 && comma.line > 0):
			c.decimal = j.Decimal
		case dot.line > 0 && comma.line > 0:
			return fmt.Errorf("%q has a decimal point on %s %d (%s) and a decimal comma on %s %d (%s): correct the file, "+
				"or pass --decimal point or --decimal comma to store only those", c.name, unit, dot.line, dot.text, unit, comma.line, comma.text)
		case dot.line > 0, open+comma.line == 0:
		case comma.line > 0, proven(commaed) && !dots && !likelyDot:
			c.decimal, anyComma = ',', true
		case !commas && (proven(dotted) || c.counts[commaEither] == 0 && likelyDot):
		default:
			either := c.examples[commaEither]
			if either.line == 0 {
				either = c.examples[dotEither]
			}
			return fmt.Errorf("%s %d: %s in %q is ambiguous, because its mark may separate decimals or thousands, and no other cell settles it: "+
				"pass --decimal point or --decimal comma", unit, either.line, either.text, c.name)
		}
	}
	if anyComma {
		j.report.note("numbers have decimal commas")
	}
	return nil
}
