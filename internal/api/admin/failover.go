package admin

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
)

// repeatable are the changes that do no harm if two nodes carry them out. Any other might undo one that came between, or fail at its own first try.
var repeatable = []string{RevokePath, NodePath, RetentionPreviewPath, RetentionLookupPath, RenamesPath, FollowingPath, sealPath}

// do sends a request to each node in turn, until one serves or refuses it. That one gets the next request first.
func (c *Client) do(ctx context.Context, method, path string, in, out any) (failure error) {
	safe := method == http.MethodGet || slices.Contains(repeatable, path)
	others := slices.DeleteFunc(slices.Clone(c.Others), func(url string) bool { return url == c.URL })
	for i, url := range append([]string{c.URL}, others...) {
		node := &Client{URL: url, Token: c.Token, HTTP: c.HTTP}
		send := node.send
		if len(others) > 0 {
			send = node.sendUnlessSilent
		}
		err := send(ctx, method, path, in, out)
		refusal, refused := errors.AsType[*Error](err)
		switch {
		case err == nil, refused && (!safe || refusal.Status < http.StatusBadGateway || refusal.Status > http.StatusGatewayTimeout):
			if i > 0 {
				c.URL = url
			}
			return err
		case !safe && !wasNeverSent(err):
			return fmt.Errorf("%w: the change may have been made, so check before you repeat it", err)
		}
		if _, answered := errors.AsType[*Error](failure); !answered { // a node's own words say the most
			failure = err
		}
	}
	return failure
}

func wasNeverSent(err error) bool {
	failed, ok := errors.AsType[*net.OpError](err)
	return ok && failed.Op == "dial"
}

// sendUnlessSilent lets a request take any time, as long as its node answers others.
func (c *Client) sendUnlessSilent(ctx context.Context, method, path string, in, out any) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for sched.Sleep(ctx, sched.Real, time.Second) == nil {
			silence := time.AfterFunc(silenceLimit, func() { cancel(c.silent()) })
			_ = c.send(ctx, http.MethodGet, "/health", nil, nil) // one that is shutting down may yet answer the request
			silence.Stop()
		}
	}()
	return c.send(ctx, method, path, in, out)
}

func (c *Client) silent() error { return fmt.Errorf("%s has been silent for %v", c.URL, silenceLimit) }
