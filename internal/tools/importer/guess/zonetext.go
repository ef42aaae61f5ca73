package guess

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/shardline/shardline/internal/model/zones"
	"github.com/shardline/shardline/internal/tools/importer/parse"
)

// zoneWords are the abbreviations of zones. None settles one: CST is three zones, and CET is often written all summer.
const zoneWords = `[ACEMPN][SD]T|[CEWM]ES?T|MES?Z|OES?Z|[BIJKHLGS]ST|HDT|IDT|A[CEWK][SD]?T|NZ[SD]?T|MS[KD]|SAST|WIB|WITA|HKT|SGT|PKT|PHT|ICT|MYT|NPT|TRT|` +
	`BRS?T|CLS?T|IR[SD]T|WAT`

// placeWords are the places that lend a zone their name, besides the cities of the zone database.
const placeWords = `eastern|central|mountain|pacific|atlantic|western|alaska|hawaii|european|europe|british|uk|irish|german|germany|french|france|` +
	`india|indian|china|beijing|japan|korea|australian|brasilia|delhi|brazil|brasil|chile|mexico|canada|spain|españa|italy|netherlands|sweden|` +
	`norway|denmark|finland|poland|deutschland|deutsche|austria|swiss|turkey|russia|argentina|australia|zealand|africa`

var (
	zoneName = regexp.MustCompile(`(?:^|[^A-Za-z])((?:Africa|America|Antarctica|Arctic|Asia|Atlantic|Australia|Brazil|Canada|Chile|Europe|Indian|Mexico|` +
		`Pacific|US|Etc)/[\w/+-]+)`)
	// utcText matches UTC with any offset, and bareOffset an offset alone.
	utcText    = regexp.MustCompile(`(?:^|[^A-Za-z])((?i:UTC|GMT)(?: ?[+-] ?\d[\d:.]*|\b))`)
	bareOffset = regexp.MustCompile(`(?:^|[ (\[])([+-]\d\d?:\d\d|[+-]\d{4})\b`)
	// timeWithOffset matches the offset that ends a time of day.
	timeWithOffset = regexp.MustCompile(`(?:T\d\d:\d\d|\d:\d\d:\d\d)(?:\.\d+)? ?([+-]\d\d:?\d\d)(?:$|[^:\d])|\d:\d\d ?(\+\d\d:?\d\d)|` +
		`(?:\(|(?i:offset)\W*?)([+-]\d\d:\d\d)(?:\)|$)`)

	// zoneSetting matches the name of a setting for the zone, and zoneDistance one whose sign may point either way.
	zoneSetting  = regexp.MustCompile(zoneHeading.String() + `|fuseau|zona horaria|tijdzone|fuso|^\W*zone\W*$|` + zoneDistance.String())
	zoneDistance = regexp.MustCompile(`(?i)(offset|hours|difference|ahead|behind|abweichung|versatz).{0,12}(utc|gmt)\b|(utc|gmt)\W{0,3}(diff|bias|shift)\w*|` +
		`(time|clock)[ _]?offset`)
	aboutTimes = regexp.MustCompile(`(?i)\b(all times|times are|times in|timestamps are|timestamps in|alle zeiten|zeiten in|zeitangaben)\b`)

	// vagueZone matches what names a zone without settling it, or says that an offset holds for only a part of the year.
	vagueZone = regexp.MustCompile(`(?:^|[^A-Za-z])(` + zoneWords + `|DST)(?:[^A-Za-z]|$)|^\((UTC|GMT)[+-][\d:]+\) \pL|` +
		`(?i:(standard|daylight|summer|winter|` + placeWords + `) ?time|daylight.sav|(sommer|winter|normal)zeit|heure d.(été|hiver)|horario de verano|` +
		`(utc|gmt)\W*(plus|minus)|\btime ?[+-] ?\d\d?\b)`)
	// someTime matches the words before "time", which may name a place.
	someTime      = regexp.MustCompile(`(?i)\b(\pL+ )?\pL+ time\b`)
	zoneInHeading = regexp.MustCompile(`^(?i:` + zoneWords + `|` + placeWords + `|dst|cat|eat|art)$`)
	capitalZone   = regexp.MustCompile(`\p{Ll}.*[ (\[]([A-Z]{1,4}T)\b|\p{Lu} ([ECMP]T)$`)
	noSummerTime  = regexp.MustCompile(`(?i)(no|not|without|ohne|keine) (dst|daylight.savings?( time)?|summer time|sommerzeit)|dst\W+(off|no|false|0)\b`)
	localTime     = regexp.MustCompile(`(?i)local[ _]?(time|date)|(ortszeit|lokalzeit|lokale zeit|heure locale|hora local)`)
	localWord     = regexp.MustCompile(`^(local|locale|lokal|lt|ortszeit|lokalzeit|localtime)$`)

	// harmlessWord matches the words that may stand beside a time or a zone and leave it as it is.
	harmlessWord = regexp.MustCompile(`^((yy|mm?|dd?|hh?|ss?|f|jj|tt|aa|t|z|nn|mi|mon)+|(milli|micro|nano)?sec(ond)?s?|[mµun]s|min(ute)?s?|hours?|hrs?|days?|` +
		`months?|years?|[ap]m|date|time|times|stamp|timestamps?|datetime|datum|zeit|uhrzeit|heure|hora|fecha|iso|rfc|format|unix|epoch|posix|excel|serial|` +
		`number|text|string|utc|gmt|coordinated|universal|greenwich|mean|zulu|zone|offset|fixed|all|are|is|in|of|the|at|to|and|as|since|start|starting|` +
		`begin|beginning|beginn|end|ending|ende|from|von|bis|mid|middle|centre|center|interval|period|sample|local|index|name|unit|units)$`)
	remark   = regexp.MustCompile(`[(\[][^)\]]*`)
	wordGap  = regexp.MustCompile(`(\p{Ll})(\p{Lu})|(UTC|GMT)(\p{Lu}\p{Ll})|([Tt]ime|TIME)(utc|gmt|UTC|GMT)|_`)
	anyShift = regexp.MustCompile(`(^|[^\pL\d])[+-] ?\d`)
	dashes   = strings.NewReplacer("−", "-", "–", "-")
)

// zoneStatement is something that a file says of its zone. Its zone is nil if that is not clear.
type zoneStatement struct {
	text  string
	zone  *time.Location
	weak  bool // it may be about another time, so it must agree with the zone but cannot give it
	local bool // it says only that the times are on a local clock
	below bool // it stands below the first data
}

// wording is where a text stands, which decides how much of it must be understood.
type wording int

const (
	inTitle   wording = iota // it may be about anything
	inHeading                // of the time: its remarks in brackets are about the time
	inSetting                // it is all about the zone
)

func spaced(text string) string { return wordGap.ReplaceAllString(text, "$1$3$5 $2$4$6") }

// wordsOf returns the words of a text in lower case, also where only capitals part them.
func wordsOf(text string) []string {
	return strings.FieldsFunc(strings.ToLower(spaced(text)), func(c rune) bool { return !unicode.IsLetter(c) })
}

func hasUnknownWord(text string) bool {
	return slices.ContainsFunc(wordsOf(text), func(word string) bool { return !harmlessWord.MatchString(word) })
}

// readZone returns what a text says of a zone, if anything. Words that it does not know leave the zone unclear.
func readZone(text string, where wording) (s zoneStatement, says bool) {
	s.text, text = text, noSummerTime.ReplaceAllString(dashes.Replace(text), "")
	named, text, ok := cutZoneName(text)
	if !ok {
		return s, true
	}
	if where == inHeading {
		text = spaced(text)
	}
	offsets, rest := cutOffsets(text, where)
	unclear := vagueZone.MatchString(text) || where != inTitle && anyShift.MatchString(rest)
	switch where {
	case inHeading:
		unclear = unclear || namesZone(rest) || hasUnknownWord(strings.Join(remark.FindAllString(rest, -1), " "))
		s.local = slices.ContainsFunc(wordsOf(rest), localWord.MatchString)
	case inSetting:
		s.local = slices.ContainsFunc(wordsOf(rest), localWord.MatchString)
		unclear = unclear || hasUnknownWord(rest) || offsets == nil && named == nil && !s.local || parse.HasDigit(rest)
	case inTitle:
		s.local = localTime.MatchString(rest)
		unclear = unclear || aboutTimes.MatchString(rest) && namesZone(rest) || isPlace(strings.Fields(strings.ToLower(someTime.FindString(rest))))
	}
	if unclear || offsets == nil && named == nil {
		s.local = s.local && !unclear
		return s, unclear || s.local
	}
	s.local, s.zone = false, commonZone(named, offsets)
	return s, true
}

// cutZoneName returns the zone that a text names as Europe/Berlin does, if any, and the rest. That lacks the zone's abbreviations
// if it had those of both seasons, since one alone may hold all year. ok is false if a name is unknown, or two differ.
func cutZoneName(text string) (named *time.Location, rest string, ok bool) {
	match := zoneName.FindStringSubmatch(text)
	if match == nil {
		return nil, text, true
	}
	named, err := parse.Zone(match[1])
	if rest = strings.ReplaceAll(text, match[1], " "); err != nil || zoneName.MatchString(rest) {
		return nil, "", false
	}
	seasons := []string{winter.In(named).Format("MST"), summer.In(named).Format("MST")}
	for _, names := range [][]string{seasons, otherNames[strings.Join(seasons, "/")]} {
		if zoneWord.MatchString(seasons[1]) && !slices.ContainsFunc(names, func(name string) bool { return !strings.Contains(rest, name) }) {
			for _, name := range names {
				rest = strings.ReplaceAll(rest, name, " ")
			}
		}
	}
	return named, besideName.ReplaceAllString(rest, " "), true
}

// otherNames together mean the same as the abbreviations of a zone's two seasons.
var otherNames = map[string][]string{
	"CET/CEST": {"MEZ", "MESZ"}, "EET/EEST": {"OEZ", "OESZ"},
	"EST/EDT": {"Eastern Time"}, "CST/CDT": {"Central Time"}, "MST/MDT": {"Mountain Time"}, "PST/PDT": {"Pacific Time"},
}

// besideName matches what leaves a named zone as it is, besides the harmless words.
var besideName = regexp.MustCompile(`(?i)\b(timezone|tz|iana|zeitzone|ortszeit|lokalzeit|(intervall?|period|resolution)[:= ]+\d+ ?(s|sec|min|minutes?|h|hours?))\b`)

// commonZone returns the zone that some offsets and any name all give, or nil. Beside a name they must be those of both its seasons.
func commonZone(named *time.Location, offsets []string) *time.Location {
	common, cold, warm := named, offsets == nil, offsets == nil
	for _, offset := range offsets {
		zone, err := parse.Zone(strings.TrimRight(strings.ReplaceAll(offset, " ", ""), ".:"))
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

// cutOffsets returns the offsets from UTC in a text, and the rest of it less its dates.
func cutOffsets(text string, where wording) (offsets []string, rest string) {
	if where == inSetting && strings.Trim(text, "+-0.:, ") == "" && parse.HasDigit(text) { // none, in any unit
		return []string{"UTC"}, ""
	}
	patterns := []*regexp.Regexp{utcText}
	if where != inTitle {
		patterns = append(patterns, bareOffset)
	}
	for _, pattern := range patterns {
		for match := pattern.FindStringSubmatchIndex(text); match != nil; match = pattern.FindStringSubmatchIndex(text) {
			offsets, text = append(offsets, text[match[2]:match[3]]), text[:match[2]]+" "+text[match[3]:]
			if len(offsets) > 8 {
				return []string{"too many"}, ""
			}
		}
	}
	return offsets, parse.DateOrClock.ReplaceAllString(text, " ")
}

// namesZone reports whether a text that is about times has the abbreviation of a zone, or the name of a place that has one.
func namesZone(text string) bool {
	if match := capitalZone.FindStringSubmatch(text); match != nil && hasUnknownWord(match[1]+match[2]) {
		return true
	}
	words := wordsOf(text)
	for i, word := range words[:min(len(words), 12)] {
		if zoneInHeading.MatchString(word) || !harmlessWord.MatchString(word) && (isCity(word) || i > 0 && isCity(words[i-1], word)) {
			return true
		}
	}
	return false
}

// isPlace reports whether the words before the last one end in a city that has a zone.
func isPlace(words []string) bool {
	return len(words) > 1 && (isCity(words[len(words)-2]) || isCity(words[:len(words)-1]...))
}

func isCity(words ...string) bool {
	name := make([]string, len(words))
	for i, word := range words {
		name[i] = strings.ToUpper(word[:1]) + word[1:]
	}
	return slices.ContainsFunc([]string{"Europe", "America", "Asia", "Africa", "Australia", "Pacific"}, func(region string) bool {
		if slices.Contains([]string{"North", "South", "Wake"}, name[0]) { // zones too, but not on a wind farm
			return false
		}
		_, err := zones.Parse(region + "/" + strings.Join(name, "_"))
		return err == nil
	})
}

var zoneCell = regexp.MustCompile(`^((?i:UTC|GMT) ?([+-] ?\d[\d:.]*)?|[+-][01]?\d:[034][05]|[+-][01]\d[03]0|` + zoneWords + `)$`)

// isZoneCell reports whether a cell is a zone and nothing else.
func isZoneCell(cell string) bool {
	return zoneCell.MatchString(dashes.Replace(cell)) && (!parse.IsPlain(cell) || cell[1] == '0') || cell != "" && zoneName.FindString(cell) == cell
}
