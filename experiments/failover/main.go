// Command failover compares two ways for a client to get past a paused node: a second request after a fixed
// wait, and the client package's health checks. The nodes are stand-ins that sleep in a fixed number of slots.
package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/client"
)

const (
	nodes, slots = 3, 4
	short, long  = 20 * time.Millisecond, 400 * time.Millisecond // one request in five is long
	capacity     = nodes * slots * float64(time.Second) / float64((4*short+long)/5)
	duration     = 10 * time.Second
)

type ask func(ctx context.Context, work time.Duration) error

func standIn(paused *atomic.Bool, requests *atomic.Int64) *httptest.Server {
	busy := make(chan struct{}, slots)
	return httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		work, isQuery := r.URL.Query()["limit"]
		if isQuery {
			requests.Add(1)
		}
		if paused.Load() {
			<-r.Context().Done()
		}
		if isQuery {
			select {
			case busy <- struct{}{}:
				nanos, _ := strconv.Atoi(work[0])
				select { // like a node, it drops work whose client has left
				case <-time.After(time.Duration(nanos)):
				case <-r.Context().Done():
				}
				<-busy
			case <-r.Context().Done():
			}
		}
		fmt.Fprint(w, "{}")
	}))
}

func connect(silence time.Duration, urls ...string) ask {
	c, err := client.New(client.Config{URLs: urls, Silence: silence})
	if err != nil {
		panic(err)
	}
	return func(ctx context.Context, work time.Duration) error {
		_, err := c.Series(ctx, client.Filter{Limit: int(work)})
		return err
	}
}

func healthChecks(urls []string) ask { return connect(0, urls...) }

func timer(urls []string) ask {
	var each []ask
	for _, url := range urls {
		each = append(each, connect(time.Hour, url))
	}
	var turn atomic.Int64
	return func(ctx context.Context, work time.Duration) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		first, done := int(turn.Add(1)), make(chan error, 2)
		go func() { done <- each[first%nodes](ctx, work) }()
		second := time.AfterFunc(250*time.Millisecond, func() { done <- each[(first+1)%nodes](ctx, work) })
		defer second.Stop()
		return <-done
	}
}

func measure(name string, strategy func([]string) ask, load float64, pause bool) {
	var requests atomic.Int64
	var paused [nodes]atomic.Bool
	var urls []string
	for i := range nodes {
		urls = append(urls, standIn(&paused[i], &requests).URL)
	}
	time.AfterFunc(time.Second, func() { paused[0].Store(pause) })
	ask, random := strategy(urls), rand.New(rand.NewPCG(1, 2))
	waits := make([]time.Duration, int(load*capacity*duration.Seconds()))
	var all sync.WaitGroup
	for i, began := 0, time.Now(); i < len(waits); i++ {
		due := began.Add(duration * time.Duration(i) / time.Duration(len(waits)))
		time.Sleep(time.Until(due))
		work := []time.Duration{short, short, short, short, long}[random.IntN(5)]
		all.Go(func() {
			ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
			defer cancel()
			_ = ask(ctx, work) // a failure shows as a wait of 5 s
			waits[i] = time.Since(due).Round(time.Millisecond)
		})
	}
	all.Wait()
	slices.Sort(waits)
	fmt.Printf("%-13s load %.0f%% paused %-5t  requests x%.2f  p50 %v  p75 %v  p99 %v\n", name, 100*load, pause,
		float64(requests.Load())/float64(len(waits)), waits[len(waits)/2], waits[len(waits)*3/4], waits[len(waits)*99/100])
}

func main() {
	for _, run := range []struct {
		load  float64
		pause bool
	}{{0.5, false}, {0.9, false}, {0.5, true}} {
		measure("timer", timer, run.load, run.pause)
		measure("health checks", healthChecks, run.load, run.pause)
	}
}
