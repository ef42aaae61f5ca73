package retention

import (
	"testing"

	"github.com/shardline/shardline/internal/model/selector"
)

func TestARuleThatWasStoredInAnotherSpellingAnswersToBoth(t *testing.T) {
	const typed = `{turbine=~".*-(1)-.*"}`
	stored := selector.Respell(typed)
	if got := NameIn(current(rulesOf("wind")), typed); got != typed || stored == typed {
		t.Errorf("a new rule is named %s, and respelt %s", got, stored)
	}
	for _, text := range []string{typed, stored} {
		if got := NameIn(current(rulesOf(stored)), text); got != stored {
			t.Errorf("%s names %s", text, got)
		}
	}
}
