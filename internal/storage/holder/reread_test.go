package holder

import (
	"testing"
	"time"
)

func TestRereadsKeepToTheirShareOfTheDisk(t *testing.T) {
	const file, periods = 1 << 20, 6
	var share rereads
	var read int64
	for now := time.Duration(0); now < periods*rereadPeriod; now += time.Millisecond {
		if share.take(now, file) {
			read += file
		}
	}
	if read != periods*rereadBytes {
		t.Errorf("%d bytes were read, want %d", read, periods*rereadBytes)
	}
}
