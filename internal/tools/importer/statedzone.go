package importer

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

const zoneWords = `[CEMP][SD]T|[CEW]ES?T|MES?Z|[BIJKHL]ST|A[CEWK][SD]T|NZ[SD]T|MSK`

var (
	// zoneText matches an offset, a zone's name, or UTC alone.
	zoneText = regexp.MustCompile(`(?:^|[^A-Za-z])((?i:UTC|GMT)(?: ?[+-] ?\d[\d:.]*|\b)|` +
		`(?:Africa|America|Asia|Atlantic|Australia|Europe|Indian|Pacific|US|Etc)/[\w/+-]+)`)
	bareOffset = regexp.MustCompile(`(?:^|[ (\[])([+-]\d\d?:\d\d|[+-]\d{4})\b`)
	// zoneWord matches what names a zone without settling it. CST is three zones, and CET is often written all summer.
	zoneWord = regexp.MustCompile(`(?:^|[^A-Za-z])(` + zoneWords + `)(?:[^A-Za-z]|$)|` +
		`(?i:(standard|daylight|summer) time)|^\((UTC|GMT)[+-][\d:]+\) \pL`)
	anyClock = regexp.MustCompile(`(^|[^-+\d])\d\d?:\d\d`)
)

// zoneStatement is what a file says of its zone above its data. Its zone is nil if that is not clear.
type zoneStatement struct {
	text string
	zone *time.Location
}

// statedZones returns what the headings of the time say about its zone, or else what the titles do.
func (t *table) statedZones() []zoneStatement {
	var overTime, titles []zoneStatement
	for i, r := range t.above {
		for c, cell := range r.cells {
			switch {
			case r.line >= t.headingLine && len(r.cells) > 1:
				if slices.Contains(t.time.columns(), c) {
					overTime = appendStatement(overTime, cell, bareOffset.MatchString(cell))
				}
			case zoneHeading.MatchString(cell): // its value is in it, beside it or under it
				text := strings.TrimSpace(cell + " " + r.cell(c+1))
				if i+1 < len(t.above) && t.above[i+1].line < t.headingLine && len(r.cells) > 2 && !zoneText.MatchString(text) {
					text = cell + " " + t.above[i+1].cell(c)
				}
				titles = appendStatement(titles, text, true)
			case !anyClock.MatchString(cell) && (c == 0 || !zoneHeading.MatchString(r.cells[c-1])): // when it was saved says nothing
				titles = appendStatement(titles, cell, false)
			}
		}
	}
	if overTime != nil {
		return overTime
	}
	return titles
}

// appendStatement appends what a text says of a zone, if it names one or is known to be about one.
func appendStatement(all []zoneStatement, text string, aboutZone bool) []zoneStatement {
	plain := strings.NewReplacer("−", "-", "–", "-").Replace(text)
	value := strings.TrimLeft(zoneHeading.ReplaceAllString(plain, ""), "#:= ")
	if aboutZone && strings.HasSuffix(" "+value, " 0") { // in any unit
		value = "UTC"
	}
	match := zoneText.FindStringSubmatch(value)
	if match == nil && aboutZone {
		match = bareOffset.FindStringSubmatch(value)
	}
	s, unclear := zoneStatement{text: text}, zoneWord.MatchString(value)
	if match != nil && (!unclear || strings.Contains(match[1], "/")) {
		s.zone, _ = ParseZone(strings.TrimRight(strings.ReplaceAll(match[1], " ", ""), ".:")) // nil says that it is not clear
	}
	if match == nil && !unclear && (!aboutZone || value == "") {
		return all
	}
	return append(all, s)
}

// settleZone gives times that name no zone the one that the user or the file states.
func (tl *timeline) settleZone(stated []zoneStatement, report *Report) error {
	switch {
	case !tl.local:
		return nil
	case len(stated) == 0 && tl.clock.zone == nil:
		report.note("times name no zone, and are read as UTC (see --timezone)")
		return nil
	case len(stated) == 0:
		return nil
	case tl.clock.zone != nil:
		report.note("times are read in %s, as --timezone says; the file says %.80q", tl.clock.zone, stated[0].text)
		return nil
	}
	first := stated[0]
	for _, s := range stated {
		if s.zone == nil {
			return fmt.Errorf("the file states a zone, %.80q, but not one that import can be sure of: pass --timezone, "+
				"with an offset such as -07:00 if the clock never changed, or else a name such as America/Denver", s.text)
		}
		if !sameZone(s.zone, first.zone) {
			return fmt.Errorf("the file states two zones, %.80q and %.80q: pass --timezone", first.text, s.text)
		}
	}
	tl.clock.zone = first.zone
	report.note("times are read in %s, as the file says (%.80q)", first.zone, first.text)
	return nil
}

func sameZone(a, b *time.Location) bool {
	winter := time.Date(2024, 1, 1, 0, 0, 0, 0, time.UTC)
	return !slices.ContainsFunc([]time.Time{winter, winter.AddDate(0, 6, 0)}, func(t time.Time) bool {
		_, offsetA := t.In(a).Zone()
		_, offsetB := t.In(b).Zone()
		return offsetA != offsetB
	})
}
