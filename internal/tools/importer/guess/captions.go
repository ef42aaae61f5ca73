package guess

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/tools/importer/reader"
)

// Headings that repeat leave it to the captions to say which device a column is of. So no flag is needed only if one row has all the
// captions, and it is clear which columns each of them covers.

// block is the columns under one caption.
type block struct {
	caption  string
	headings []string
}

// joining is what two rows of headings give together.
type joining struct {
	names   []string
	apart   bool     // the names are distinct
	leading []string // the headings before the first caption
	blocks  []block
	spread  bool // some caption names a column other than its own
}

// join lets each caption of the upper row hold up to the next, as a merged cell does.
// The last holds for no more columns than the widest before it, but over headings that repeat.
func (p *top) join(own, other *reader.Row) (j joining) {
	upper, lower := own, other
	if other.Line < own.Line {
		upper, lower = other, own
	}
	j.names = make([]string, max(len(upper.Cells), len(lower.Cells)))
	caption, from, widest := "", 0, 0
	for c := range j.names {
		heading := lower.Cell(c)
		if upper.Cell(c) != "" && c != p.key {
			if caption != "" {
				widest = max(widest, c-from)
			}
			caption, from = upper.Cell(c), c
		}
		isPastLast := c >= reach(upper) && widest > 0 && c-from >= widest && !slices.Contains(lower.Cells[:min(c, len(lower.Cells))], heading)
		isTime := c == p.key || own.Cell(c) != "" && own.Cell(c) == own.Cell(p.key) || timeHeading.MatchString(upper.Cell(c)) && isFormat(heading)
		if isTime || isPastLast || upper.Cell(c)+heading == "" || caption == heading || slices.Contains(p.TagColumns, cmp.Or(own.Cell(c), heading)) {
			j.names[c] = cmp.Or(own.Cell(c), other.Cell(c))
		} else {
			j.names[c] = strings.TrimSpace(caption + " " + heading)
			j.add(caption, heading)
			j.spread = j.spread || caption != upper.Cell(c)
		}
	}
	j.apart = p.areDistinct(j.names)
	return j
}

func (j *joining) add(caption, heading string) {
	switch last := len(j.blocks) - 1; {
	case caption == "":
		j.leading = append(j.leading, heading)
	case last >= 0 && j.blocks[last].caption == caption:
		j.blocks[last].headings = append(j.blocks[last].headings, heading)
	default:
		j.blocks = append(j.blocks, block{caption, []string{heading}})
	}
}

// hasEqualBlocks reports whether each caption can only stand over the first of its columns, and not in their middle or at their end.
// After columns with no caption, equal widths do not show that: the blocks must have the same headings, and those columns others.
func (j *joining) hasEqualBlocks() bool {
	blocks := keep(j.blocks, func(b block) bool { return !slices.Equal(b.headings, []string{""}) }) // such a caption is the whole heading
	return !j.spread || !slices.ContainsFunc(blocks, func(b block) bool {
		return len(b.headings) != len(blocks[0].headings) || j.leading != nil && !slices.Equal(b.headings, blocks[0].headings) ||
			slices.ContainsFunc(j.leading, func(heading string) bool { return slices.Contains(b.headings, heading) })
	})
}

// unequalBlocks has no draft, since no flag gives the right names to captions that are centred.
func unequalBlocks(a, b *reader.Row) error {
	upper, lower := min(a.Line, b.Line), max(a.Line, b.Line)
	return fmt.Errorf("the captions on line %d do not part the headings on line %d into equal blocks, so it is not clear which columns each is of: "+
		"write each caption over all of its columns, or pass --heading-line %[1]d,%[2]d if each holds from its own cell up to the next, "+
		"or --heading-line %[2]d --print-mapping and name the columns in that", upper, lower)
}

// checkNoneLeftOut fails if headings that repeat or have gaps got their names without one of some other rows, which heads the columns too.
func (p *top) checkNoneLeftOut(own *reader.Row, names []string, others []*reader.Row) error {
	for _, r := range others {
		var heads bool
		switch {
		case len(p.headed(r)) < 2 || p.isOnlyUnits(r):
		case r.Line > own.Line: // it may only say how each was measured
			heads = p.tellsApart(r.Cells, names) || slices.ContainsFunc(p.headed(r), func(c int) bool { return c < len(names) && names[c] == "" })
		case p.mayBeTitleOf(own, r):
			j := p.join(own, r)
			heads = len(r.Cells) >= reach(own) && j.hasEqualBlocks() && p.tellsApart(j.names, own.Cells)
		default:
			heads = true
		}
		if heads {
			return fmt.Errorf("the headings on line %d repeat or have gaps, and the names would leave out line %d (%.60q), which heads the columns too: "+
				"pass --heading-line with the line that names them, or with two such as %d,%d to join them, or add --print-mapping and name the columns in that",
				own.Line, r.Line, strings.Join(r.Cells, ", "), min(r.Line, own.Line), max(r.Line, own.Line))
		}
	}
	return nil
}

// tellsApart reports whether some cells differ between columns of one name.
func (p *top) tellsApart(cells, names []string) bool {
	first := map[string]string{}
	for c := range min(len(cells), len(names)) {
		if c == p.key {
			continue
		}
		if cell, seen := first[names[c]]; seen && cell != cells[c] {
			return true
		}
		first[names[c]] = cells[c]
	}
	return false
}
