package e2e

import (
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/node/local"
	"github.com/shardline/shardline/internal/storage/store/s3test"
)

var backupID = regexp.MustCompile(`\d{8}T\d{6}\.\d{3}Z-[0-9a-f]{4}`)

// fails runs a command that must fail, and checks what it says.
func (s *site) fails(says string, args ...string) string {
	s.t.Helper()
	_, err := s.run(binary, args...)
	if err == nil {
		s.t.Fatalf("%q succeeded", args)
	}
	s.wantText(err.Error(), says)
	return err.Error()
}

func (s *site) write(lines string) {
	s.t.Helper()
	_, err := s.client.Write(s.t.Context(), []byte(lines), client.WriteOptions{})
	s.check(err)
}

func filesUnder(dir, suffix string) (paths []string) {
	_ = filepath.WalkDir(dir, func(path string, d fs.DirEntry, _ error) error {
		if d != nil && !d.IsDir() && strings.HasSuffix(path, suffix) {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

func TestBackupToADirectory(t *testing.T) {
	s, dir := openSite(t, local.Options{Nodes: 3, Dir: t.TempDir(), Slice: 48 * time.Hour}), t.TempDir()
	to := "file://" + dir
	s.fails("has no whole backup", "restore", "--from", to)
	s.fill(6, 70_000)
	s.check(s.client.Seal(t.Context()))
	s.shardline("admin", "retention", "--keep", "1y", "--match", "recent")
	s.write(fmt.Sprintf("m recent=1,other=2 %d\nm other=3 -5", time.Now().UnixNano())) // these stay unsealed
	before := s.export(s.client, nil)
	first := backupID.FindString(s.shardline("backup", "--to", to))

	s.shardline("admin", "delete", `noise{turbine=~"T[12]"}`, "--start", "1700100000000000000", "--end", "1700200000000000000", "--yes")
	s.write("noise,turbine=T1 x=1 1")
	_, err := s.client.WriteBulk(t.Context(), []client.Points{{Series: before[`noise{turbine="T1"}`].Series, T: before[`noise{turbine="T1"}`].T[15_000:][:1], V: []float64{7}}})
	s.check(err)
	after := s.export(s.client, nil)
	second := backupID.FindString(s.shardline("backup", "--to", to))
	s.wantText(s.shardline("backup", "list", "--to", to), first, second)

	t.Run("restores to any size", func(t *testing.T) {
		for _, c := range []struct {
			nodes, groups int
			backup        []string
			want          points
		}{{5, 0, nil, after}, {1, 3, nil, after}, {2, 0, []string{"--backup", first}, before}} {
			fresh := openSite(t, local.Options{Nodes: c.nodes, Groups: c.groups, Dir: t.TempDir()})
			fresh.wantText(fresh.shardline(append([]string{"restore", "--from", to}, c.backup...)...), "Retention is suspended")
			fresh.wantPoints(fresh.export(fresh.client, nil), c.want)
			if adopted := strings.Contains(fresh.metrics(0), `kind="restore"`); c.nodes == 2 && !adopted || c.nodes == 1 && adopted {
				t.Errorf("with %d groups, files were adopted: %v", c.groups, adopted)
			}
			fresh.fails("not empty", "restore", "--from", to)
			fresh.wantText(fresh.shardline("admin", "retention"), "1y (suspended)")
			fresh.write("m recent=1 1")
			fresh.fails("--yes", "admin", "retention", "--resume")
			fresh.wantText(fresh.shardline("admin", "retention", "--resume", "--yes"), "deletes 1 point", "1y  ")
			fresh.Stop()
		}
	})

	// Undoing part of the delete overwrites nothing.
	s.wantText(s.shardline("restore", "--from", to, "--backup", first, "--match", `noise{turbine="T1"}`, "--start", "1700090000000000000", "--end", "1700300000000000000"),
		"from 2023-11-15T23:13:20Z until 2023-11-18T09:33:20Z", "Brought back 9,999 points. 11,000 were there already, and 1 have other values")
	mended := before[`noise{turbine="T1"}`]
	mended.V[15_000] = 7
	after[`noise{turbine="T1"}`] = mended
	s.wantPoints(s.export(s.client, nil), after)

	s.fails("--yes", "backup", "prune", "--to", to, "--keep", "1")
	s.shardline("backup", "verify", "--to", to, "--backup", first)
	objects := len(filesUnder(dir, ""))
	s.wantText(s.shardline("backup", "prune", "--to", to, "--keep", "1", "--yes"), first, "Dropped 1 backup")
	if left := len(filesUnder(dir, "")); left >= objects-1 {
		t.Errorf("a prune left %d of %d objects", left, objects)
	}
	s.wantText(s.shardline("backup", "verify", "--to", to), second)
}

func TestDamagedBackupNamesWhatItLacks(t *testing.T) {
	s, dir := newSite(t, 1), t.TempDir()
	to := "file://" + dir
	want := s.fill(6, 70_000)
	s.check(s.client.Seal(t.Context()))
	// A recheck can upload again only the files that the cluster still has.
	s.await("end of the rewrites", 2*time.Minute, func() bool { return !strings.Contains(s.shardline("status"), "still to be rewritten") })
	s.shardline("backup", "--to", to)
	again := s.shardline("backup", "--to", to)
	s.wantText(again, "Uploaded 0 files")
	s.wantText(s.metrics(0), `shardline_background_seconds_total{kind="backup"} 0`+"\n") // no query has run

	files := filesUnder(dir, ".slice")
	missing, flipped := files[0], files[len(files)-1]
	data := must(os.ReadFile(flipped))
	data[len(data)/2] ^= 1
	s.check(os.WriteFile(flipped, data, 0o600))
	s.check(os.Remove(missing))
	named := []string{filepath.Base(missing) + " is missing: it has points from 2023-11", filepath.Base(flipped) + " is damaged", "2 problems"}
	s.wantText(s.fails("", "backup", "verify", "--to", to), named...)
	fresh := newSite(t, 3)
	for range 2 {
		fresh.wantText(fresh.fails("", "restore", "--from", to), named...)
	}
	if out, err := fresh.run(binary, "status"); err == nil || !strings.Contains(out+err.Error(), "is unfinished") {
		t.Errorf("the status of a cluster with part of a backup: %s%v", out, err)
	}
	fresh.fails("only part of backup", "backup", "--to", to)

	s.wantText(s.shardline("backup", "--to", to, "--recheck"), "is whole")
	fresh.fails("is unfinished", "restore", "--from", to)
	fresh.shardline("restore", "--from", to, "--backup", backupID.FindString(again))
	fresh.wantPoints(fresh.export(fresh.client, nil), want)
}

// The path leads through the working directory, which differs for one node.
func TestBackupRefusesADirectoryThatIsNotShared(t *testing.T) {
	if _, err := os.Stat("/proc/self/cwd"); err != nil {
		t.Skip("there is no /proc")
	}
	t.Chdir(t.TempDir())
	s := newSite(t, 3)
	s.StopNode(2)
	t.Chdir(t.TempDir())
	s.check(s.StartNode(2))
	s.check(s.WaitReady(t.Context(), 2))
	s.fails("node-2 does not share", "backup", "--to", "file:///proc/self/cwd/backups")
}

var upload = regexp.MustCompile(`-[0-9a-f]{16}\.slice$`)

// gate passes requests on to an S3 server. While it is shut, it holds up those for slice files once some have passed.
type gate struct {
	current atomic.Pointer[shutting]
	puts    sync.Map // how often each file was stored, under any upload
}

type shutting struct {
	allowed atomic.Int64
	passed  chan struct{} // gets a value for each request that passes
	holding chan struct{} // and for the first that is held
	ended   chan struct{} // closing it fails those that are held
}

func (g *gate) shut(allowed int) *shutting {
	s := &shutting{passed: make(chan struct{}, allowed), holding: make(chan struct{}, 1), ended: make(chan struct{})}
	s.allowed.Store(int64(allowed))
	g.current.Store(s)
	return s
}

func (g *gate) open() {
	if s := g.current.Swap(nil); s != nil {
		close(s.ended)
	}
}

func (g *gate) before(server string) http.Handler {
	proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(server)))
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s := g.current.Load()
		if s != nil && strings.HasSuffix(r.URL.Path, ".slice") {
			if s.allowed.Add(-1) < 0 {
				sched.Signal(s.holding).Notify()
				<-s.ended
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			defer func() { s.passed <- struct{}{} }()
		}
		if r.Method == http.MethodPut {
			count, _ := g.puts.LoadOrStore(upload.ReplaceAllString(r.URL.Path, ".slice"), new(atomic.Int64))
			count.(*atomic.Int64).Add(1)
		}
		proxy.ServeHTTP(w, r)
	})
}

// start returns once the gate holds a command up. wait returns how it ended.
func (g *gate) start(on *site, args ...string) (_ *os.Process, wait func() error) {
	const allowed = 8
	var out strings.Builder
	s, cmd, exit := g.shut(allowed), on.command(binary, append(args, "--url", on.URLs()[0])...), make(chan error, 1)
	cmd.Stdout, cmd.Stderr = &out, &out
	on.check(cmd.Start())
	go func() { exit <- cmd.Wait() }()
	for _, event := range append(slices.Repeat([]chan struct{}{s.passed}, allowed), s.holding) {
		select {
		case <-event:
		case err := <-exit:
			on.t.Fatalf("%q ended too early: %v: %s", args, err, &out)
		}
	}
	return cmd.Process, func() error {
		if err := <-exit; err != nil {
			return fmt.Errorf("%w: %s", err, &out)
		}
		return nil
	}
}

func TestBackupToS3OutlivesItsNodeAndItsCommand(t *testing.T) {
	for _, server := range s3test.Servers {
		t.Run(server.Program, func(t *testing.T) { backUpThroughFailures(t, server.Start(t)) })
	}
}

func backUpThroughFailures(t *testing.T, at backups.Location) {
	g := new(gate)
	front := httptest.NewServer(g.before(at.Endpoint))
	t.Cleanup(front.Close)
	t.Cleanup(g.open)
	s, fresh := openSite(t, local.Options{Nodes: 4, Dir: t.TempDir(), Slice: 48 * time.Hour}), newSite(t, 3)
	at.Endpoint = front.URL
	useS3(t, at) // only the commands have the credentials
	want := s.fill(8, 70_000)
	s.check(s.client.Seal(t.Context()))

	command, wait := g.start(s, "backup", "--to", at.URL)
	s.wantText(s.shardline("backup", "prune", "--to", at.URL, "--keep", "1", "--yes"), "A backup is under way")
	s.check(command.Kill())
	_ = wait()
	fresh.fails("has no whole backup", "restore", "--from", at.URL)
	held := g.current.Load()
	defer close(held.ended)

	_, wait = g.start(s, "backup", "--to", at.URL)
	s.KillNode(0)
	g.open()
	s.check(wait())
	for path, count := range g.puts.Range {
		if n := count.(*atomic.Int64).Load(); n > 1 && strings.HasSuffix(path.(string), ".slice") {
			t.Errorf("%s was uploaded %d times", path, n)
		}
	}

	_, wait = g.start(fresh, "restore", "--from", at.URL)
	fresh.check(fresh.Signal(0, syscall.SIGSTOP))
	g.open()
	fresh.check(wait())
	fresh.check(fresh.Signal(0, syscall.SIGCONT))
	fresh.wantPoints(fresh.export(fresh.client, nil), want)

	for _, node := range slices.Concat(s.Nodes(), fresh.Nodes()) {
		if log := string(must(os.ReadFile(node.LogFile()))); strings.Contains(log, at.Secret) || strings.Contains(log, at.KeyID) {
			t.Errorf("%s has the credentials", node.LogFile())
		}
	}
}
