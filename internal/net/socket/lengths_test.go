package socket

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// Firmware that fills in the length last gives it a fixed width.
func TestAPaddedLengthIsReadWhole(t *testing.T) {
	plain, express := startEcho(t, false, false, 0), startEcho(t, true, false, 0)
	for width := 1; width <= 12; width++ {
		var stream strings.Builder
		for _, size := range []int{0, 10_000, 0, 50, 7} {
			fmt.Fprintf(&stream, "POST /w HTTP/1.1\r\nHost: a\r\nContent-Length: %0*d\r\n\r\n%s", width, size, strings.Repeat("a", size))
		}
		if want, got := plain.dial().converse(0, stream.String()), express.dial().converse(0, stream.String()); !slices.Equal(got, want) {
			t.Errorf("width %d:\n got %q\nwant %q", width, got, want)
		}
	}
}
