package lineproto

import (
	"bytes"
	"testing"
)

// Or each of its lines would be measured to the limit again.
func TestAnEndlessChainOfBackslashesIsCutAtTheLimit(t *testing.T) {
	line := []byte("m,a\\\n")
	if n, whole := LineLength(bytes.Repeat(line, MaxLineBytes)); n != MaxLineBytes-MaxLineBytes%len(line) || !whole {
		t.Errorf("got %d and %t", n, whole)
	}
}

func FuzzLineLength(f *testing.F) {
	f.Add([]byte("m s=\"a\nb=\" 1\nm,t=a\\\nb v=1\nm s=\"\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		n, whole := LineLength(data)
		if n > len(data) || n < len(data) && (n == 0 || data[n-1] != '\n') {
			t.Fatalf("a line of %d bytes", n)
		}
		if longer, _ := LineLength(append(bytes.Clone(data), "\" 1\n"...)); whole && longer != n {
			t.Fatalf("a whole line of %d bytes grows to %d", n, longer)
		}
		LeavesStringOpen(data[:n])
	})
}
