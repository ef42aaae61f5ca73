package importer

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/api/arrowio"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/tools/importer/guess"
	"github.com/shardline/shardline/internal/tools/importer/loader"
)

// fakeCluster keeps the first value at each timestamp, and reports the others as a node does.
type fakeCluster struct {
	client *client.Client
	file   File // what is stated of each file besides its Options

	skipsStrings bool // by default, in line protocol; otherwise it refuses them
	lookUpStatus int  // if set, that of every look-up

	mu           sync.Mutex
	points       map[string]map[int64]float64 // by series, less its _measurement
	measurements map[string]string            // of each series
	integers     map[string]bool              // the series that were sent as such
	lines        []string                     // of line protocol, each after its request's query
	texts        []string                     // each after its series and its time
}

func newFakeCluster(t testing.TB) *fakeCluster {
	f := &fakeCluster{measurements: map[string]string{}, integers: map[string]bool{}, points: map[string]map[int64]float64{}}
	server := httptest.NewServer(f)
	t.Cleanup(server.Close)
	var err error
	f.client, err = client.New(client.Config{URLs: []string{server.URL}})
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func (f *fakeCluster) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == "/health" {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if r.Method == http.MethodGet {
		f.listNames(w)
		return
	}
	var refused []client.Refusal
	if r.URL.Path == "/api/v1/bulk" {
		var replays int
		refused, replays = f.bulk(r.Body)
		w.Header().Set("X-Shardline-Replays", fmt.Sprint(replays))
	}
	for in, n := bufio.NewScanner(r.Body), 1; in.Scan(); n++ {
		if quoted := strings.Contains(in.Text(), `"`); quoted && !f.skipsStrings {
			refused = append(refused, client.Refusal{Line: n, Reason: "string"})
		} else if in.Text() != "" && (!quoted || r.URL.Query().Get("strings") == "store") {
			f.lines = append(f.lines, r.URL.RawQuery+" "+in.Text())
		}
	}
	if len(refused) == 0 {
		w.WriteHeader(http.StatusNoContent)
		return
	}
	w.WriteHeader(http.StatusBadRequest)
	_ = json.NewEncoder(w).Encode(client.Error{
		Code: client.RefusedPoints, Message: "refused", RefusedCount: len(refused), Refused: refused[:min(len(refused), 100)],
	})
}

// listNames gives those of the series of numbers that have no labels.
func (f *fakeCluster) listNames(w http.ResponseWriter) {
	if f.lookUpStatus != 0 {
		w.WriteHeader(f.lookUpStatus)
		return
	}
	var names []string
	for name := range f.points {
		names = append(names, strings.Trim(name, `{"}`))
	}
	_ = json.NewEncoder(w).Encode(map[string]any{"values": names})
}

func (f *fakeCluster) bulk(body io.Reader) (refused []client.Refusal, replays int) {
	in, err := arrowio.NewReader(body)
	if err != nil {
		panic(err)
	}
	for place := 0; ; {
		line, err := in.Next()
		if err != nil {
			return refused, replays
		}
		labels := maps.Collect(series.Labels(line.Series.Device))
		delete(labels, "_measurement")
		name := client.Series{Name: line.Series.Name, Labels: labels}.String()
		for i, s := range line.Text {
			place, f.texts = place+1, append(f.texts, fmt.Sprintf("%s %s=%s", name, formatTime(line.T[i]), s))
		}
		if line.Text != nil {
			continue
		}
		f.integers[name] = in.Type == series.Integer
		f.measurements[name] = series.Value(line.Series.Device, "_measurement")
		if f.points[name] == nil {
			f.points[name] = map[int64]float64{}
		}
		for i, t := range line.T {
			place++
			if old, taken := f.points[name][t]; !taken {
				f.points[name][t] = line.V[i]
			} else if math.Float64bits(old) == math.Float64bits(line.V[i]) {
				replays++
			} else {
				refused = append(refused, client.Refusal{Line: place, Reason: "conflict", Series: name, T: t})
			}
		}
	}
}

// String lists the points as "series time=value time=value; series ...".
func (f *fakeCluster) String() string {
	var all []string
	for _, name := range slices.Sorted(maps.Keys(f.points)) {
		text := name
		for _, t := range slices.Sorted(maps.Keys(f.points[name])) {
			text += fmt.Sprintf(" %s=%v", strings.TrimSuffix(formatTime(t), "Z"), f.points[name][t])
		}
		all = append(all, text)
	}
	return strings.Join(all, "; ")
}

func (f *fakeCluster) load(t testing.TB, content string, opts Options) (*loader.Report, error) {
	path := filepath.Join(t.TempDir(), "file.csv")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	file := f.file
	file.Path, file.Options = path, opts
	return Run(t.Context(), f.client, file)
}

type Options = guess.Options

func run(ctx context.Context, c *client.Client, path string, stdin io.Reader, opts Options) (*loader.Report, error) {
	return Run(ctx, c, File{Path: path, Stdin: stdin, Options: opts})
}

func formatTime(t int64) string { return time.Unix(0, t).UTC().Format(time.RFC3339Nano) }

func oneIf(b bool) int { return map[bool]int{true: 1}[b] }

func problemLines(r *loader.Report) (lines []int) {
	for _, p := range r.Problems {
		lines = append(lines, p.Line)
	}
	return lines
}
