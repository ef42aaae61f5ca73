package client

import (
	"testing"
	"time"
)

func TestALineEndsWhereANodeEndsIt(t *testing.T) {
	for _, line := range []string{
		"m,note=a\\\nm,site=b v=1 1\n",
		"m,note=a\\ b\\\r\nc\\\r\nm v=1 1\r\n",
		"m,note=a\\\\ b,c=\" v=1 1\n",
		"m v=1 \\\n",
		"# note\\\n",
	} {
		if n, whole := LineLength([]byte(line + "m v=2\" 2\n")); n != len(line) || !whole {
			t.Errorf("%q: got %d and %t, want %d", line, n, whole, len(line))
		}
	}
	if _, whole := LineLength([]byte("m,note=a\\\n")); whole {
		t.Error("a line that goes on counts as whole")
	}
}

func TestAStampDoesNotPartTheHalvesOfALine(t *testing.T) {
	got, _ := stamped([]byte("m,note=a\\\nm v=1 1\nm v=2\n"), time.Nanosecond, time.Unix(0, 7))
	if want := "m,note=a\\\nm v=1 1\nm v=2 7\n"; string(got) != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
