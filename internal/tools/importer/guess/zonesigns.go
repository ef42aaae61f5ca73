package guess

import (
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/model/zones"
)

// This file finds what may speak of a zone outside the grammar. It can only make import ask, and draft the answer.

// zoneWords are the abbreviations of zones. None settles one: CST is three zones, and CET is often written all summer.
const zoneWords = `[ACEMPN][SD]T|[CEWM]ES?T|MES?Z|OES?Z|[BIJKHLGS]ST|HDT|IDT|A[CEWK][SD]?T|NZ[SD]?T|MS[KD]|SAST|WIB|WITA|HKT|SGT|PKT|PHT|ICT|MYT|NPT|TRT|` +
	`BRS?T|CLS?T|IR[SD]T|WAT`

// placeWords are the places that lend a zone their name, besides the cities of the zone database.
const placeWords = `eastern|central|mountain|pacific|atlantic|western|alaska|hawaii|european|europe|british|uk|irish|german|germany|french|france|` +
	`india|indian|china|beijing|japan|korea|australian|brasilia|delhi|brazil|brasil|chile|mexico|canada|spain|españa|italy|netherlands|sweden|` +
	`norway|denmark|finland|poland|deutschland|deutsche|austria|swiss|turkey|russia|argentina|australia|zealand|africa`

var (
	zoneWord = regexp.MustCompile(`\b(` + zoneWords + `)\b`)
	// zoneSign matches what speaks of a zone or of summer time wherever it stands.
	zoneSign = regexp.MustCompile(zoneWord.String() + `|(?i:\b(ces?t|mes?z|ees?t|[ecmp]dt|[cp]st|tz|zulu)\b|(^|\PL)(utc|gmt|dst)|(utc|gmt|dst)(\PL|$)|` +
		`time.?zone|zeitzone|tijdzone|tids?zon|fuseau|\bfuso\b|\bhuso\b|zona horaria|\bzone\W*[:=,]|时区|時區|タイムゾーン|часовой пояс|мск|` +
		`daylight.?sav|(standard|daylight|summer|winter|local).?time|(sommer|winter|normal|orts|lokal)zeit|zeitumstell|(zomer|winter)tijd|` +
		`(somm[ae]r|vinter|normal)tid|heure d.(été|hiver)|hor[aá]rio de|ora (legale|solare)|(time|clock).?(offset|shift|bias)|` +
		`\bzona\W*[:=,]|aikavy|strefa|^\W*(offset|bias)\W*[1-9]\d{0,2}$|` +
		`(^|[^\pL\d])[+-] ?(\d\d?:\d\d\b|[01]\d[03]0\b|\d\d?([.,]\d+)? ?(h|hrs?|hours?|std)\b)|\btime ?[+-] ?\d|` +
		`\btz[a-z]|ora locale|czas lokaln|местное время|[当本]地时间|北京时间|` + localClocks + `|` + zonePhrases + `)`)
	// aboutTimes matches a title that speaks of times. It is plain only if plainWord knows all its words.
	aboutTimes = regexp.MustCompile(`(?i)\b(times?|timestamps?|dates|clocks?|zeit(en|angaben|stempel|basis)?|uhr(zeit)?|heures?|horas?|tijd(en)?|tid)\b|` +
		`时间|時間|時刻|время`)
	timeIdiom = regexp.MustCompile(`(?i)\btime[ -]?(series|step|lapse)|\b(real|run|down|up|over|cycle|lead|response|operating)[ -]times?\b|` +
		`zaman seri|(deret|runtun) waktu|时间序列|실시간`)
	plainWord = regexp.MustCompile(`^(first|last|stop|step|stamps|range|span|resolution|average|averaging|sampling|scan|logging|elapsed|total|field|column|` +
		`export|exported|report|created|creation|generated|saved|download|file|data|is|are|on|a|each|indicates?|marks?|refers?|dates|stand|uhr|der|erstellt|erstellung)$`)
	// switchText matches a setting that is on or off, and seasonText a remark that may limit another to a season.
	switchText = regexp.MustCompile(`(?i)[:=,]\s*(on|off|yes|no|true|false|0|1|(en|dis)abled|never|none|ja|nein|oui|non)\W*$`)
	seasonText = regexp.MustCompile(`(?i)\b(in|im|during|all) (the )?(summer|winter|sommer|year)\b|(summer|winter|sommer)\s*[:=,]|` +
		`\b(except|unless|but|außer|sauf)\b|[:=,]\s*[+-]\d\d?$`)
	// wordSetting matches a setting whose value is a word or two, and placeKey the name of one that says where the data is from.
	wordSetting = regexp.MustCompile(`^([^:=,]+)[:=,\s]*[:=,]\s*(\pL+(?: \pL+)?)$`)
	placeKey    = regexp.MustCompile(`(?i)site|station|location|city|town|place|plant|farm|project|name|source|region|country|author|user|ort$|stadt|ville|ciudad`)

	// hoursAhead matches a remark that ends in a signed number that could be an offset. Few other settings have a plus.
	hoursAhead = regexp.MustCompile(`[:=,\s]\+(0?\d|1[0-4])$`)

	placeWord   = regexp.MustCompile(`^(?i:` + zoneWords + `|` + placeWords + `|cat|eat|art|plus|minus|offset|zone)$`)
	capitalZone = regexp.MustCompile(`\p{Ll}.*[ (\[]([A-Z]{1,4}T)\b|\p{Lu} ([ECMP]T)$`)
	anyShift    = regexp.MustCompile(`(^|[^\pL\d])[+-] ?\d|\pL\+\d`)
)

func hasZoneSign(text string) bool {
	return zoneName.MatchString(text) || zoneSign.MatchString(spaced(dashes.Replace(text)))
}

// titleMaySpeakOfZone reports whether a remark is anything but plain.
func titleMaySpeakOfZone(text string) bool {
	if match := wordSetting.FindStringSubmatch(text); match != nil && !placeKey.MatchString(match[1]) && cityIn(match[2]) != "" {
		return true // the setting may be the zone, in any language
	}
	text = timeIdiom.ReplaceAllString(text, " ")
	isUnknown := func(word string) bool { return !timeWord.MatchString(word) && !plainWord.MatchString(word) }
	return hasZoneSign(text) || namesSomeClock(text) || hoursAhead.MatchString(text) || localWord.MatchString(strings.Join(wordsOf(text), " ")) ||
		aboutTimes.MatchString(spaced(text)) && (slices.ContainsFunc(wordsOf(text), isUnknown) || anyShift.MatchString(text))
}

// headingMaySpeakOfZone reports whether a time's heading is more than a name.
func headingMaySpeakOfZone(text string) bool {
	if hasZoneSign(text) || anyShift.MatchString(dashes.Replace(text)) || hasUnknownWord(strings.Join(bracketed.FindAllString(text, -1), " ")) {
		return true
	}
	if match := capitalZone.FindStringSubmatch(spaced(text)); match != nil && hasUnknownWord(match[1]+match[2]) {
		return true
	}
	return slices.ContainsFunc(wordsOf(text), placeWord.MatchString) || cityIn(text) != ""
}

// cityIn returns the zone of a city that a text names, or "".
func cityIn(text string) string {
	words := wordsOf(text)
	words = words[:min(len(words), 12)]
	for i, word := range words {
		if timeWord.MatchString(word) || slices.Contains([]string{"north", "south", "wake"}, word) { // zones too, but not on a wind farm
			continue
		}
		names := []string{capitalized(word)}
		if i > 0 {
			names = append(names, capitalized(words[i-1])+"_"+capitalized(word))
		}
		for _, region := range []string{"Europe/", "America/", "Asia/", "Africa/", "Australia/", "Pacific/"} {
			for _, name := range names {
				if _, err := zones.Parse(region + name); err == nil {
					return region + name
				}
			}
		}
	}
	return ""
}

func capitalized(word string) string { return strings.ToUpper(word[:1]) + word[1:] }

// likelyZones are those that an abbreviation or a word most often means.
var likelyZones = []struct {
	words *regexp.Regexp
	zone  string
}{
	{regexp.MustCompile(`\b(ces?t|mes?z|central european?)\b`), "Europe/Berlin"},
	{regexp.MustCompile(`\b(ees?t|oes?z|eastern european?)\b`), "Europe/Athens"},
	{regexp.MustCompile(`\b(bst|british|uk)\b`), "Europe/London"},
	{regexp.MustCompile(`\b(ae[sd]t|australian eastern)\b`), "Australia/Sydney"},
	{regexp.MustCompile(`\b(e[sdp]t|eastern)\b`), "America/New_York"},
	{regexp.MustCompile(`\b(c[sd]t|central)\b`), "America/Chicago"},
	{regexp.MustCompile(`\b(m[sd]t|mountain)\b`), "America/Denver"},
	{regexp.MustCompile(`\b(p[sd]t|pacific)\b`), "America/Los_Angeles"},
	{regexp.MustCompile(`\b(ist|india)\b`), "Asia/Kolkata"},
	{regexp.MustCompile(`\b(jst|japan)\b`), "Asia/Tokyo"},
	{regexp.MustCompile(`\b(china|beijing)\b`), "Asia/Shanghai"},
	{regexp.MustCompile(`\bmsk\b`), "Europe/Moscow"},
}

var (
	anyOffset  = regexp.MustCompile(`(?i)(?:utc|gmt|offset|zone)[^\d+-]{0,12}([+-] ?\d\d?(?::?\d\d|[.,][05]\b)?)|([+-]\d\d:\d\d)\b`)
	stopsClock = regexp.MustCompile(`(?i)standard|winter|normal|\b(no|not|off|false|never|nein|ohne|keine)\b|disable|ignore|remove`)
)

// draftZone returns a value for --timezone that some remarks may mean, and whether anything in them suggests it.
func draftZone(stated []zoneStatement) (name string, suggested bool) {
	var texts []string
	for _, s := range stated[:min(len(stated), 16)] {
		texts = append(texts, dashes.Replace(s.text))
	}
	all := strings.Join(texts, "\n")
	if match := zoneName.FindStringSubmatch(all); match != nil {
		name = match[1]
	} else if match := anyOffset.FindStringSubmatch(all); match != nil {
		if zone, err := offsetZone(match[1] + match[2]); err == nil {
			return winter.In(zone).Format("-07:00"), true
		}
	}
	for _, likely := range likelyZones {
		if name == "" && likely.words.MatchString(strings.Join(wordsOf(all), " ")) {
			name = likely.zone
		}
	}
	if name == "" {
		name = cityIn(all)
	}
	zone, err := zones.Parse(name)
	switch {
	case err != nil:
		return time.UTC.String(), false
	case stopsClock.MatchString(spaced(all)) && offsetAt(summer, zone) < offsetAt(winter, zone):
		return summer.In(zone).Format("-07:00"), true
	case stopsClock.MatchString(spaced(all)):
		return winter.In(zone).Format("-07:00"), true
	}
	return name, true
}
