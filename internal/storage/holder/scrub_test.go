package holder

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sim"
)

// scrubber is a store that is restarted long before it has read all of its files, of which the last is damaged.
type scrubber struct{ store *Store }

const scrubbedFiles = 100

func (s *scrubber) Run(ctx context.Context, m *sim.Machine) (err error) {
	if m.Starts == 1 {
		data := bytes.Repeat([]byte{1}, 1<<20)
		for job := range uint64(scrubbedFiles) {
			sum := xxhash.Sum64(data) + job/(scrubbedFiles-1)
			if err := durable.WriteFile(m.FS, fmt.Sprintf("/"+nameFormat+"slice", 0, job+1, 0, sum), data); err != nil {
				return err
			}
		}
	}
	s.store, err = Open(Config{Runtime: slow{m.Process}, Net: m.Net, FS: m.FS, Dir: "/", Log: slog.New(slog.DiscardHandler)})
	if err == nil {
		s.store.runScrub(ctx)
	}
	return err
}

func (*scrubber) Repaired(*sim.Machine) bool { return true }

// slow makes a file of 1 MiB take a second to scrub.
type slow struct{ *sim.Process }

func (s slow) Wait(ctx context.Context, ch <-chan struct{}, limit time.Duration) error {
	if limit > 0 && limit < time.Second {
		limit *= 8
	}
	return s.Process.Wait(ctx, ch, limit)
}

func TestScrubGoesOnAfterARestart(t *testing.T) {
	s := new(scrubber)
	result := sim.Simulate(1, s, func(f *sim.Fleet) {
		m := f.Add()
		for range 4 {
			f.Sleep(scrubRest + 35*time.Second)
			if !s.store.Has(cluster.FileID{Job: scrubbedFiles}) {
				return
			}
			m.Kill()
			m.Start()
		}
		f.World.Failf("the scrub never reached the last file")
	})
	if result.Err != nil {
		t.Fatal(result.Err)
	}
}

// tinyFiles is a store of many files of one byte, of which the last is damaged.
type tinyFiles struct{ scrubber }

const tinyCount = 2 * scrubBytesPerSecond / leastScrubRead

func (s *tinyFiles) Run(ctx context.Context, m *sim.Machine) (err error) {
	for job := range uint64(tinyCount) {
		sum := xxhash.Sum64([]byte{1}) + job/(tinyCount-1)
		if err := durable.WriteFile(m.FS, fmt.Sprintf("/"+nameFormat+"slice", 0, job+1, 0, sum), []byte{1}); err != nil {
			return err
		}
	}
	s.store, err = Open(Config{Runtime: m.Process, Net: m.Net, FS: m.FS, Dir: "/", Log: slog.New(slog.DiscardHandler)})
	if err == nil {
		s.store.runScrub(ctx)
	}
	return err
}

func TestScrubPacesTinyFiles(t *testing.T) {
	s := new(tinyFiles)
	result := sim.Simulate(1, s, func(f *sim.Fleet) {
		for f.Add(); s.store == nil; {
			f.Sleep(10 * time.Millisecond)
		}
		for _, want := range []struct {
			after time.Duration
			has   bool
		}{{scrubRest + 1500*time.Millisecond, true}, {5 * time.Second, false}} {
			f.Sleep(want.after)
			if s.store.Has(cluster.FileID{Job: tinyCount}) != want.has {
				f.World.Failf("%v on, the last file counts as sound: %v", want.after, !want.has)
			}
		}
	})
	if result.Err != nil {
		t.Fatal(result.Err)
	}
}
