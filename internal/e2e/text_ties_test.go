package e2e

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/url"
	"strings"
	"testing"
)

func TestTheGreatestStringWinsATie(t *testing.T) {
	t.Parallel()
	const windows, turbines = 30, 6
	s, rng := newSite(t, 1), rand.New(rand.NewPCG(3, 4))
	words := []string{"", "Z", "AA", "OK", "WARNING", "WARNING_GEARBOX", "ERROR_PITCH", "ERROR_YAW_MOTOR", "ÜBERHITZT"}
	var lines, first, last, lastIfOK []string
	for window := range windows {
		ends, ifOK := [2]string{}, ""
		for end := range 2 {
			for turbine := range turbines {
				word, ok := words[rng.IntN(len(words))], min(turbine, rng.IntN(2))^1
				lines = append(lines, fmt.Sprintf(`m,turbine=T%d alarm="%s",ok=%d %d`, turbine, word, ok, 10*window+end))
				if ends[end] = max(ends[end], word); ok == 1 && end == 1 {
					ifOK = max(ifOK, word)
				}
			}
		}
		first, last, lastIfOK = append(first, ends[0]), append(last, ends[1]), append(lastIfOK, ifOK)
	}
	s.write(strings.Join(lines, "\n"))
	spelt := func(member string, all []string) string {
		text, _ := json.Marshal(all)
		return fmt.Sprintf("%q:%s", member, text)
	}
	const scope = `{"start": 0, "end": 300, "every": 10, "by": [], "functions": ["first", "last"], `
	for _, more := range []string{`"series": ["alarm", "ok"]}`, `"series": ["alarm"], "interpolate": "previous"}`} {
		s.wantText(s.answerTo("/api/v1/aggregate", scope+more), spelt("first", first), spelt("last", last))
	}
	s.wantText(s.answerTo("/api/v1/aggregate", scope+`"series": ["{turbine!=''}"], "fields": ["alarm"], "type": "text", "where": "ok = 1"}`), spelt("last", lastIfOK))
	for _, from := range []string{"m", "(SELECT alarm FROM m GROUP BY *)"} {
		got := s.answerTo("/query?db=_none&epoch=ns&q="+url.QueryEscape("SELECT last(alarm) FROM "+from+" WHERE time >= 0 AND time < 300 GROUP BY time(10ns)"), "")
		for window, word := range last {
			s.wantText(got, fmt.Sprintf("[%d,%q]", 10*window, word))
		}
	}
}
