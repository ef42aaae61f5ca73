package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/tools/importer"
)

// connectFlags say which cluster a data command talks to.
type connectFlags struct {
	URL    []string `name:"url" group:"Cluster" default:"http://127.0.0.1:8400" help:"A node's address. Give several to carry on when one fails."`
	Token  string   `group:"Cluster" env:"SHARDLINE_TOKEN,SHARDLINE_WRITE_TOKEN,SHARDLINE_READ_TOKEN" help:"The read or write token."`
	CACert string   `name:"ca-cert" group:"Cluster" type:"path" help:"Trust this certificate instead of the system's."`

	OnlyURLs bool `name:"only-urls" group:"Cluster" help:"Read only through those addresses, and not through the gateways that a cluster of over 64 nodes names."`
}

// A person waiting for an answer wants to hear of trouble sooner than a long transfer does.
const (
	lookupRetry   = 2 * time.Second
	transferRetry = 3 * time.Minute // near a full disk, a backfill waits for replaced files to go
)

func (f *connectFlags) dial(retryFor time.Duration) (*client.Client, error) {
	return client.New(client.Config{URLs: f.URL, OnlyURLs: f.OnlyURLs, Token: f.Token, CAFile: f.CACert, RetryFor: retryFor})
}

// dialToLookUp is for a command that ends after a read or two.
func (f *connectFlags) dialToLookUp(ctx context.Context) (*client.Client, error) {
	c, err := f.dial(lookupRetry)
	if err == nil {
		c.FindGateways(ctx)
	}
	return c, err
}

// dialChecked fails at once on a wrong address, and not after the file has been read and the retries have run out.
func (f *connectFlags) dialChecked(ctx context.Context) (*client.Client, error) {
	brief, err := f.dial(lookupRetry)
	if err != nil {
		return nil, err
	}
	defer brief.Close()
	err = brief.Health(ctx)
	if _, answered := errors.AsType[*client.Error](err); err != nil && !answered {
		return nil, err
	}
	return f.dial(transferRetry)
}

// explain adds to a client's error what the user can do, or which data is missing.
func explain(err error) error {
	refusal, _ := errors.AsType[*client.Error](err)
	switch {
	case errors.Is(err, syscall.ECONNREFUSED):
		return fmt.Errorf("%w (is a cluster running there? see --url and `shardline up`)", err)
	case refusal == nil:
		return err
	case refusal.Status == http.StatusUnauthorized || refusal.Status == http.StatusForbidden:
		return fmt.Errorf("%w (see --token)", err)
	}
	const shown = 20
	var ranges strings.Builder
	for _, u := range refusal.Unreachable[:min(len(refusal.Unreachable), shown)] {
		fmt.Fprintf(&ranges, "\n  %s from %s to %s", u.Series, client.At(time.Unix(0, u.Start)), client.At(time.Unix(0, u.End)))
	}
	if more := len(refusal.Unreachable) - shown; more > 0 {
		fmt.Fprintf(&ranges, "\n  and %d more ranges", more)
	}
	if len(refusal.Unchecked) > 0 {
		ranges.WriteString("\n  Other ranges had not been read yet, and may be missing too.")
	}
	return fmt.Errorf("%w%s", err, &ranges)
}

// rangeFlags limit a command to [start, end).
type rangeFlags struct {
	Start timeFlag `placeholder:"TIME" help:"The range's start: a date and time (UTC unless it has an offset), Unix nanoseconds, or a form like now-1h (default: the first point)."`
	End   timeFlag `placeholder:"TIME" help:"The range's end, which it does not include (default: after the last point)."`
}

type timeFlag struct {
	client.Time
	blank bool // it was given, with no text
}

func (t *timeFlag) UnmarshalText(text []byte) error {
	t.Time = client.Time(text) // the node's clock decides what now is
	t.blank = len(text) == 0
	if t.blank {
		return nil
	}
	_, err := chart.ParseTime(string(text), time.Now())
	return err
}

// zoneFlag is a time zone or a fixed offset.
type zoneFlag struct{ zone *time.Location }

// Decode takes the next argument even if it starts like a flag, as -07:00 does.
func (z *zoneFlag) Decode(ctx *kong.DecodeContext) (err error) {
	if ctx.Scan.Peek().IsEOL() {
		return errors.New("expected a zone such as Europe/Berlin, or an offset such as -07:00")
	}
	z.zone, err = importer.ParseZone(ctx.Scan.Pop().String())
	return err
}
