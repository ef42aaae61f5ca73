//go:build linux

// Command kept measures the CPU time of dashboards on the grid, for series that were charted before and for others. No two
// boards are alike, and points keep coming. All runs make the same requests, so right programs print the same digest.
package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/experiments/compare/rig"
	"github.com/shardline/shardline/internal/node/local"
	"github.com/shardline/shardline/internal/tools/bench"
)

type command struct {
	Binary   string        `arg:"" type:"existingfile" help:"The shardline program."`
	Dir      string        `required:"" type:"path" help:"Where to keep the history. It is loaded if this is missing, and serves for two hours. Each run takes a copy."`
	Nodes    int           `default:"1" help:"The cluster's nodes."`
	NodeFlag []string      `help:"One more flag for each of them."`
	Turbines int           `default:"100" help:"Turbines of ten sensors. A board has 20."`
	Range    bench.Length  `default:"89d" help:"The boards' range."`
	Method   client.Method `default:"lttb-time" enum:"lttb-time,m4" help:"lttb-time or m4."`
	Gaps     time.Duration `help:"Also ask for gaps of this length."`
	Turns    int           `default:"40" help:"Turns of five boards in each of the long phases."`
	Only     string        `help:"Run only the phases whose names have this text."`

	end time.Time // of the history
}

const endFile = "history-end"

func main() {
	rig.Main("Measure dashboards on the grid, with and without kept lines.", &command{})
}

func (c *command) start(ctx context.Context, dir string) (*site, error) {
	target, err := bench.Start(ctx, local.Options{Binary: c.Binary, Nodes: c.Nodes, Dir: dir, Memory: 4 << 30, Args: c.NodeFlag})
	if err != nil {
		return nil, err
	}
	return newSite(c, target)
}

func (c *command) Run(ctx context.Context) error {
	if _, err := os.Stat(c.Dir); err != nil {
		if err := c.load(ctx); err != nil {
			return err
		}
	}
	dir := c.Dir + ".run"
	end, err := os.ReadFile(filepath.Join(c.Dir, endFile))
	if err := errors.Join(err, c.end.UnmarshalText(end), os.CopyFS(dir, os.DirFS(c.Dir))); err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }() // the next run would name what is left
	s, err := c.start(ctx, dir)
	if err != nil {
		return err
	}
	defer s.Close()
	if err := rig.WaitFinished(ctx, s.Target); err != nil {
		return err
	}
	fmt.Print("Median (lowest-highest) of the turns.\n\n| Boards | CPU ms | Wall ms | Rounds | Calls | Calls to borrow |\n|---|---|---|---|---|---|\n")
	for _, p := range slices.DeleteFunc(c.phases(s), func(p phase) bool { return !strings.Contains(p.name, c.Only) }) {
		if err := s.measure(ctx, p); err != nil {
			return fmt.Errorf("%s: %w", p.name, err)
		}
	}
	fmt.Printf("\n%d lines matched the reference. Digest of all answers: %x\n", s.checked, s.digest.Sum64())
	return nil
}

// load ends the history three hours from now. Later points must not be in the past, or the nodes would take them for a
// backfill, and put off their side files.
func (c *command) load(ctx context.Context) error {
	c.end = time.Now().Add(3 * time.Hour).Truncate(time.Hour)
	s, err := c.start(ctx, c.Dir)
	if err != nil {
		return err
	}
	defer s.Close()
	return errors.Join(s.load(ctx), os.WriteFile(filepath.Join(c.Dir, endFile), []byte(c.end.Format(time.RFC3339)), 0o600))
}

// phase is some turns. Each writes the points of some time, perhaps seals them, and opens some boards.
type phase struct {
	name          string
	turns, boards int
	writes        time.Duration
	seals         bool
	unkept        bool          // each board asks for gaps of another length, so that no kept line serves it
	rest          time.Duration // before the boards
	turbines      func() []int
	span          func() (start, end int64)
}

func (c *command) phases(s *site) []phase {
	random, length := rand.New(rand.NewPCG(1, 1)), int64(c.Range)
	inTurn := slices.Collect(slices.Chunk(random.Perm(c.Turbines), boardTurbines))
	next := func() (some []int) {
		some, inTurn = inTurn[0], append(inTurn[1:], inTurn[0])
		return some
	}
	some := func() []int { return random.Perm(c.Turbines)[:boardTurbines] }
	live := func() (start, end int64) { return s.now - length + random.Int64N(length/50), s.now }
	panned := func() (start, end int64) {
		end = s.now - random.Int64N(length/4)
		return end - length*3/4, end
	}
	return []phase{
		{name: "Never charted, from disk", turns: len(inTurn), boards: 1, writes: 10 * time.Second, turbines: next, span: live},
		{name: "Charted once", turns: len(inTurn), boards: 1, writes: 10 * time.Second, turbines: next, span: live},
		{name: "Charted before", turns: c.Turns, boards: 5, writes: 10 * time.Second, turbines: some, span: live},
		{name: "Panned in the past", turns: c.Turns, boards: 5, writes: time.Second, turbines: some, span: panned},
		{name: "First after a seal, at once", turns: 6, boards: 1, writes: 5 * time.Minute, seals: true, turbines: some, span: live},
		{name: "First after a seal, 2 s later", turns: 6, boards: 1, writes: 5 * time.Minute, seals: true, rest: 2 * time.Second, turbines: some, span: live},
		{name: "Charted before, with young runs", turns: c.Turns, boards: 5, writes: 10 * time.Second, turbines: some, span: live},
		{name: "No line kept, files cached", turns: c.Turns, boards: 5, writes: time.Second, unkept: true, turbines: some, span: live},
	}
}
