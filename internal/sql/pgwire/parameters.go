package pgwire

import (
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/shardline/shardline/internal/sql/value"
)

// parameter is one that SHOW knows.
type parameter struct {
	initial string
	// accept gives the form in which a value is kept. It refuses any whose effect we lack. If it is nil, there is no other value.
	accept   func(text string) (kept string, ok bool)
	reported bool
}

const readCommitted = "read committed"

var knownParameters = map[string]parameter{
	"application_name":              {"", anything, true},
	"client_encoding":               {"UTF8", oneOf("UTF8 utf-8 unicode", "SQL_ASCII"), true},
	"DateStyle":                     {"ISO, MDY", acceptDateStyle, true},
	"extra_float_digits":            {"1", oneOf("1", "2", "3"), false},
	"search_path":                   {`"$user", public`, acceptSearchPath, false},
	"standard_conforming_strings":   {"on", oneOf("on true"), true},
	"statement_timeout":             {"0", acceptTimeout, false},
	"TimeZone":                      {"UTC", acceptZone, true},
	"IntervalStyle":                 {"postgres", nil, true},
	"bytea_output":                  {"hex", nil, false},
	"default_transaction_isolation": {readCommitted, nil, false},
	"transaction_isolation":         {readCommitted, nil, false},

	// These change no answer here.
	"client_min_messages":                 {"notice", anything, false},
	"default_transaction_read_only":       {"on", func(string) (string, bool) { return "on", true }, true},
	"transaction_read_only":               {"on", func(string) (string, bool) { return "on", true }, false},
	"idle_in_transaction_session_timeout": {"0", oneOf("0"), false},
	"jit":                                 {"off", anything, false},
	"lock_timeout":                        {"0", acceptTimeout, false},

	"default_table_access_method": {"heap", nil, false},
	"default_tablespace":          {"", nil, false},
	"in_hot_standby":              {"off", nil, true},
	"integer_datetimes":           {"on", nil, true},
	"is_superuser":                {"off", nil, true},
	"lc_collate":                  {"C", nil, false},
	"lc_ctype":                    {"C", nil, false},
	"max_identifier_length":       {strconv.Itoa(value.MaxNameBytes), nil, false},
	"max_index_keys":              {"32", nil, false},
	"server_encoding":             {"UTF8", nil, true},
	"server_version":              {"", nil, true},
	"server_version_num":          {"150000", nil, false},
	"session_authorization":       {"", nil, true},
}

// spelled returns a parameter's name as knownParameters has it.
func spelled(name string) (string, error) {
	for known := range knownParameters {
		if strings.EqualFold(known, name) {
			return known, nil
		}
	}
	return "", value.Unsupported("the parameter %q", name)
}

func anything(text string) (string, bool) { return text, true }

// oneOf takes some values, each followed by its other spellings.
func oneOf(values ...string) func(string) (string, bool) {
	return func(text string) (string, bool) {
		for _, v := range values {
			spellings := strings.Fields(v)
			if slices.ContainsFunc(spellings, func(s string) bool { return strings.EqualFold(s, strings.Trim(text, "'")) }) {
				return spellings[0], true
			}
		}
		return "", false
	}
}

// acceptDateStyle takes any order of a date's parts, since only dates that begin with the year are read.
func acceptDateStyle(text string) (string, bool) {
	order := "MDY"
	for word := range strings.SplitSeq(strings.ToUpper(text), ",") {
		switch word = strings.TrimSpace(word); word {
		case "ISO":
		case "MDY", "DMY", "YMD":
			order = word
		default:
			return "", false
		}
	}
	return "ISO, " + order, true
}

// acceptSearchPath takes those in which names are found as by default.
func acceptSearchPath(text string) (string, bool) {
	var schemas []string
	for schema := range strings.SplitSeq(text, ",") {
		if schema = strings.Trim(schema, ` "`); schema != "$user" {
			schemas = append(schemas, schema)
		}
	}
	return text, slices.Equal(slices.Compact(schemas), []string{"public"})
}

var timeoutSyntax = regexp.MustCompile(`^(\d{1,9}) *(ms|s|min|h)?$`)

func parseTimeout(text string) (time.Duration, bool) {
	m := timeoutSyntax.FindStringSubmatch(text)
	if m == nil {
		return 0, false
	}
	limit, err := time.ParseDuration(m[1] + map[string]string{"": "ms", "ms": "ms", "s": "s", "min": "m", "h": "h"}[m[2]])
	return limit, err == nil
}

func acceptTimeout(text string) (string, bool) {
	_, ok := parseTimeout(text)
	return text, ok
}

// acceptZone takes a bare number for hours east of Greenwich, as PostgreSQL does.
func acceptZone(text string) (string, bool) {
	if hours, err := strconv.ParseFloat(text, 64); err == nil {
		minutes := math.Abs(hours) * 60
		if minutes != math.Trunc(minutes) || minutes >= 24*60 {
			return "", false
		}
		offset := strings.TrimSuffix(fmt.Sprintf("%02d:%02d", int(minutes)/60, int(minutes)%60), ":00")
		if text = "<+" + offset + ">-" + offset; hours < 0 {
			text = "<-" + offset + ">+" + offset
		}
	}
	if strings.EqualFold(text, "utc") {
		text = "UTC"
	}
	return text, loadZone(text) != nil
}

// loadZone also knows zones such as CET, which are not abbreviations here.
func loadZone(name string) *time.Location {
	zone, err := value.ParseZone(name)
	if err != nil && name != "" && name != "Local" && name != "localtime" {
		zone, _ = time.LoadLocation(name)
	}
	return zone
}

// parameters are the values of the known ones. They never change.
type parameters struct {
	values map[string]string
	zone   *time.Location
}

func startingParameters(version string, given map[string]string) (p parameters, err error) {
	p = parameters{values: map[string]string{}, zone: time.UTC}
	for name, known := range knownParameters {
		p.values[name] = known.initial
	}
	p.values["server_version"], p.values["session_authorization"] = "15.0 (Shardline "+version+")", given["user"]
	wishes, err := parseOptions(given["options"])
	if err != nil {
		return p, err
	}
	for name, text := range given {
		if name != "user" && name != "database" && name != "options" && !strings.HasPrefix(name, extensionPrefix) {
			wishes = append(wishes, [2]string{name, text})
		}
	}
	for i := 0; i < len(wishes) && err == nil; i++ {
		p, err = p.with(wishes[i][0], wishes[i][1])
	}
	return p, err
}

var (
	optionSyntax = regexp.MustCompile(`^\s*(?:-c\s*|--)([\w.-]+)=((?:\\.|[^\s\\])*)\s*`)
	optionEscape = regexp.MustCompile(`\\(.)`)
)

// parseOptions reads the names and values in text such as `-c TimeZone=UTC --jit=off`.
func parseOptions(text string) (wishes [][2]string, _ error) {
	for text = strings.TrimSpace(text); text != ""; {
		m := optionSyntax.FindStringSubmatch(text)
		if m == nil {
			return nil, value.Unsupported("the option %q", text)
		}
		wishes = append(wishes, [2]string{strings.ReplaceAll(m[1], "-", "_"), optionEscape.ReplaceAllString(m[2], "$1")})
		text = text[len(m[0]):]
	}
	return wishes, nil
}

func (p parameters) with(name, text string) (parameters, error) {
	name, err := spelled(name)
	if err != nil || strings.EqualFold(text, p.values[name]) && knownParameters[name].accept == nil {
		return p, err
	}
	const longest = 1 << 10
	kept, ok := "", false
	if accept := knownParameters[name].accept; accept != nil && len(text) <= longest && value.CheckText(text) == nil {
		kept, ok = accept(text)
	}
	if !ok {
		return p, value.Unsupported("setting %s to %.100q", name, text)
	}
	p.values = maps.Clone(p.values)
	if p.values[name] = kept; name == "TimeZone" {
		p.zone = loadZone(kept)
	}
	return p, nil
}

func (p parameters) show(name string) (string, error) {
	name, err := spelled(name)
	return p.values[name], err
}

func (p parameters) timeout() time.Duration {
	limit, _ := parseTimeout(p.values["statement_timeout"])
	return limit
}

// report tells the client of the parameters that it follows, if they have changed.
func (c *conn) report() {
	for name, text := range c.current.values {
		if old, told := c.reported.values[name]; knownParameters[name].reported && (!told || old != text) {
			c.send(&pgproto3.ParameterStatus{Name: name, Value: text})
		}
	}
	c.reported = c.current
}
