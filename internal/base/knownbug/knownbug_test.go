package knownbug

import (
	"errors"
	"testing"
)

type verdict struct {
	testing.TB
	failed bool
}

func (v *verdict) Errorf(string, ...any) { v.failed = true }

func TestATestPassesOnlyWhileItsBugShows(t *testing.T) {
	for broken, want := range map[error]bool{
		nil: true, errors.New("a point is missing"): false, errors.New("a point is missing\nand another is wrong"): true,
	} {
		v := &verdict{TB: t}
		Expect(v, "example", broken, "a point is missing")
		if v.failed != want {
			t.Errorf("with %v: failed is %t, want %t", broken, v.failed, want)
		}
	}
}
