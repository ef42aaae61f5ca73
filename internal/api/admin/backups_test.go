package admin

import (
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline/internal/model/backups"
)

// brokenNodes each send news for a while, and then break off. The last sends a result.
type brokenNodes struct {
	left int
	last time.Duration
}

func (n *brokenNodes) RoundTrip(*http.Request) (*http.Response, error) {
	body, w := io.Pipe()
	n.left--
	final := n.left == 0
	go func() {
		for began := time.Now(); time.Since(began) < n.last; time.Sleep(NewsEvery) {
			_, _ = io.WriteString(w, "{}\n")
		}
		if final {
			_, _ = io.WriteString(w, `{"result": {}}`)
		}
		_ = w.CloseWithError(io.ErrUnexpectedEOF)
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: body}, nil
}

func TestABackupOutlastsRestartsInTurnButNotEndlessFailures(t *testing.T) {
	for each, succeeds := range map[time.Duration]bool{30 * time.Second: true, time.Second: false} {
		synctest.Test(t, func(t *testing.T) {
			c := Client{URL: "http://node.invalid", HTTP: &http.Client{Transport: &brokenNodes{left: 100, last: each}}}
			if _, err := c.Backups(t.Context(), backups.Request{}, nil, func(backups.Progress) {}); (err == nil) != succeeds {
				t.Errorf("nodes that each lasted %v gave the error %v", each, err)
			}
		})
	}
}
