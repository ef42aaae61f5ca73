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
	for _, broken := range []error{nil, errors.New("a point is missing")} {
		v := &verdict{TB: t}
		Expect(v, "example", broken)
		if want := broken == nil; v.failed != want {
			t.Errorf("with %v: failed is %t, want %t", broken, v.failed, want)
		}
	}
}
