package transport

import (
	"errors"
	"net"
	"os"
	"testing"
	"time"
)

func TestSilentConnectionsToTheNodesPortAreBounded(t *testing.T) {
	tr := listen(t, "127.0.0.1:0", "")
	var first net.Conn
	for range ungreetedPlaces() + 1 {
		c, err := net.Dial("tcp", tr.Addr())
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		if first == nil {
			first = c
			_ = c.SetDeadline(time.Now().Add(greetingTimeout - time.Second))
		}
	}
	if _, err := first.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the oldest has not given way")
	}
}
