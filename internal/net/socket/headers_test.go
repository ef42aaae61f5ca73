package socket

import (
	"strings"
	"testing"
)

func TestAURLHasRoomForAMiBOfEscapedSelectors(t *testing.T) {
	dial := serve(t, Limits{Open: 10, Kept: 10, HeaderBytes: 8 << 20}, sayOK, 0, false)
	wantAnswer(t, dial(strings.Replace(lastRequest, "/", "/?match="+strings.Repeat("%22", 1<<20), 1)))
}
