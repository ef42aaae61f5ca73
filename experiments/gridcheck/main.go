// Gridcheck holds a running cluster's charts on the grid, their refreshes and its aggregates to the raw points, which it
// exports at the same snapshot. It needs no knowledge of the data, so that may be written, deleted or expire meanwhile.
package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/alecthomas/kong"

	"github.com/shardline/shardline/client"
)

type flags struct {
	URL      []string      `required:"" help:"The nodes."`
	Duration time.Duration `default:"1m"`
	Clients  int           `default:"3"`
	Seed     uint64        `default:"1"`
	Edit     time.Duration `help:"This often, delete a stretch of some series or write a late point into it."`
}

// tally counts outcomes by name.
type tally struct {
	mu     sync.Mutex
	counts map[string]int
}

func (t *tally) add(name string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.counts[name]++
}

func (t *tally) fail(what string, err error) {
	fmt.Fprintf(os.Stderr, "%s %s: %v\n", time.Now().Format(time.TimeOnly), what, err)
	t.add(what)
}

func main() {
	var f flags
	k := kong.Parse(&f)
	k.FatalIfErrorf(run(&f))
}

func run(f *flags) error {
	c, err := client.New(client.Config{URLs: f.URL})
	if err != nil {
		return err
	}
	all, err := survey(context.Background(), c)
	if err != nil {
		return err
	}
	t, end := &tally{counts: map[string]int{}}, time.Now().Add(f.Duration)
	var wg sync.WaitGroup
	for i := range f.Clients {
		u := newUser(c, all, t, f.Seed, uint64(i))
		wg.Go(func() {
			for time.Now().Before(end) {
				u.look(context.Background())
			}
		})
	}
	for u := newUser(c, all, t, f.Seed, uint64(f.Clients)); f.Edit > 0 && time.Now().Before(end); time.Sleep(f.Edit) {
		u.edit(context.Background())
	}
	wg.Wait()
	for _, name := range slices.Sorted(maps.Keys(t.counts)) {
		fmt.Printf("%7d %s\n", t.counts[name], name)
	}
	if t.counts[wrong] > 0 {
		return fmt.Errorf("%d answers were wrong", t.counts[wrong])
	}
	return nil
}
