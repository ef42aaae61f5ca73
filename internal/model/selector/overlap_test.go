package selector

import "testing"

func TestASetMayOverlapAllButWhatItPlainlyExcludes(t *testing.T) {
	set, err := NewSet([]string{`{site="north"}`, `power{site=~"east.*"}`})
	if err != nil {
		t.Fatal(err)
	}
	for text, want := range map[string]bool{
		`{site="north"}`: true, `{turbine="T1"}`: true, `{site!="south"}`: true, `power{site="east1"}`: true,
		`{site="south"}`: false, `heat{site="east1"}`: false, `{site=~"west.*"}`: false,
	} {
		if got := set.MayOverlap([]string{`{site="south"}`, text}); got != want {
			t.Errorf("%s: got %v, want %v", text, got, want)
		}
	}
}
