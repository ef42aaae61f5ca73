package guess

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/tools/importer/mapping"
	"github.com/shardline/shardline/internal/tools/importer/parse"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

// surveyor is the guesser's reading of the whole table, for what its first rows cannot show.
type surveyor struct {
	*guesser
	timeline timeline
	all      []*column // the free ones
	devices  *deviceWatch
	zones    []zoneStatement // between and below the rows of data

	lastList   string   // of tags
	lastLine   int      // that had one
	firstNames []string // of the first such list
	oddList    parse.Example

	tags        []int
	key         []byte
	firstDevice string
	// rows counts those of data, firstRows those of the first device, and widest their cells.
	rows, firstRows, widest int
}

// survey settles the times, and gives each free column its role.
func (g *guesser) survey() error {
	s := &surveyor{guesser: g, timeline: timeline{Time: g.times, packed: slices.Clone(packedLayouts)}, tags: g.Mapping.With(mapping.Naming...)}
	s.timeline.seenOffsets = map[time.Duration]bool{}
	for _, c := range g.where(g.isFree) {
		spelled := slices.Contains(g.file.Strings, c) && !g.isAmong(c, g.ValueColumns) && g.Decimal == ""
		s.all = append(s.all, &column{index: c, name: g.name(c), spelled: spelled, remarks: remarkHeading.MatchString(g.name(c)), rival: rival{
			counted: slices.Contains(g.twinTimes, c), leads: g.headsTimeOf(c, c+1) && g.standsAmidValues(c), peak: g.newPeakTimes(c),
		}})
	}
	s.devices = newDeviceWatch(g, s.all)
	if err := g.file.Rows.Ahead()(reader.Surveying, s.observe); err != nil || s.rows == 0 {
		return err // the loader says why no row fits
	}
	// The roles come first, so that a draft has them whatever it leaves unsettled.
	unassigned := s.assignColumns()
	for _, step := range []func() error{
		s.settleTime, s.checkColumns, s.checkSavedLabels, s.checkTagLists, s.devices.check, func() error { return unassigned }, s.settleDecimals, s.settleSavedText,
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func (s *surveyor) observe(r *reader.Row) error {
	if r.Line < s.Mapping.DataLine {
		return nil
	}
	when := s.time.Text(r)
	if !r.Fits(len(s.headings)) || s.timeline.dates > 0 && parse.IsPlain(when) && len(r.Filled()) == 1 || !s.timeline.observe(when, r.Line) {
		s.observeUntimed(r, when)
		return nil
	}
	s.verbatim = s.verbatim && !s.Mapping.IsPadded(r, s.time)
	s.key = r.AppendKey(s.key[:0], s.tags)
	if s.rows++; s.rows == 1 {
		s.firstDevice = string(s.key)
	}
	first := s.firstDevice == string(s.key)
	s.firstRows, s.widest = s.firstRows+oneIf(first), max(s.widest, len(r.Cells))
	for _, c := range s.all {
		c.observe(r, s.times, first)
		s.observeRival(c, r, when)
	}
	for _, label := range s.saved {
		label.observe(r)
	}
	if s.savedText != nil {
		s.savedText.observe(r)
	}
	s.observeTagLists(r)
	s.timeline.wholeDays.observe(s.key)
	s.devices.observe(r, s.key, when)
	return nil
}

func (s *surveyor) observeUntimed(r *reader.Row, when string) {
	if parse.StartsWithDigit(when) && r.NumbersBeside(-1) > 0 || !slices.ContainsFunc(r.Cells, isWord) ||
		s.repeatsTop(r) {
		return
	}
	for _, stated := range readRemarks(remarksOf(r)) {
		stated.below = true
		isAlike := func(earlier zoneStatement) bool {
			return earlier.kind == stated.kind && earlier.fixed == stated.fixed && earlier.summer == stated.summer &&
				(stated.zone == nil || sameZone(earlier.zone, stated.zone))
		}
		if !slices.ContainsFunc(s.zones, isAlike) && (stated.kind != mayQualify || r.IsComment() || len(r.Filled()) == 1) {
			s.zones = append(s.zones, stated)
		}
	}
}

// repeatsTop reports whether a row is one of those above the data, or has the time's heading. The loader accounts for such headings.
func (s *surveyor) repeatsTop(r *reader.Row) bool {
	cells := slices.Clone(r.Cells)
	cells[0] = strings.Trim(cells[0], "\ufeff\"") // as where files were joined
	heading := s.columns[s.time.Columns()[0]].Heading
	return heading != "" && slices.Contains(cells, heading) ||
		slices.ContainsFunc(s.above, func(top reader.Row) bool { return slices.Equal(top.Cells, cells) })
}

func (s *surveyor) settleTime() error {
	if err := s.checkRivals(s.all); err != nil {
		return err
	}
	if err := s.settleTimes(&s.timeline); err != nil || !s.timeline.local {
		return err
	}
	var clocks []int
	for _, c := range s.all {
		if c.clocked && (c.counted || c.holdsTimes()) {
			clocks = append(clocks, c.index)
		}
	}
	if err := cmp.Or(s.checkZoneFlag(clocks), s.settleZone(slices.Concat(s.statedZones(), s.zones, s.timeline.offsets))); err != nil {
		return err
	}
	return s.checkZoneColumns(clocks)
}

// pandasIndex starts the heading under which pandas numbers its rows.
const pandasIndex = "__index_level_"

// assignColumns gives each free column its role, and its series a name of their own.
func (s *surveyor) assignColumns() error {
	var failure error
	examples, names := map[mapping.Role][]string{}, map[string]bool{}
	typed := s.Mapping.With(mapping.Type) != nil
	anyData := typed || s.Marks == mapping.TextMarks
	for _, c := range s.all {
		column, word, role := &s.columns[c.index], c.examples[parse.Text], s.roleOf(c)
		if column.Role = role; word.Line > 0 {
			examples[role] = append(examples[role], fmt.Sprintf("%q (%.20q)", c.name, word.Text))
		}
		if role == mapping.Skip {
			continue
		}
		name := uniqueName(c.name, c.index, names)
		switch unfit := typed && role == mapping.Text; {
		case role != mapping.Value && role != mapping.Text:
			continue
		case c.filled() == 0 && (unfit || cmp.Or(parse.CheckText(c.name), series.CheckName([]byte(c.name))) != nil):
			column.Role = mapping.Aside
			continue
		case unfit:
			failure = fmt.Errorf("%q has words, for which an export's rows have no place: pass --skip-column %[1]q", c.name)
		}
		if name != c.name {
			column.Name = name
			s.note("the heading %q comes again, and is stored as %q (--skip-column %s%d leaves it out)", c.name, name, mapping.Unnamed, c.index+1)
		}
		anyData = anyData || c.numbers() > 0 || word.Line > 0 && (role == mapping.Value || s.declared(c.index).Type != "" || logHeading.MatchString(c.name))
	}
	stored, left := examples[mapping.Text], examples[mapping.Aside]
	if !anyData {
		return fmt.Errorf("no column holds numbers; the columns of text are: %s", strings.Join(slices.Concat(stored, left), ", "))
	}
	if len(stored) > 0 {
		s.note("columns are stored as text: %s", strings.Join(stored, ", "))
	}
	if len(left) > 0 {
		s.note("columns of times or zones are left out: %s", strings.Join(left, ", "))
	}
	return failure
}

// uniqueName numbers a column whose name an earlier one has taken, whatever either holds.
func uniqueName(name string, column int, taken map[string]bool) string {
	for taken[name] {
		name = fmt.Sprintf("%s (column %d)", name, column+1)
	}
	taken[name] = true
	return name
}

// roleOf takes a column for values if it has a number, or may have one in the next file.
func (s *surveyor) roleOf(c *column) mapping.Role {
	worded, declared := c.counts[parse.Text] > 0, s.declared(c.index)
	switch {
	case strings.HasPrefix(c.name, pandasIndex) && !worded, slices.Contains(s.dividers, c.index):
		return mapping.Skip
	case c.numbers() > 0, declared.IsNumber(),
		strings.EqualFold(strings.TrimPrefix(c.name, "_"), "value") && s.Mapping.NamesSeries():
		return mapping.Value
	case declared.IsString():
		return mapping.Text
	case worded && (c.times == c.filled() || slices.Contains(s.zoneColumns, c.index)):
		return mapping.Aside
	case worded, s.headings[c.index] == "", noteHeading.MatchString(c.name):
		return mapping.Text
	}
	return mapping.Value
}

// logHeading matches the text that makes a table worth storing even if it has no numbers.
var logHeading = regexp.MustCompile(`(?i)status|state|mode$|alarm|fault|event|message|quality`)

func (s *surveyor) checkColumns() error {
	for _, c := range s.all {
		if slices.Contains(s.zoneColumns, c.index) {
			continue
		}
		if err := c.checkReadable(s.file.Unit); err != nil {
			return err
		}
		if s.widest > len(s.headings) && c.index == len(s.headings)-1 && c.numbers() > 0 && noteHeading.MatchString(c.name) && !s.RaggedRows {
			return fmt.Errorf("%q holds numbers, and rows have %d cells under %d headings, so values may stand in the wrong columns: "+
				"correct the file, or pass --ragged-rows if such rows only have more empty cells at their end", c.name, s.widest, len(s.headings))
		}
	}
	return nil
}
