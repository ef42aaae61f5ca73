package paged

import (
	"bytes"
	"os"
	"testing"
)

func TestCountersAreReadWholeEachTime(t *testing.T) {
	want, err := os.ReadFile("/proc/vmstat")
	if err != nil {
		t.Skip(err)
	}
	for range 2 {
		if got := readCounters(make([]byte, 16<<10)); bytes.Count(got, []byte("\n")) != bytes.Count(want, []byte("\n")) {
			t.Fatalf("got %s\nwant the lines of %s", got, want)
		}
	}
}
