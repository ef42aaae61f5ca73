package importer

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

var (
	anyClock = regexp.MustCompile(`(^|[^-+\d])\d\d?:\d\d`)
	// restOfName matches what is left of a setting's name, as in utc_offset_seconds or "UTC offset (min)".
	restOfName = regexp.MustCompile(`^(_\w+|\p{Ll}+)?( ?[(\[][\pL ]{1,12}[)\]] ?(:|=|$))?`)
	// savedAt matches a title whose time is that at which the file was made.
	savedAt = regexp.MustCompile(`(?i)saved|export(ed|iert)|export (date|time)|created|generated|printed|downloaded|retrieved|modified|updated|erstellt|gespeichert`)
)

// isCaption reports whether a row above the data is about the whole table, and not about each column.
func (t *table) isCaption(r *row) bool {
	return r.line < t.headingLine || r.line > t.headingLine && len(filledCells(r)) < 2
}

// headingsOver returns the cells of some columns from the headings down to the data.
func (t *table) headingsOver(columns ...int) (cells []string) {
	for _, r := range t.above {
		for _, c := range columns {
			if !t.isCaption(&r) && r.cell(c) != "" && !startsWithDigit(r.cell(c)) {
				cells = append(cells, r.cell(c))
			}
		}
	}
	return cells
}

// timeHeadings returns the headings that may say what the time counts. That of a fraction of the second does not.
func (t *table) timeHeadings() []string {
	return t.headingsOver(slices.DeleteFunc(slices.Clone(t.time), timePart.isSubsecond).columns()...)
}

func (t *table) headingZones(columns ...int) (all []zoneStatement) {
	for _, cell := range t.headingsOver(columns...) {
		if s, says := readZone(cell, inHeading); says {
			all = append(all, s)
		}
	}
	return all
}

// headedZone returns the zone that the headings of some columns give clearly, or nil.
func (t *table) headedZone(columns ...int) *time.Location {
	for _, s := range t.headingZones(columns...) {
		if !s.local {
			return s.zone
		}
	}
	return nil
}

// statedZones returns what the headings of the time say about its zone, or else what the titles and the rows below them do.
func (t *table) statedZones(below []zoneStatement) []zoneStatement {
	overTime := t.headingZones(t.time.columns()...)
	if slices.ContainsFunc(overTime, func(s zoneStatement) bool { return !s.local }) {
		return overTime
	}
	titles := slices.DeleteFunc(slices.Clone(t.above), func(r row) bool { return !t.isCaption(&r) })
	return slices.Concat(overTime, titleZones(titles), below)
}

// titleZones returns what some titles and settings say about a zone.
func titleZones(rows sample) (all []zoneStatement) {
	for i, r := range rows {
		for c := 0; c < len(r.cells); c++ {
			cell := r.cells[c]
			name := zoneSetting.FindStringIndex(cell)
			if bare := strings.Trim(cell, "#:= "); name == nil && (bare == "UTC" || bare == "GMT") && isNumeric(r.cell(c+1)) {
				name = []int{0, len(cell)}
			}
			if name == nil {
				all = append(all, freeTitleZones(&r, cell)...)
				continue
			}
			// Its value is in it, beside it or under it.
			value := strings.Trim(restOfName.ReplaceAllString(cell[name[1]:], ""), "#:= ")
			if value == "" && isZoneValue(cell[name[1]:]) { // as in "Time zone (UTC)", unless its value follows
				value = strings.Repeat(cell[name[1]:], oneIf(r.cell(c+1) == ""))
			}
			if !isZoneValue(value) {
				beside := r.cell(c + 1)
				if i+1 < len(rows) && len(filledCells(&r)) > 2 && !isZoneValue(beside) && !strings.HasSuffix(cell, ":") {
					beside = rows[i+1].cell(c)
				} else {
					c++
				}
				value, cell = strings.TrimSpace(value+" "+beside), strings.TrimSpace(cell+" "+beside)
			}
			s, says := readZone(value, inSetting)
			if value == "" || !isZoneValue(value) && utcText.MatchString(cell[:name[0]]) { // as in "UTC+1 time zone"
				s, says = readZone(cell, inTitle)
			}
			if value == "" && zoneDistance.MatchString(cell) && hasDigit(cell) { // as in "5 hours behind UTC"
				s.zone = nil
			}
			if s.text, s.weak = cell, zoneDistance.MatchString(cell) && !zoneHeading.MatchString(cell); says {
				all = append(all, s)
			}
		}
	}
	return all
}

func isZoneValue(text string) bool {
	return utcText.MatchString(text) || zoneName.MatchString(text) || bareOffset.MatchString(dashes.Replace(text))
}

// freeTitleZones reads a cell of a title. The zone of a time in it may be that of the data, unless that is when the file was saved.
func freeTitleZones(r *row, cell string) []zoneStatement {
	clocked := anyClock.MatchString(cell)
	s, says := readZone(cell, inTitle)
	if match := timeWithOffset.FindStringSubmatch(cell); match != nil && !says {
		s.zone, _ = ParseZone(strings.Join(match[1:], "")) // nil says that it is not clear
		says, clocked = true, true
	}
	if !says || clocked && !aboutTimes.MatchString(cell) && len(dateOrClock.FindAllString(cell, 2)) < 2 && slices.ContainsFunc(r.cells, savedAt.MatchString) {
		return nil
	}
	s.weak = clocked
	return []zoneStatement{s}
}

const zoneAdvice = "pass --timezone, with an offset such as -07:00 if the clock never changed, or else a name such as America/Denver"

// settleZone gives times that name no zone the one that the user or the file states.
func (tl *timeline) settleZone(stated []zoneStatement, report *Report) error {
	if !tl.local {
		return nil
	}
	if s, says := readZone(strings.ReplaceAll(tl.layout, "MST", ""), inTitle); says {
		stated = append(stated, s)
	}
	if err := tl.checkZoneNames(); err != nil {
		return err
	}
	if tl.clock.zone != nil {
		return tl.overrule(stated, report)
	}
	var first zoneStatement
	if at := slices.IndexFunc(stated, func(s zoneStatement) bool { return s.zone != nil && !s.weak }); at >= 0 {
		first = stated[at]
	}
	for _, s := range stated {
		switch {
		case s.local && first.zone != nil:
		case s.zone != nil && (sameZone(s.zone, cmp.Or(first.zone, time.UTC)) || s.weak && first.zone != nil && keeps(first.zone, s.zone)):
		case s.zone == nil || first.zone == nil:
			return fmt.Errorf("the file states a zone, %.80q, but not one that import can be sure of: %s", s.text, zoneAdvice)
		case s.below:
			return twoParts(first, s)
		default:
			return fmt.Errorf("the file states two zones, %.80q and %.80q: pass --timezone", first.text, s.text)
		}
	}
	if first.zone == nil {
		report.note("times name no zone, and are read as UTC (see --timezone)")
		return nil
	}
	tl.clock.zone = first.zone
	report.note("times are read in %s, as the file says (%.80q)", first.zone, first.text)
	return nil
}

// overrule lets --timezone stand for what the file says, unless its parts are in zones that no one clock keeps.
func (tl *timeline) overrule(stated []zoneStatement, report *Report) error {
	if len(stated) == 0 {
		return nil
	}
	known := slices.DeleteFunc(slices.Clone(stated), func(s zoneStatement) bool { return s.zone == nil })
	for _, s := range known {
		if first := known[0]; s.below && !sameZone(s.zone, first.zone) && (!keeps(tl.clock.zone, s.zone) || !keeps(tl.clock.zone, first.zone)) {
			return twoParts(first, s)
		}
	}
	report.note("times are read in %s, as --timezone says; the file says %.80q", tl.clock.zone, stated[0].text)
	return nil
}

func twoParts(first, later zoneStatement) error {
	return fmt.Errorf("the file states two zones, %.80q and further down %.80q: import each part from a file of its own, "+
		"or pass a --timezone such as Europe/Berlin if they are its winter and summer time", first.text, later.text)
}

var winter, summer = time.Date(2024, 1, 1, 0, 0, 0, 0, time.UTC), time.Date(2024, 7, 1, 0, 0, 0, 0, time.UTC)

func offsetAt(t time.Time, zone *time.Location) time.Duration {
	_, seconds := t.In(zone).Zone()
	return time.Duration(seconds) * time.Second
}

func sameZone(a, b *time.Location) bool {
	return offsetAt(winter, a) == offsetAt(winter, b) && offsetAt(summer, a) == offsetAt(summer, b)
}

// keeps reports whether a zone is on another's offset for some of the year.
func keeps(zone, other *time.Location) bool {
	return offsetAt(winter, zone) == offsetAt(winter, other) || offsetAt(summer, zone) == offsetAt(summer, other)
}
