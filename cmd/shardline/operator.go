package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/base/sched"
)

// operatorFlags say which cluster to administer.
type operatorFlags struct {
	URL    []string `name:"url" default:"http://127.0.0.1:8400" help:"A node's address. Give several to carry on when one fails."`
	Token  string   `env:"SHARDLINE_ADMIN_TOKEN,SHARDLINE_TOKEN,SHARDLINE_WRITE_TOKEN" help:"The admin token."`
	CACert string   `name:"ca-cert" type:"path" help:"Trust this certificate instead of the system's."`
}

func (f *operatorFlags) urls() []string {
	urls := slices.Clone(f.URL)
	for i, url := range urls {
		if !strings.Contains(url, "://") {
			urls[i] = "http://" + url
		}
	}
	return urls
}

func (f *operatorFlags) connect(ctx context.Context) (*admin.Client, error) {
	transport, err := client.NewTransport(f.CACert)
	if err != nil {
		return nil, err
	}
	failures := errors.New("no node answers")
	for _, url := range f.urls() {
		node := &admin.Client{URL: url, Token: f.Token, HTTP: &http.Client{Transport: transport}}
		brief, cancel := context.WithTimeout(ctx, 3*time.Second)
		err := node.Listening(brief)
		cancel()
		if err == nil {
			node.Others = f.urls()
			return node, nil
		}
		failures = errors.Join(failures, err)
	}
	return nil, failures
}

// waitUntil repeats try while the node says "not yet", and reports why now and then.
func waitUntil(ctx context.Context, try func() error) error {
	for told, pause := time.Now(), 50*time.Millisecond; ; pause = min(2*pause, time.Second) {
		err := try()
		if e, ok := errors.AsType[*admin.Error](err); !ok || e.Status != http.StatusConflict && e.Status != http.StatusServiceUnavailable {
			return err
		}
		if time.Since(told) > 5*time.Second {
			told = time.Now()
			fmt.Fprintln(os.Stderr, "waiting:", err)
		}
		if sched.Sleep(ctx, sched.Real, pause) != nil {
			return err
		}
	}
}
