package backup

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/model/selector"
)

func TestARestoresSelectorsShareOneBudget(t *testing.T) {
	var cheap, costly []string
	for i := range 101 {
		cheap = append(cheap, fmt.Sprintf(`m{id=~"a%d.*"}`, i))
		costly = append(costly, fmt.Sprintf(`m{id=~"%d%s"}`, i, strings.Repeat(`\\pL`, 20)))
	}
	for name, c := range map[string]struct {
		texts   []string
		refusal string
	}{
		"the most that are allowed": {cheap[:100], ""},
		"one more":                  {cheap, "there may be 100 selectors"},
		"one costly":                {costly[:1], ""},
		"many costly":               {costly[:100], "would together take over"},
		"one too long":              {[]string{strings.Repeat("m", selector.MaxSelectorBytes+1)}, "the limit is"},
	} {
		selectors, err := parseSelectors(c.texts)
		if c.refusal == "" && (err != nil || len(selectors) != len(c.texts)) || c.refusal != "" && !strings.Contains(fmt.Sprint(err), c.refusal) {
			t.Errorf("%s: %d selectors, %v", name, len(selectors), err)
		}
	}
}
