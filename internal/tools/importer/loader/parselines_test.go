package loader

import (
	"testing"
	"time"
)

func TestOnlyAFieldIsAString(t *testing.T) {
	for line, want := range map[string]bool{
		`pipe,size=5" p=1`: false, `pipe,site="north" p=1`: false, `"pipe" "p"=1`: false, `pipe,size=5" p=1,mode="on"`: true, `pipe mode=""`: true,
	} {
		if got := hasStrings([]byte("m v=1 1700000000\n"+line+" 1700000000\n"), time.Second); got != want {
			t.Errorf("%s: got %t, want %t", line, got, want)
		}
	}
}
