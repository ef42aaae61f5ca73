package bench

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/client"
)

// What a device allows a node, which is Telegraf's default, and how long it goes on before it reports a failure.
const uplinkTimeout, uplinkPatience = 5 * time.Second, 30 * time.Second

// uplink is a device's own connection to one node. Like a simple sender it checks nobody's health: it goes on to any
// other node when a request fails. If all took the next in order, a rolling restart would herd the whole fleet onto one.
type uplink struct {
	target    *Target
	transport *http.Transport
	node      atomic.Int64 // modulo the number of nodes
}

func (t *Target) newUplink(device int) *uplink {
	u := &uplink{target: t, transport: t.wire.next.Clone()}
	u.transport.MaxIdleConnsPerHost = 1
	u.node.Store(int64(device))
	return u
}

func (u *uplink) write(ctx context.Context, lines []byte) (client.WriteResult, error) {
	for began, failures := time.Now(), 0; ; failures++ {
		node := u.node.Load()
		result, again, err := u.try(ctx, u.target.urls[int(node)%len(u.target.urls)], lines)
		if !again || ctx.Err() != nil || time.Since(began) > uplinkPatience {
			return result, err
		}
		u.node.CompareAndSwap(node, node+1+rand.Int64N(int64(max(1, len(u.target.urls)-1))))
		u.transport.CloseIdleConnections()
		if failures > 0 {
			sleepUntil(ctx, time.Now().Add(time.Second))
		}
	}
}

// try reports whether another node may do better.
func (u *uplink) try(ctx context.Context, url string, lines []byte) (result client.WriteResult, again bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, uplinkTimeout)
	defer cancel()
	// A request that has timed out may still be reading its body.
	req, err := u.target.newRequest(ctx, http.MethodPost, url, "/api/v2/write", bytes.NewReader(bytes.Clone(lines)))
	if err != nil {
		return result, false, err
	}
	resp, err := u.transport.RoundTrip(req)
	if err != nil {
		return result, true, err
	}
	defer resp.Body.Close()
	if resp.StatusCode == http.StatusNoContent {
		result.Replays, _ = strconv.Atoi(resp.Header.Get("X-Shardline-Replays"))
		return result, false, nil
	}
	body, _ := io.ReadAll(io.LimitReader(resp.Body, 1<<10))
	err = fmt.Errorf("%s answered %d: %s", url, resp.StatusCode, body)
	switch {
	case resp.StatusCode >= http.StatusInternalServerError:
		u.target.wire.refusals.Add(1)
		return result, true, err
	case resp.StatusCode == http.StatusBadRequest:
		err = fmt.Errorf("%w: %w", client.RefusedPoints, err)
	}
	return result, false, err
}

// newRequest is for one node, whose URL may lack its scheme.
func (t *Target) newRequest(ctx context.Context, method, url, path string, body io.Reader) (*http.Request, error) {
	if !strings.Contains(url, "://") {
		url = "http://" + url
	}
	req, err := http.NewRequestWithContext(ctx, method, strings.TrimRight(url, "/")+path, body)
	if err == nil && t.token != "" {
		req.Header.Set("Authorization", "Bearer "+t.token)
	}
	return req, err
}
