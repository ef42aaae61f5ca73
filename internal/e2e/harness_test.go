// Package e2e tests the data commands, the Go client and the examples as a user runs them: on real processes.
package e2e

import (
	"cmp"
	"errors"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/base/shareddata"
	"github.com/shardline/shardline/internal/node/local"
	"github.com/shardline/shardline/internal/node/local/localtest"
)

var binary string

func TestMain(m *testing.M) { localtest.Main(m, &binary) }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// site is a cluster, and a folder for a user's files.
type site struct {
	*local.Cluster
	t      *testing.T
	dir    string
	client *client.Client
}

func newSite(t *testing.T, nodes int) *site {
	t.Helper()
	return openSite(t, local.Options{Nodes: nodes, Dir: t.TempDir()})
}

func openSite(t *testing.T, opts local.Options) *site {
	t.Helper()
	opts.Binary = cmp.Or(opts.Binary, binary)
	c, err := local.Start(t.Context(), opts)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Stop)
	return &site{Cluster: c, t: t, dir: t.TempDir(), client: must(client.New(client.Config{URLs: c.URLs()}))}
}

func (s *site) check(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *site) save(name, content string) string {
	path := filepath.Join(s.dir, name)
	s.check(os.WriteFile(path, []byte(content), 0o600))
	return path
}

func (s *site) command(program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(s.t.Context(), program, args...)
	cmd.Dir = s.dir
	cmd.Env = append(os.Environ(), "SHARDLINE_URL="+strings.Join(s.URLs(), ","), "PYTHONDONTWRITEBYTECODE=1")
	return cmd
}

// run returns a program's output, and its standard error as the error if it fails.
func (s *site) run(program string, args ...string) (string, error) {
	out, err := s.command(program, args...).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = errors.New(string(exit.Stderr))
	}
	return string(out), err
}

func (s *site) shardline(args ...string) string {
	s.t.Helper()
	out, err := s.run(binary, args...)
	if err != nil {
		s.t.Fatalf("%v\nIt printed: %.2000s", err, out)
	}
	return out
}

func (s *site) wantText(got string, parts ...string) {
	s.t.Helper()
	for _, part := range parts {
		if !strings.Contains(got, part) {
			s.t.Errorf("%q is missing from:\n%.2000s", part, got)
		}
	}
}

// points holds raw points by series.
type points map[string]client.Points

func (p points) add(more client.Points) {
	old := p[more.String()]
	p[more.String()] = client.Points{Series: more.Series, T: append(old.T, more.T...), V: append(old.V, more.V...)}
}

func sameBits(a, b []float64) bool {
	return slices.EqualFunc(a, b, func(x, y float64) bool { return math.Float64bits(x) == math.Float64bits(y) })
}

func (s *site) wantPoints(got, want points) {
	s.t.Helper()
	if len(got) != len(want) {
		s.t.Errorf("got %d series, want %d", len(got), len(want))
	}
	for name, w := range want {
		if g := got[name]; !slices.Equal(g.T, w.T) || !sameBits(g.V, w.V) {
			s.t.Errorf("%s differs: it has %d points, and should have %d", name, len(g.T), len(w.T))
		}
	}
}

// export reads everything, and calls meanwhile after the first piece.
func (s *site) export(c *client.Client, meanwhile func()) points {
	s.t.Helper()
	e, err := c.Export(s.t.Context(), client.Scope{Selectors: []string{`{__name__!=""}`}, Type: client.Number})
	s.check(err)
	defer e.Close()
	for all := (points{}); ; {
		p, err := e.Next()
		if errors.Is(err, io.EOF) {
			return all
		}
		s.check(err)
		if len(all) == 0 && meanwhile != nil {
			meanwhile()
		}
		all.add(p)
	}
}

func sensorFile(t *testing.T, name string) string {
	return shareddata.Path(t, name+".csv")
}
