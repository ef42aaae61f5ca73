package guess

import (
	"regexp"
	"slices"
	"strings"
)

// This file has the words for times in many languages. A time's own heading must consist of known words, so a word that is missing
// here costs a question. A title may be anything, so there only a known word can make import ask.

const (
	// clockWords mean a time or a clock, in the forms that a remark on a zone has. They add to aboutTimes.
	clockWords = `hor[aá]rios?|horaires?|ora|orario?|orele|uur|tiden|tider|tiderna|tidene|klokken|klockan|tími|aika|aikaa|ajat|ajassa|kellonaika|kellonajat|` +
		`aeg|kellaaeg|laiks|laikas|laiku|czas|czasu|czasie|godzina|godziny|čas|času|čase|časy|idő|időben|vrijeme|vreme|vremenu|saat|saati|saatler|saatiyle|` +
		`zaman|zamanı|waktu|oras|giờ|ώρα|ώρες|времени|час|часом|време`
	// clockSigns are such words in scripts that have no spaces, or that join other words on.
	clockSigns = `시간|시각|표준시|標準時|标准时|เวลา|समय|توقيت|وقت|ساعت|שעון|זמן`

	// localWords say that a clock is the place's own.
	localWords = `lo[ck]al(e|es|er|t|a|ă|ny|nego|nym|no|ni)?|lokáln[íy]|plaatselijke?|paikallinen|paikallista|yerel|místní|miestny|helyi|kohalik|vietinis|vietos|` +
		`vietējais|setempat|tempatan|τοπική|местное|местному|местно|місцевий`
	// localClocks name a local, a summer or a winter time in one word.
	localClocks = `(lo[ck]al|orts|landes|somm[ae]r|zomer|[vw]inter|norma+l|standa+r[dt]|paikallis|kesä|talvi|normaali|suve|talve|staðar)` +
		`(date)?(time|zeit|tijd|tid|aika|aeg|tími)|(date|time|stamp)lo[ck]al`
	// zonePhrases mean a time zone, or a local time with no word for a time.
	zonePhrases = `saat dilimi|časov[éá] (pásmo|zóna)|időzóna|fus orar|ajavöönd|laika josla|laiko juosta|vremenska zona|zona waktu|zon waktu|múi giờ|tímabelti|` +
		`часовий пояс|часова зона|ζώνη ώρας|시간대|เขตเวลา|temps (local|universel|légal)|tiempo (local|universal)|tempo (locale?|universale?)|現地|현지|ท้องถิ่น`

	// nameWords may make up the name of a time, also with nothing between them. None says which clock it is on.
	nameWords = `date|time|stamp|stamps|day|hour|year|month|clock|moment|instant|when|dated|dates|record|recorded|recording|log|logged|logging|logger|` +
		`measure|measured|measurement|observation|observed|obs|read|reading|sample|sampled|sampling|event|created?|creation|updated?|modified|received|` +
		`collected|collection|captured?|acquired|acquisition|inserted|saved|sent|report|reported|reporting|valid|scan|start|started|stop|end|ended|finish|` +
		`first|last|occurred|data|value|sensor|meter|device|source|server|system|row|entry|point|slot|bucket|window|interval|period|settlement|delivery|` +
		`trade|forecast|iso|unix|epoch|str|key|col|column|field|unnamed|level|index|full|frac|fraction|part|half|meridiem|week|quarter|julian|decimal|` +
		`datum|zeit|uhr|stempel|punkt|raum|mess|messung|erfassungs?|ablese|aufnahme|anfangs?|ende|beginn|intervall|stunde|sekunde|monat|jahr|tages|` +
		`tijd|stip|meet|tid|tids|stämpel|dato|klokke|klocka|klokken|klockan|slett|slag|aika|leima|päivä|määrä|kello|kellon`
	// otherNameWords stand only by themselves.
	otherNameWords = `ts|tstamp|tmstamp|dt|dttm|dtm|dtg|tm|ds|pc|pctime(stamp)?|doy|jday|yr|mo|dy|da|mn|hrmn|he|tod|on|x|y|e|a|de|del|la|du|et|en|och|og|ja|i|und|der|ve|és|и|` +
		`tag|année|annee|mois|jour|horodatage|horodate|temps|début|debut|fin|mesure|relevé|seconde|año|ano|anno|mes|mês|mese|día|dia|giorno|tiempo|tempo|marca|` +
		`inicio|início|inizio|fim|fine|fechahora|datahora|dataora|registro|lectura|medición|minuto|segundo|jaar|maand|dag|minuut|år|pvm|klo|kuupäev|dátum|időpont|` +
		`időbélyeg|pomiaru|tarih|tarihi|damgası|tanggal|ngày|thời|gian|timp|ημερομηνία|χρόνος|дата|время|метка|` +
		`(日期|时间|時間|時刻|时刻|日時|日付|年|月|日|戳|采集|记录|数据|测量|測定|計測|观测|観測|统计|开始|结束)+|タイムスタンプ|날짜|일시|일자|시간|시각|التاريخ|الوقت|תאריך|שעה|זמן|เวลา`
)

var (
	clockWord = regexp.MustCompile(`^(` + clockWords + `)$`)
	clockSign = regexp.MustCompile(clockSigns)
	localWord = regexp.MustCompile(`^(` + localWords + `|lt|ortszeit|lokalzeit|localtime)$`)
	nameWord  = regexp.MustCompile(`^((` + nameWords + `)+|` + otherNameWords + `|` + clockWords + `)$`)
	// countedSetting matches one whose value is a number with no sign, or was a date that has been taken out.
	countedSetting = regexp.MustCompile(`[:=,][\s,-]*$|[:=,]\s*\d`)
)

// namesSomeClock reports whether a remark has a word for a time in another language, and also words that may say which clock that is.
func namesSomeClock(text string) bool {
	words := wordsOf(withoutHourly(text))
	return (slices.ContainsFunc(words, clockWord.MatchString) || clockSign.MatchString(text)) &&
		(slices.ContainsFunc(words, localWord.MatchString) || !countedSetting.MatchString(text) && slices.ContainsFunc(words, isStrange))
}

func isStrange(word string) bool { return !timeWord.MatchString(word) && !nameWord.MatchString(word) }

// isAccountedFor reports whether each word of a time's heading names a time, what it is of, its format, or a zone in the way that a file
// can state one. A heading of one letter says nothing.
func isAccountedFor(heading string) bool {
	tokens, _ := tokenize(heading)
	return len(heading) == 1 || !slices.ContainsFunc(wordsOf(strings.ReplaceAll(fixedClock.ReplaceAllString(tokens, ""), "utcoffset", "")), func(word string) bool {
		return isStrange(word) && !subjectWord.MatchString(word) && !zoneLabel.MatchString(word) && !localWord.MatchString(word)
	})
}
