package guess

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/tools/importer/ask"
	"github.com/shardline/shardline/internal/tools/importer/mapping"
	"github.com/shardline/shardline/internal/tools/importer/parse"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

var (
	// nextSetting matches the end of one remark of a line, where another that has a name and a value begins.
	nextSetting = regexp.MustCompile(`[,;|]\s*\pL[\pL _]{0,30}[:=]`)
	// zonedTime matches a time of day with its zone.
	zonedTime = regexp.MustCompile(`(?:T\d\d:\d\d|\d:\d\d:\d\d)(?:\.\d+)? ?([+-]\d\d:?\d\d)(?:$|[^:\d])|` +
		`\d:\d\d(?:\.\d+)? ?(?:(Z|\+\d\d:?\d\d)\b|\(?((?:UTC|GMT)(?:[+-]\d\d?(?::?\d\d)?)?)\)?(?:$| to | - ))`)
	// stationName matches the whole of a setting that gives a name, even one such as WET.
	stationName = regexp.MustCompile(`^\W*(?i:(station|site|sensor|well|mast)([ _]?(name|id))?)[:=, ]+[A-Z]{3,4}$`)
	zoneKey     = regexp.MustCompile(`(?i)^(time[ _]?zone|tz|zeitzone)$`)
	// nameAndUTC matches a heading such as created_utc, once its words are apart.
	nameAndUTC = regexp.MustCompile(`^(?i:utc|gmt) ([\pL ]+)$|^([\pL ]+) (?i:utc|gmt)$`)
)

// isCaption reports whether a row above the data is about the whole table, and not about each column.
func (g *guesser) isCaption(r *reader.Row) bool {
	return r.Line < g.headingLine || r.Line > g.headingLine && (len(r.Filled()) < 2 || isSetting(r) || r.IsComment())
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
		if s, says := readHeading(cell); says {
			all = append(all, s)
		}
	}
	return all
}

// headedZone returns the zone that the headings of some columns give clearly, or nil.
func (g *guesser) headedZone(columns ...int) *time.Location {
	for _, s := range g.headingZones(columns...) {
		if s.kind != ofClock {
			return s.zone
		}
	}
	return nil
}

// readHeading returns what a time's heading says of a zone, if anything. What stands before its brackets may be any plain name.
func readHeading(text string) (s zoneStatement, says bool) {
	remarks := text
	if at := strings.IndexAny(text, "(["); at > 0 && !headingMaySpeakOfZone(text[:at]) {
		remarks = text[at:]
	} else if match := nameAndUTC.FindStringSubmatch(spaced(text)); match != nil && !headingMaySpeakOfZone(match[1]+match[2]) {
		remarks = "UTC"
	}
	if s, ok := parseHeading(remarks); ok {
		s.text = text
		return s, true
	}
	words := wordsOf(text)
	if others := slices.DeleteFunc(slices.Clone(words), localWord.MatchString); len(others) < len(words) {
		if !headingMaySpeakOfZone(strings.Join(others, " ")) && !parse.HasDigit(text) && !hasUnknownWord(strings.Join(others, " ")) {
			return zoneStatement{text: text, kind: ofClock}, true
		}
		return zoneStatement{text: text}, true
	}
	return zoneStatement{text: text}, headingMaySpeakOfZone(text)
}

// remarksOf returns the line of a title or a footer, cut into its settings if it has several.
func remarksOf(r *reader.Row) (remarks []string) {
	if r.Cell(0) == "TOA5" || r.IsAnnotation() { // those formats give each cell another meaning
		return nil
	}
	line, from := strings.Join(r.Filled(), ","), 0
	for _, at := range nextSetting.FindAllStringIndex(line, -1) {
		remarks, from = append(remarks, line[from:at[0]]), at[0]+1
	}
	return append(remarks, line[from:])
}

// settingsOver returns the settings of two rows, if the upper has their names, a zone's among them, and the lower their values.
func settingsOver(names, values *reader.Row) (remarks []string) {
	isZoneKey := func(cell string) bool { return zoneKey.MatchString(cell) }
	if len(names.Filled()) < 3 || reach(names) != reach(values) || !slices.ContainsFunc(names.Cells, isZoneKey) ||
		slices.ContainsFunc(names.Cells, func(cell string) bool { return parse.HasDigit(cell) || isZoneCell(cell) }) {
		return nil
	}
	for c := range reach(names) {
		remarks = append(remarks, names.Cell(c)+": "+values.Cell(c))
	}
	return remarks
}

// readRemarks returns what those of a title or a footer say of a zone.
func readRemarks(remarks []string) (all []zoneStatement) {
	for _, text := range remarks {
		if s, ok := parseTitle(text); ok {
			all = append(all, s)
			continue
		}
		for _, match := range zonedTime.FindAllStringSubmatch(text, -1) {
			s := zoneStatement{text: text}
			if zone, err := parse.Zone(strings.Join(match[1:], "")); err == nil {
				s.kind, s.zone = ofOtherTime, zone
			}
			all = append(all, s)
		}
		switch rest := parse.DateOrClock.ReplaceAllString(zonedTime.ReplaceAllString(text, " "), " "); {
		case stationName.MatchString(text) && !utcText.MatchString(text):
		case titleMaySpeakOfZone(rest):
			all = append(all, zoneStatement{text: text})
		case seasonText.MatchString(text):
			all = append(all, zoneStatement{text: text, kind: ofSeason})
		case switchText.MatchString(text):
			all = append(all, zoneStatement{text: text, kind: mayQualify})
		}
	}
	return all
}

// statedZones returns all that the time's headings, the titles and --time-format say about a zone.
func (g *guesser) statedZones() []zoneStatement {
	all := g.headingZones(g.time.Columns()...)
	for _, part := range g.time {
		if own := g.columns[part.Column-1].Heading; part.As.Subsecond() == 0 && !isAccountedFor(own) {
			all = append(keep(all, func(s zoneStatement) bool { return s.text != own }), zoneStatement{text: own})
		}
	}
	titles := keep(g.above, func(r reader.Row) bool { return g.isCaption(&r) && r.Line < g.Mapping.DataLine })
	for i := 0; i < len(titles); i++ {
		remarks := remarksOf(&titles[i])
		if i+1 < len(titles) {
			if settings := settingsOver(&titles[i], &titles[i+1]); settings != nil {
				remarks, i = settings, i+1
			}
		}
		all = append(all, readRemarks(remarks)...)
	}
	// A note may stand beside the headings, over no data.
	for _, cell := range g.headingsOver(g.where(func(c int) bool { return g.sample.count(c, isFilled) == 0 })...) {
		if hasZoneSign(cell) && strings.Contains(cell, " ") {
			all = append(all, zoneStatement{text: cell})
		}
	}
	if words := strings.ReplaceAll(g.TimeLayout, "MST", ""); hasZoneSign(words) {
		s, ok := parseTitle(strings.TrimLeft(words, "0123456789-/.:_ T"))
		if !ok {
			s = zoneStatement{text: g.TimeLayout}
		}
		all = append(all, s)
	}
	return all
}

// settleZone gives times that name no zone the one that the user or the file states.
func (g *guesser) settleZone(stated []zoneStatement) error {
	if g.Zone != nil {
		return g.overrule(keep(stated, func(s zoneStatement) bool { return s.kind != mayQualify && s.kind != ofSeason }))
	} else if strings.Contains(g.TimeLayout, "MST") {
		return nil // only --timezone can stand for the names in the times
	}
	given, err := agreedZone(stated)
	switch {
	case err != nil:
		return err
	case given.zone == nil:
		g.note("times name no zone, and are read as UTC (see --timezone)")
	default:
		g.times.Zone.Location = given.zone
		g.note("times are read in %s, as the file says (%.80q)", given.zone, given.text)
	}
	return nil
}

// agreedZone returns the statement that gives the zone, if any. It fails unless all the others are understood, and agree.
func agreedZone(stated []zoneStatement) (given zoneStatement, err error) {
	if at := slices.IndexFunc(stated, func(s zoneStatement) bool { return s.kind == givesZone && !s.below }); at >= 0 {
		given = stated[at]
	}
	zone := cmp.Or(given.zone, time.UTC)
	changes := offsetAt(winter, zone) != offsetAt(summer, zone)
	for _, s := range stated {
		agrees := changes && !s.fixed || !changes && !s.summer
		switch s.kind {
		case unclear:
			agrees = false
		case givesZone:
			agrees = agrees && sameZone(s.zone, zone)
		case ofOtherTime:
			agrees = keeps(zone, s.zone)
		case ofClock:
			agrees = agrees && given.zone != nil
		case ofSeason:
			agrees = sameZone(zone, time.UTC)
		case mayQualify:
			agrees = !changes
		}
		switch {
		case agrees:
		case given.zone == nil || s == given:
			return given, askForZone(fmt.Sprintf("%.80q may state a zone, but not one that import can be sure of", s.text), s)
		case s.kind != givesZone:
			return given, askForZone(fmt.Sprintf("the file states the zone %s, and also %.80q, which may change that", zone, s.text), given, s)
		case s.below:
			return given, twoParts(given, s)
		default:
			return given, askForZone(fmt.Sprintf("the file states two zones, %.80q and %.80q", given.text, s.text), given)
		}
	}
	return given, nil
}

func askForZone(doubt string, stated ...zoneStatement) error {
	draft, suggested := draftZone(stated)
	if !suggested {
		return ask.For("--timezone", draft, fmt.Errorf("%s: %s (UTC is only a stand-in)", doubt, mapping.ZoneAdvice))
	}
	return ask.For("--timezone", draft, fmt.Errorf("%s: %s", doubt, mapping.ZoneAdvice))
}

// overrule lets --timezone stand for what the file says, unless its parts are in zones that no one clock keeps.
func (g *guesser) overrule(stated []zoneStatement) error {
	if len(stated) == 0 {
		return nil
	}
	known := slices.DeleteFunc(slices.Clone(stated), func(s zoneStatement) bool { return s.kind != givesZone })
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
