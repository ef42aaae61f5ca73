package function

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

func (t table) addTimeFormats() {
	const text = value.Text
	for _, of := range []value.Type{value.Timestamp, value.Timestamptz} {
		t.add("to_char", text, nil, of, text).remembering(timeFormatter(of)).stable(true)
	}
	for _, of := range []value.Type{value.Interval, value.Int4, value.Int8, value.Numeric, value.Float4, value.Float8} {
		t.add("to_char", text, nil, of, text)
	}
	t.add("to_timestamp", value.Timestamptz, nil, text, text).remembering(timeReader(value.Timestamptz)).stable(true)
	t.add("to_date", value.Date, nil, text, text).remembering(timeReader(value.Date)).stable(true)
}

// numberFields are the parts of a template that stand for digits.
var numberFields = map[string]struct {
	digits int
	of     func(time.Time) int
}{
	"YYYY": {4, time.Time.Year},
	"YY":   {2, func(t time.Time) int { return t.Year() % 100 }},
	"IYYY": {4, func(t time.Time) int { year, _ := t.ISOWeek(); return year }},
	"IW":   {2, func(t time.Time) int { _, week := t.ISOWeek(); return week }},
	"Q":    {1, func(t time.Time) int { return (int(t.Month()) + 2) / 3 }},
	"MM":   {2, func(t time.Time) int { return int(t.Month()) }},
	"DDD":  {3, time.Time.YearDay},
	"DD":   {2, time.Time.Day},
	"HH24": {2, time.Time.Hour},
	"HH12": {2, func(t time.Time) int { return (t.Hour()+11)%12 + 1 }},
	"HH":   {2, func(t time.Time) int { return (t.Hour()+11)%12 + 1 }},
	"MI":   {2, time.Time.Minute},
	"SS":   {2, time.Time.Second},
	"MS":   {3, func(t time.Time) int { return t.Nanosecond() / 1e6 }},
	"US":   {6, func(t time.Time) int { return t.Nanosecond() / 1e3 }},
}

// nameFields are those that stand for words, with their layouts and widths.
var nameFields = map[string]struct {
	layout string
	width  int
}{"MONTH": {"January", 9}, "MON": {"Jan", 3}, "DAY": {"Monday", 9}, "DY": {"Mon", 3}, "AM": {"PM", 2}, "PM": {"PM", 2}}

// unpadded begins a field that has no leading zeros or trailing spaces.
const unpadded = "FM"

var joinedFields = map[string][]string{"YYYYMM": {"YYYY", "MM"}, "YYYYMMDD": {"YYYY", "MM", "DD"}, "HH24MI": {"HH24", "MI"}, "HH24MISS": {"HH24", "MI", "SS"}}

// templatePart is a quoted text, a sign, or a whole run of letters and digits. So no field is taken for the start of a longer one.
var templatePart = regexp.MustCompile(`^(?:"[^"\\]*"|[-/:., _]|[A-Za-z0-9]+)`)

// parseTemplate divides a template into fields, signs and quoted texts.
func parseTemplate(template string) ([]string, error) {
	var parts []string
	for rest := template; rest != "" && len(template) < 1000; {
		part := templatePart.FindString(rest)
		field := strings.TrimPrefix(part, unpadded)
		_, isNumber := numberFields[upper(field)]
		_, isName := nameFields[upper(field)]
		inOneCase := field == upper(field) || field == lower(field)
		switch {
		case joinedFields[part] != nil:
			parts = append(parts, joinedFields[part]...)
		case isNumber && inOneCase && (field == part || !strings.HasSuffix(upper(field), "S")):
			parts = append(parts, upper(part))
		case isName && (inOneCase || field == capitalize(field) && !strings.HasSuffix(field, "m")),
			part != "" && !isLetter(rune(part[0])) && !isDigit(rune(part[0])):
			parts = append(parts, part)
		default:
			return nil, value.Unsupported("the template %q", template)
		}
		if rest = rest[len(part):]; rest == "" {
			return parts, nil
		}
	}
	return nil, value.Unsupported("an empty or very long template")
}

func timeFormatter(of value.Type) func() tree.Body {
	return func() tree.Body {
		parse := lastResult(parseTemplate)
		return func(s *value.Settings, a []value.Value) (value.Value, error) {
			parts, err := parse(a[1].Text())
			t := calendarOf(toLocal(a[0].Int(), zoneFor(of, s)))
			if t.Year() <= 1 {
				return value.Null, errFarTime
			}
			var out []byte
			for _, part := range parts {
				out = appendField(out, part, t)
			}
			return value.NewText(string(out)), err
		}
	}
}

func appendField(out []byte, part string, t time.Time) []byte {
	field, bare := strings.CutPrefix(part, unpadded)
	number, isNumber := numberFields[field]
	name, isName := nameFields[upper(field)]
	if bare {
		number.digits, name.width = 0, 0
	}
	switch {
	case isNumber:
		return fmt.Appendf(out, "%0*d", number.digits, number.of(t))
	case !isName:
		return append(out, strings.Trim(part, `"`)...)
	}
	word := t.Format(name.layout)
	switch field {
	case upper(field):
		word = upper(word)
	case lower(field):
		word = lower(word)
	}
	return fmt.Appendf(out, "%-*s", name.width, word)
}

// timeReader reads only a text that the template would write. PostgreSQL makes something of many more.
func timeReader(of value.Type) func() tree.Body {
	return func() tree.Body {
		parse := lastResult(parseTemplate)
		return func(s *value.Settings, a []value.Value) (value.Value, error) {
			parts, err := parse(a[1].Text())
			if err != nil {
				return value.Null, err
			}
			read, ok := readFields(parts, a[0].Text())
			if !ok {
				return value.Null, value.Unsupported("reading %.100q by the template %q", a[0].Text(), a[1].Text())
			}
			date, err := makeDate(read["YYYY"], read["MM"], read["DD"])
			if err != nil || of == value.Date {
				return date, err
			}
			clock := (read["HH24"]*3600+read["MI"]*60+read["SS"])*value.MicrosPerSecond + read["MS"]*1000 + read["US"]
			return newMoment(fromLocal(date.Int()*value.MicrosPerDay+clock, s.Location()), true)
		}
	}
}

var readableFields = map[string]uint64{"YYYY": 9999, "MM": 12, "DD": 31, "HH24": 23, "MI": 59, "SS": 59, "MS": 999, "US": 999_999}

func readFields(parts []string, text string) (read map[string]int64, ok bool) {
	read = map[string]int64{}
	for _, part := range parts {
		most, isField := readableFields[part]
		if !isField {
			if text, ok = strings.CutPrefix(text, strings.Trim(part, `"`)); !ok || isLetter(rune(part[0])) {
				return nil, false
			}
			continue
		}
		digits := numberFields[part].digits
		n, err := strconv.ParseUint(text[:min(digits, len(text))], 10, 64)
		if _, twice := read[part]; twice || err != nil || len(text) < digits || n > most {
			return nil, false
		}
		read[part], text = int64(n), text[digits:]
	}
	return read, text == "" && read["MM"] > 0 && read["DD"] > 0 && (read["MS"] == 0 || read["US"] == 0)
}
