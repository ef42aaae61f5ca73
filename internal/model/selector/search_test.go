package selector

import (
	"errors"
	"regexp"
	"strings"
	"testing"
)

func TestASearchFindsWhatItsPatternDoes(t *testing.T) {
	long := strings.Repeat("aä", 400)
	for _, pattern := range []string{`[aä]{700}z`, `^\pL{800}$`, `(?i)\b[AÄ]{800}\b`, `z$`, `^$`} {
		for _, text := range []string{"", "z", long, long + "z", "z " + long + " z"} {
			got, err := NewSearch(pattern).Finds(text, func() error { return nil })
			if want := regexp.MustCompile(pattern).MatchString(text); got != want || err != nil {
				t.Errorf("/%s/ in %d bytes: got %v, %v", pattern, len(text), got, err)
			}
		}
	}
}

func TestASlowSearchEndsInsideAString(t *testing.T) {
	pauses, errStop := 0, errors.New("stop")
	found, err := NewSearch(`a{500}$`).Finds(strings.Repeat("a", 4000), func() error {
		if pauses++; pauses > 1 {
			return errStop
		}
		return nil
	})
	if found || !errors.Is(err, errStop) || pauses != 2 {
		t.Errorf("got %v, %v after %d pauses", found, err, pauses)
	}
}

func TestALongSearchSkipsToItsPatternsFirstWords(t *testing.T) {
	filler := strings.Repeat("-", 4000) + "é"
	for _, pattern := range []string{`ALARM [0-9]{4}: .{1,200}`, `^ALARM [0-9]{4}: .{1,200}`, `\bALARM [0-9]{4}: .{1,200}`} {
		for _, text := range []string{filler, filler + "ALARM 1234: hot", filler + "xALARM 1234: hot", "ALARM 1234: " + filler} {
			pauses := 0
			found, err := NewSearch(pattern).Finds(text, func() error { pauses++; return nil })
			if err != nil || found != regexp.MustCompile(pattern).MatchString(text) || pattern[0] == 'A' && pauses > 1 {
				t.Errorf("%s in %q: got %v and %v after %d pauses", pattern, strings.ReplaceAll(text, filler, "..."), found, err, pauses)
			}
		}
	}
}

func TestASearchWorksOnlyWhereAMatchMayBe(t *testing.T) {
	for pattern, text := range map[string]string{
		`ALARM [0-9]{4}: .{1,200}`: strings.Repeat("ALARM none "+strings.Repeat("-", 400), 9),
		`(?i)alarm .{1,900}`:       strings.Repeat("-", 4000),
		`[a-f]{1000}[a-f]{900}z`:   strings.Repeat("a", 1800),
	} {
		pauses := 0
		if found, err := NewSearch(pattern).Finds(text, func() error { pauses++; return nil }); found || err != nil || pauses > 1 {
			t.Errorf("%s: got %v and %v after %d pauses", pattern, found, err, pauses)
		}
	}
}
