package guess

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/shardline/shardline/internal/tools/importer/parse"
)

// This file is the closed grammar in which a file can state its zone. A remark that has anything more states none.

const (
	zoneNameText = `(?:Africa|America|Antarctica|Arctic|Asia|Atlantic|Australia|Brazil|Canada|Chile|Europe|Indian|Mexico|Pacific|US|Etc)/[\w/+-]+`
	summerText   = `(dst|daylight savings?( time)?|summer ?time|sommerzeit)`
	// After tokenize, @ is a zone's name or UTC with any offset, ~ an offset alone, and % a date.
	leadText = `((logger|station|data) )?(time ?zone|tz|zeitzone|tijdzone|fuseau horaire|zona horaria)( iana| abbreviation)?|logger zone|clock|utcoffset|` +
		`(all )?(local )?(dates and )?(time|times|time ?stamps?)( are| is)?( given| recorded)?( in)?|(alle )?(zeiten|zeitangaben)( sind)?( in)?|` +
		`(period |from )?% (to |- )?%`
	besideText = `local time|ortszeit|time ?zone|time|fixed`
)

var (
	zoneName = regexp.MustCompile(`(?:^|[^A-Za-z])(` + zoneNameText + `)`)
	// utcText matches UTC with any offset, and bareOffset an offset alone.
	utcText    = regexp.MustCompile(`(?i)(?:^|[^a-z])((?:UTC|GMT)(?: ?[+-] ?\d\d?(?:[.,][05] ?(?:h|hrs?|hours?)|(?::?\d\d)?(?: ?(?:h|hrs?|hours?))?))?)\b`)
	bareOffset = regexp.MustCompile(`(?:^|[ (\[=:,])([+-]\d\d?:\d\d|[+-]\d{4})\b`)
	loneSign   = regexp.MustCompile(`(?i)(utc|gmt) ?- *([)\]]|$)`) // of an offset that has lost its number
	utcOffset  = regexp.MustCompile(`(?i)\b(utc|gmt) ?offset\b`)

	// titleGrammar is the whole of a title that states a zone, and summerGrammar of one that says whether the clock changes.
	titleGrammar  = regexp.MustCompile(`^((` + leadText + `) [@~]|@)( ([@~]|` + besideText + `))*( (no|without|ohne|keine) ` + summerText + `)?$`)
	summerGrammar = regexp.MustCompile(`^((use|apply|observe|auto) )?` + summerText +
		` ((?P<on>on|yes|true|1|enabled|observed|auto(matic)?|ja|ein)|off|no|false|0|disabled|nein|aus)$|^no ` + summerText + `$`)
	noOffset   = regexp.MustCompile(`^utcoffset( seconds| minutes| min| hours)? \+?0+( 0+)?$`)
	fixedClock = regexp.MustCompile(`\b(no|without|ohne|keine) ` + summerText + `$`)

	// timeWord matches the words of a time's heading that leave its zone as it is.
	timeWord = regexp.MustCompile(`^((yy|mm?|dd?|hh?|ss?|f|jj|tt|aa|t|z|nn|mi|mon)+|(milli|micro|nano)?sec(ond)?s?|[mµun]s|min(ute)?s?|hours?|hrs?|days?|` +
		`months?|years?|[ap]m|date|time|times|stamp|timestamps?|datetime|datum|zeit|uhrzeit|heure|hora|fecha|iso|rfc|format|unix|epoch|posix|excel|serial|` +
		`number|text|string|utc|gmt|coordinated|universal|greenwich|mean|zulu|in|of|the|at|and|as|since|start|starting|` +
		`begin|beginning|beginn|end|ending|ende|from|to|von|bis|mid|middle|centre|center|interval|period|sample|index|name|unit|units)$`)
	// zoneLabel matches those that may stand beside the zone itself.
	zoneLabel = regexp.MustCompile(`^(local|ortszeit|lokalzeit|timezone|zone|tz|fixed|iso8601|8601|rfc3339)$`)

	bracketed = regexp.MustCompile(`[(\[][^)\]]*`)
	wordGap   = regexp.MustCompile(`(\p{Ll})(\p{Lu})|(UTC|GMT)(\p{Lu}\p{Ll})|([Tt]ime|TIME)(utc|gmt|UTC|GMT)|_`)
	dashes    = strings.NewReplacer("−", "-", "–", "-")
)

// zoneStatement is something that a file says of its zone.
type zoneStatement struct {
	text   string
	kind   statementKind
	zone   *time.Location
	fixed  bool // it says that the clock has no summer time
	summer bool // it says that the clock has
	below  bool // it stands below the first data
}

type statementKind int

const (
	unclear     statementKind = iota // it may speak of the zone, in words that the grammar lacks
	givesZone                        // of the data
	ofOtherTime                      // it has the zone of some other time, which must agree
	ofClock                          // it says that the clock is local, or whether it changes, and so needs a zone beside it
	ofSeason                         // it may limit a stated zone to a part of the year
	mayQualify                       // it is a switch, and matters only beside a zone with summer time
)

func spaced(text string) string { return wordGap.ReplaceAllString(text, "$1$3$5 $2$4$6") }

// wordsOf returns the words of a text in lower case, also where only capitals part them.
func wordsOf(text string) []string {
	return strings.FieldsFunc(strings.ToLower(spaced(text)), func(c rune) bool { return !unicode.IsLetter(c) })
}

func hasUnknownWord(text string) bool {
	return slices.ContainsFunc(wordsOf(text), func(word string) bool { return !timeWord.MatchString(word) })
}

// tokenize returns a remark in lower case, without the punctuation that means nothing, and with a mark for each zone and date.
// zone is the one that all its zones give, or nil.
func tokenize(text string) (tokens string, zone *time.Location) {
	named, text, ok := cutZoneName(dashes.Replace(strings.NewReplacer("@", "?", "~", "?", "%", "?").Replace(text)))
	text = utcOffset.ReplaceAllString(spaced(text), "utcoffset")
	var offsets []string
	for _, form := range []struct {
		pattern *regexp.Regexp
		mark    string
	}{{utcText, " @ "}, {bareOffset, " ~ "}} {
		for at := form.pattern.FindStringSubmatchIndex(text); at != nil && len(offsets) < 8; at = form.pattern.FindStringSubmatchIndex(text) {
			offsets, text = append(offsets, text[at[2]:at[3]]), text[:at[2]]+form.mark+text[at[3]:]
		}
	}
	if ok {
		zone = commonZone(named, offsets)
	}
	isGap := func(c rune) bool { return unicode.IsSpace(c) || strings.ContainsRune(`#:=,;.()[]/"'|`, c) }
	return strings.Join(strings.FieldsFunc(strings.ToLower(anyDate.ReplaceAllString(text, " % ")), isGap), " "), zone
}

var anyDate = regexp.MustCompile(`\d{4}[-/.]\d\d?[-/.]\d\d?|\d\d?[-/.]\d\d?[-/.]\d{4}`)

// parseTitle reads a whole remark of a title or a footer.
func parseTitle(text string) (zoneStatement, bool) {
	tokens, zone := tokenize(text)
	if match := summerGrammar.FindStringSubmatch(tokens); match != nil {
		on := match[summerGrammar.SubexpIndex("on")] != ""
		return zoneStatement{text: text, kind: ofClock, summer: on, fixed: !on}, true
	}
	if noOffset.MatchString(tokens) {
		return givenZone(text, tokens, time.UTC), true
	}
	return givenZone(text, tokens, zone), zone != nil && titleGrammar.MatchString(tokens)
}

func givenZone(text, tokens string, zone *time.Location) zoneStatement {
	return zoneStatement{text: text, kind: givesZone, zone: zone, fixed: fixedClock.MatchString(tokens) || strings.Contains(tokens, "fixed")}
}

// parseHeading reads the whole of a time's heading, or of the remarks in its brackets: a zone among words for times and their formats.
func parseHeading(text string) (zoneStatement, bool) {
	tokens, zone := tokenize(text)
	isKnown := func(word string) bool {
		return word == "@" || word == "~" || timeWord.MatchString(word) || zoneLabel.MatchString(word)
	}
	words := strings.FieldsFunc(fixedClock.ReplaceAllString(tokens, ""), func(c rune) bool { return c == ' ' || c == '-' })
	return givenZone(text, tokens, zone), zone != nil && len(keep(words, isKnown)) == len(words) && !loneSign.MatchString(dashes.Replace(text))
}

// cutZoneName returns the zone that a text names as Europe/Berlin does, if any, and the text with a mark in its place. That lacks
// the zone's abbreviations if it had those of both seasons, since one alone may hold all year. ok is false if a name is unknown, or two differ.
func cutZoneName(text string) (named *time.Location, rest string, ok bool) {
	match := zoneName.FindStringSubmatch(text)
	if match == nil {
		return nil, text, true
	}
	named, err := parse.Zone(match[1])
	rest = strings.ReplaceAll(text, match[1], " @ ")
	if err != nil || zoneName.MatchString(rest) {
		return nil, text, false
	}
	seasons := []string{winter.In(named).Format("MST"), summer.In(named).Format("MST")}
	for _, names := range [][]string{seasons, otherNames[strings.Join(seasons, "/")]} {
		if zoneWord.MatchString(seasons[1]) && !slices.ContainsFunc(names, func(name string) bool { return !strings.Contains(rest, name) }) {
			for _, name := range names {
				rest = strings.ReplaceAll(rest, name, " ")
			}
		}
	}
	return named, rest, true
}

// otherNames together mean the same as the abbreviations of a zone's two seasons.
var otherNames = map[string][]string{
	"CET/CEST": {"MEZ", "MESZ"}, "EET/EEST": {"OEZ", "OESZ"},
	"EST/EDT": {"Eastern Time"}, "CST/CDT": {"Central Time"}, "MST/MDT": {"Mountain Time"}, "PST/PDT": {"Pacific Time"},
}

// commonZone returns the zone that some offsets and any name all give, or nil. Beside a name they must be those of both its seasons.
func commonZone(named *time.Location, offsets []string) *time.Location {
	common, cold, warm := named, offsets == nil, offsets == nil
	for _, offset := range offsets {
		zone, err := offsetZone(offset)
		if common = cmp.Or(common, zone); err != nil || !keeps(common, zone) {
			return nil
		}
		cold, warm = cold || offsetAt(winter, common) == offsetAt(winter, zone), warm || offsetAt(summer, common) == offsetAt(summer, zone)
	}
	if !cold || !warm {
		return nil
	}
	return common
}

var halfHours = strings.NewReplacer(" ", "", ".0", "", ",0", "", ".5", ":30", ",5", ":30")

// offsetZone reads what utcText or bareOffset has matched.
func offsetZone(offset string) (*time.Location, error) {
	return parse.Zone(strings.TrimRight(halfHours.Replace(strings.ToUpper(offset)), "HOURS"))
}

var zoneCell = regexp.MustCompile(`^((?i:UTC|GMT) ?([+-] ?\d[\d:.]*)?|[+-][01]?\d:[034][05]|[+-][01]\d[03]0|` + zoneWords + `)$`)

// isZoneCell reports whether a cell is a zone and nothing else.
func isZoneCell(cell string) bool {
	return zoneCell.MatchString(dashes.Replace(cell)) && (!parse.IsPlain(cell) || cell[1] == '0') || cell != "" && zoneName.FindString(cell) == cell
}
