package client

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
)

const (
	batonRenewal = 2 * time.Second
	// batonReturn bounds the try to give the baton back. Otherwise it lapses.
	batonReturn = 5 * time.Second
)

type batonKey struct{}

func batonOf(ctx context.Context) string {
	number, _ := ctx.Value(batonKey{}).(string)
	return number
}

// BetweenDeletes runs a short step that reads points and writes them elsewhere, so that it brings back none that are deleted.
// It waits for the deletes and replacements that have begun, and later ones wait for it, as do other steps. It needs the admin token.
//
// They go on if this process falls silent for 10 s. Bulk writes and replacements with the step's context then fail with Conflict.
func (c *Client) BetweenDeletes(ctx context.Context, step func(context.Context) error) error {
	for {
		var taken struct {
			Baton string `json:"baton"`
			Clear bool   `json:"clear"`
		}
		answer, err := c.do(ctx, batonCall("take", fmt.Sprint(rand.Uint64()|1)))
		if err != nil {
			return err
		}
		err = json.Unmarshal(answer.body.Bytes(), &taken)
		if answer.release(); err != nil {
			return fmt.Errorf("decode the baton: %w", err)
		}
		if taken.Clear {
			return c.holdBaton(ctx, taken.Baton, step)
		}
		c.returnBaton(ctx, taken.Baton)
		if err := sched.Sleep(ctx, sched.Real, time.Second); err != nil {
			return err
		}
	}
}

func batonCall(verb, number string) *call {
	return &call{method: http.MethodPost, path: "/api/v1/admin/baton?" + verb + "=" + url.QueryEscape(number), writes: true, discards: verb != "take"}
}

func (c *Client) holdBaton(ctx context.Context, number string, step func(context.Context) error) error {
	defer c.returnBaton(ctx, number)
	ctx, cancel := context.WithCancel(context.WithValue(ctx, batonKey{}, number))
	defer cancel()
	go func() {
		for sched.Sleep(ctx, sched.Real, batonRenewal) == nil {
			_, _ = c.do(ctx, batonCall("renew", number)) // the step's writes learn if it is lost
		}
	}()
	return step(ctx)
}

func (c *Client) returnBaton(ctx context.Context, number string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), batonReturn)
	defer cancel()
	_, _ = c.do(ctx, batonCall("return", number)) // see batonReturn
}
