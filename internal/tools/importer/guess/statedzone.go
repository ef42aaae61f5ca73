package guess

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/tools/importer/mapping"
	"github.com/shardline/shardline/internal/tools/importer/parse"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

var (
	anyClock = regexp.MustCompile(`(^|[^-+\d])\d\d?:\d\d`)
	// restOfName matches what is left of a setting's name, as in utc_offset_seconds or "UTC offset (min)".
	restOfName = regexp.MustCompile(`^(_\w+|\p{Ll}+)?( ?[(\[][\pL ]{1,12}[)\]] ?(:|=|$))?`)
	// namesThing matches a title that starts by naming where the data is from, and zoneWordInName a zone's letters that start a longer name.
	namesThing     = regexp.MustCompile(`(?i)^\W*(station|site|logger|device|sensor|location|plant|project|name|id|table|model|status)([ _]?(name|id|code))?\b`)
	zoneWord       = regexp.MustCompile(`\b(` + zoneWords + `)\b`)
	zoneWordInName = regexp.MustCompile(`\b(` + zoneWords + `)(_\w|\d| \pL|\. )|_(` + zoneWords + `)\b`)
	// savedAt matches a title whose time is that at which the file was made.
	savedAt = regexp.MustCompile(`(?i)saved|export(ed|iert)|export (date|time)|created|generated|printed|downloaded|retrieved|modified|updated|erstellt|gespeichert`)
)

// isCaption reports whether a row above the data is about the whole table, and not about each column.
func (g *guesser) isCaption(r *reader.Row) bool {
	return r.Line < g.headingLine || r.Line > g.headingLine && len(r.Filled()) < 2
}

// headingsOver returns the cells of some columns from the headings down to the data.
func (g *guesser) headingsOver(columns ...int) (cells []string) {
	for _, r := range g.above {
		for _, c := range columns {
			if !g.isCaption(&r) && r.Cell(c) != "" && !parse.StartsWithDigit(r.Cell(c)) {
				cells = append(cells, r.Cell(c))
			}
		}
	}
	return cells
}

// timeHeadings returns the headings that may say what the time counts. That of a fraction of the second does not.
func (g *guesser) timeHeadings() []string {
	return g.headingsOver(slices.DeleteFunc(slices.Clone(g.time), func(p mapping.Part) bool { return p.As.Subsecond() > 0 }).Columns()...)
}

func (g *guesser) headingZones(columns ...int) (all []zoneStatement) {
	for _, cell := range g.headingsOver(columns...) {
		if s, says := readZone(cell, inHeading); says {
			all = append(all, s)
		}
	}
	return all
}

// headedZone returns the zone that the headings of some columns give clearly, or nil.
func (g *guesser) headedZone(columns ...int) *time.Location {
	for _, s := range g.headingZones(columns...) {
		if !s.local {
			return s.zone
		}
	}
	return nil
}

// statedZones returns what the headings of the time say about its zone, or else what the titles and the rows below them do.
func (g *guesser) statedZones(below []zoneStatement) []zoneStatement {
	overTime := g.headingZones(g.time.Columns()...)
	if slices.ContainsFunc(overTime, func(s zoneStatement) bool { return !s.local }) {
		return overTime
	}
	titles := slices.DeleteFunc(slices.Clone(g.above), func(r reader.Row) bool { return !g.isCaption(&r) })
	return slices.Concat(overTime, titleZones(titles), below)
}

// titleZones returns what some titles and settings say about a zone.
func titleZones(rows sample) (all []zoneStatement) {
	for i, r := range rows {
		for c := 0; c < len(r.Cells) && r.Cell(0) != "TOA5"; c++ { // that format gives each cell another meaning
			cell := r.Cells[c]
			name := zoneSetting.FindStringIndex(cell)
			if bare := strings.Trim(cell, "#:= "); name == nil && (bare == "UTC" || bare == "GMT") && parse.IsNumeric(r.Cell(c+1)) {
				name = []int{0, len(cell)}
			}
			if name == nil {
				all = append(all, freeTitleZones(&r, cell)...)
				continue
			}
			// Its value is in it, beside it or under it.
			value := strings.Trim(restOfName.ReplaceAllString(cell[name[1]:], ""), "#:= ")
			if value == "" && isZoneValue(cell[name[1]:]) { // as in "Time zone (UTC)", unless its value follows
				value = strings.Repeat(cell[name[1]:], oneIf(r.Cell(c+1) == ""))
			}
			if !isZoneValue(value) {
				beside := r.Cell(c + 1)
				if i+1 < len(rows) && len(r.Filled()) > 2 && !isZoneValue(beside) && !strings.HasSuffix(cell, ":") {
					beside = rows[i+1].Cell(c)
				} else {
					c++
				}
				value, cell = strings.TrimSpace(value+" "+beside), strings.TrimSpace(cell+" "+beside)
			}
			s, says := readZone(value, inSetting)
			if value == "" || !isZoneValue(value) && utcText.MatchString(cell[:name[0]]) { // as in "UTC+1 time zone"
				s, says = readZone(cell, inTitle)
			}
			if value == "" && zoneDistance.MatchString(cell) && parse.HasDigit(cell) { // as in "5 hours behind UTC"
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
func freeTitleZones(r *reader.Row, cell string) []zoneStatement {
	clocked := anyClock.MatchString(cell)
	if !clocked && !timeHeading.MatchString(cell) { // WET may be a well, and MST a mast
		if namesThing.MatchString(strings.Join(r.Cells, ",")) && !strings.ContainsAny(cell, "([") && (cell == r.Cell(0) || cell == r.Cell(1)) {
			cell = zoneWord.ReplaceAllString(cell, "")
		}
		cell = zoneWordInName.ReplaceAllString(cell, "")
	}
	s, says := readZone(cell, inTitle)
	if match := timeWithOffset.FindStringSubmatch(cell); match != nil && !says {
		s.zone, _ = parse.Zone(strings.Join(match[1:], "")) // nil says that it is not clear
		says, clocked = true, true
	}
	if !says || clocked && !aboutTimes.MatchString(cell) && len(parse.DateOrClock.FindAllString(cell, 2)) < 2 && slices.ContainsFunc(r.Cells, savedAt.MatchString) {
		return nil
	}
	s.weak = clocked
	return []zoneStatement{s}
}

// settleZone gives times that name no zone the one that the user or the file states.
func (g *guesser) settleZone(stated []zoneStatement) error {
	if s, says := readZone(strings.ReplaceAll(g.TimeLayout, "MST", ""), inTitle); says {
		stated = append(stated, s)
	}
	if g.Zone != nil {
		return g.overrule(stated)
	} else if strings.Contains(g.TimeLayout, "MST") {
		return nil // only --timezone can stand for the names in the times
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
			return fmt.Errorf("the file states a zone, %.80q, but not one that import can be sure of: %s", s.text, mapping.ZoneAdvice)
		case s.below:
			return twoParts(first, s)
		default:
			return fmt.Errorf("the file states two zones, %.80q and %.80q: pass --timezone", first.text, s.text)
		}
	}
	if first.zone == nil {
		g.note("times name no zone, and are read as UTC (see --timezone)")
		return nil
	}
	g.times.Zone.Location = first.zone
	g.note("times are read in %s, as the file says (%.80q)", first.zone, first.text)
	return nil
}

var (
	// season matches a mention of summer or standard time, and keepsSummerTime a setting which says no more than that the clock changes.
	season = regexp.MustCompile(`(?i)\bdst\b|daylight.?sav|(standard|daylight|summer|winter).?time|(sommer|winter|normal)zeit|zeitumstellung|` +
		`heure d.(été|hiver)|horario de (verano|invierno)`)
	keepsSummerTime = regexp.MustCompile(`(?i)(^|[,;|#])\s*((use|apply|observe|auto) )?(dst|daylight.savings?( time)?|summer.?time|sommerzeit)[:=, ]+` +
		`(on|yes|true|1|enabled|observed|auto(matic)?|ja|ein)\W*$`)
)

// doubtOfSummerTime returns a remark such as "DST: off" in a row. In a caption, any that does not affirm summer time counts.
func doubtOfSummerTime(r *reader.Row, caption bool) string {
	text := strings.TrimSpace(strings.Join(r.Cells, " "))
	if caption && season.MatchString(keepsSummerTime.ReplaceAllString(spaced(strings.Join(r.Cells, ",")), "")) {
		return text
	}
	return noSummerTime.FindString(text)
}

// checkSummerTime fails if the file has given its times a zone with summer time, and may say anywhere that they have none.
func (g *guesser) checkSummerTime(below string) error {
	zone, remark := g.times.Zone.Location, below
	for _, r := range g.above {
		remark = cmp.Or(remark, doubtOfSummerTime(&r, g.isCaption(&r)))
	}
	if g.Zone != nil || zone == nil || remark == "" || offsetAt(winter, zone) == offsetAt(summer, zone) {
		return nil
	}
	return fmt.Errorf("the file states the zone %s, which has summer time, and also %.80q: %s", zone, remark, mapping.ZoneAdvice)
}

// overrule lets --timezone stand for what the file says, unless its parts are in zones that no one clock keeps.
func (g *guesser) overrule(stated []zoneStatement) error {
	if len(stated) == 0 {
		return nil
	}
	known := slices.DeleteFunc(slices.Clone(stated), func(s zoneStatement) bool { return s.zone == nil })
	for _, s := range known {
		if first := known[0]; s.below && !sameZone(s.zone, first.zone) && (!keeps(g.Zone, s.zone) || !keeps(g.Zone, first.zone)) {
			return twoParts(first, s)
		}
	}
	g.note("times are read in %s, as --timezone says; the file says %.80q", g.Zone, stated[0].text)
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
