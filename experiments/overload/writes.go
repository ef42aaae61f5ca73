//go:build linux

package main

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/tools/bench"
	"github.com/shardline/shardline/internal/tools/fleet"
)

// writeOnce has 40 collectors send their share of a fleet each second: once, to a random gateway, and whether or not
// their earlier requests have been answered.
func (c *cluster) writeOnce(ctx context.Context, o bench.Options) (requests, error) {
	const collectors, patience = 40, 20 * time.Second
	transport, err := client.NewTransport("")
	if err != nil {
		return nil, err
	}
	defer transport.CloseIdleConnections()
	gateways := make([]*client.Client, len(c.gatewayURLs))
	for i := range gateways {
		if gateways[i], err = client.New(client.Config{URLs: c.gatewayURLs[i : i+1], RetryFor: -1, Transport: transport}); err != nil {
			return nil, err
		}
	}
	all := make(requests, o.Duration*collectors/time.Second)
	var open sync.WaitGroup
	var lines fleet.LineWriter
	for i := 0; i < len(all) && ctx.Err() == nil; i++ {
		all[i].due = time.Duration(i) * time.Second / collectors
		due := o.StartAt.Add(all[i].due)
		var text []byte
		for device := i % collectors; device < o.Fleet.Devices(); device += collectors {
			text, _ = lines.Append(text, o.Fleet, device, due.Add(-time.Second).UnixNano(), due.UnixNano())
		}
		time.Sleep(time.Until(due))
		open.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			if _, err := gateways[rand.IntN(len(gateways))].Write(ctx, text, client.WriteOptions{}); err != nil {
				all[i].failure = err.Error()
			}
			all[i].wait = time.Since(due)
		})
	}
	open.Wait()
	return all, nil
}
