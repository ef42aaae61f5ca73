// Command powercut measures how soon a cluster serves again when all its processes are killed under load, and all but one
// are started again. It measures Shardline or etcd. Each trial has a new cluster, and leaves off another node.
package main

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/shardline/shardline/experiments/compare/rig"
	"github.com/shardline/shardline/internal/base/child"
)

type command struct {
	Binary string        `required:"" type:"existingfile" help:"The program to measure."`
	Etcd   bool          `help:"It is etcd, and every node is a voter."`
	Nodes  int           `default:"5"`
	Voters int           `help:"So many of Shardline's nodes hold no points."`
	Trials int           `default:"5"`
	Fill   int           `help:"First write so many million points, of 100,000 series."`
	All    bool          `help:"Start every node again, for comparison."`
	Load   time.Duration `default:"3s" help:"How long to write before the cut."`
}

func main() { rig.Main("Measure the time to serve again after a power cut.", &command{}) }

// devices is enough for a write to reach every group.
const devices = 500

func (c *command) Run(ctx context.Context) error {
	var times []time.Duration
	for trial := range c.Trials {
		off := trial % c.Nodes
		if c.All {
			off = -1
		}
		took, err := c.trial(ctx, off)
		if err != nil {
			return err
		}
		times = append(times, took.Round(10*time.Millisecond))
	}
	sorted := slices.Sorted(slices.Values(times))
	fmt.Println("median", sorted[len(sorted)/2], "slowest", sorted[len(sorted)-1], "of", times)
	return nil
}

// trial returns the time from the start of the processes until a write and a read have succeeded through each of them.
func (c *command) trial(ctx context.Context, off int) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Minute)
	defer cancel()
	dir, err := os.MkdirTemp("", "powercut")
	if err != nil {
		return 0, err
	}
	defer func() { _ = os.RemoveAll(dir) }() // it is a temporary directory
	port, err := child.FreePorts(2 * c.Nodes)
	if err != nil {
		return 0, err
	}
	s := &site{command: c, dir: dir, port: port}
	defer s.kill()
	if err := errors.Join(s.start(-1), s.create(ctx), s.awaitService(ctx, -1), s.fill(ctx)); err != nil {
		return 0, err
	}
	loading, stop := context.WithCancel(ctx)
	var load sync.WaitGroup
	for i := range c.Nodes {
		load.Go(func() {
			for ; loading.Err() == nil; time.Sleep(10 * time.Millisecond) {
				_ = s.write(loading, i) // it fails at the cut
			}
		})
	}
	time.Sleep(c.Load)
	s.kill()
	stop()
	load.Wait()
	began := time.Now()
	err = errors.Join(s.start(off), s.awaitService(ctx, off))
	return time.Since(began), err
}

// site is the processes of one trial. Node i takes clients on port+2i, and its peers on the next.
type site struct {
	*command
	dir     string
	port    int
	running []*exec.Cmd
}

func (s *site) url(i int) string  { return "http://127.0.0.1:" + strconv.Itoa(s.port+2*i) }
func (s *site) peer(i int) string { return "127.0.0.1:" + strconv.Itoa(s.port+2*i+1) }

func (s *site) args(i int) []string {
	name := strconv.Itoa(i)
	var seeds, members []string
	for j := range s.Nodes {
		seeds, members = append(seeds, s.peer(j)), append(members, fmt.Sprintf("%d=http://%s", j, s.peer(j)))
	}
	if peer := "http://" + s.peer(i); s.Etcd {
		return []string{
			"--name", name, "--data-dir", filepath.Join(s.dir, name), "--listen-client-urls", s.url(i), "--advertise-client-urls", s.url(i),
			"--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer, "--initial-cluster", strings.Join(members, ","),
		}
	}
	return []string{
		"node", "--name", name, "--dir", filepath.Join(s.dir, name), "--failure-domain", name, "--memory", "2GiB",
		"--http", strings.TrimPrefix(s.url(i), "http://"), "--listen", s.peer(i), "--seed", strings.Join(seeds, ","),
		"--voter-only=" + strconv.FormatBool(i >= s.Nodes-s.Voters),
	}
}

func (s *site) start(but int) error {
	for i := range s.Nodes {
		if i == but {
			continue
		}
		cmd := exec.Command(s.Binary, s.args(i)...)
		cmd.SysProcAttr = child.DieWithParent()
		if err := cmd.Start(); err != nil {
			return err
		}
		s.running = append(s.running, cmd)
	}
	return nil
}

func (s *site) kill() {
	for _, cmd := range s.running {
		_ = cmd.Process.Kill() // it may have ended
	}
	for _, cmd := range s.running {
		_ = cmd.Wait()
	}
	s.running = nil
}

func (s *site) create(ctx context.Context) error {
	if s.Etcd {
		return nil
	}
	return persist(ctx, func() error {
		return exec.CommandContext(ctx, s.Binary, "create", "--nodes", strconv.Itoa(s.Nodes), "--url", s.url(0)).Run()
	})
}

func (s *site) awaitService(ctx context.Context, but int) error {
	errs := make([]error, s.Nodes)
	var probes sync.WaitGroup
	for i := range s.Nodes {
		if i != but {
			probes.Go(func() {
				errs[i] = errors.Join(persist(ctx, func() error { return s.write(ctx, i) }), persist(ctx, func() error { return s.read(ctx, i) }))
			})
		}
	}
	probes.Wait()
	return errors.Join(errs...)
}

func persist(ctx context.Context, try func() error) error {
	for ; ; time.Sleep(20 * time.Millisecond) {
		if err := try(); err == nil || ctx.Err() != nil {
			return err
		}
	}
}

var key = base64.StdEncoding.EncodeToString([]byte("key"))

func (s *site) write(ctx context.Context, i int) error {
	if s.Etcd {
		return send(ctx, s.url(i)+"/v3/kv/put", fmt.Sprintf(`{"key": %q, "value": %[1]q}`, key))
	}
	var lines strings.Builder
	for device := range devices {
		fmt.Fprintf(&lines, "m,d=%d v=1 %d\n", device, time.Now().UnixNano())
	}
	return send(ctx, s.url(i)+"/write", lines.String())
}

// fill gives the groups an index and heads, which a heir must write and send.
func (s *site) fill(ctx context.Context) error {
	for post := range s.Fill * 100 {
		var lines strings.Builder
		for device := range 200 {
			fmt.Fprintf(&lines, "fill,d=%d s0=0", post%10*200+device)
			for sensor := 1; sensor < 50; sensor++ {
				fmt.Fprintf(&lines, ",s%d=%.2f", sensor, 100*rand.Float64())
			}
			fmt.Fprintln(&lines, "", time.Now().UnixNano())
		}
		if err := persist(ctx, func() error { return send(ctx, s.url(0)+"/write", lines.String()) }); err != nil {
			return err
		}
	}
	return nil
}

func (s *site) read(ctx context.Context, i int) error {
	if s.Etcd {
		return send(ctx, s.url(i)+"/v3/kv/range", fmt.Sprintf(`{"key": %q}`, key))
	}
	return send(ctx, s.url(i)+"/api/v1/aggregate", `{"series": ["v"], "functions": ["count"]}`)
}

// send gives up soon, since a request that came before there was a leader may wait for much longer than a new one.
func send(ctx context.Context, url, body string) error {
	ctx, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(body))
	if err != nil {
		return err
	}
	reply, err := http.DefaultClient.Do(req)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	text, err := io.ReadAll(reply.Body)
	if err == nil && reply.StatusCode >= 300 {
		err = fmt.Errorf("%s: %s %s", url, reply.Status, text)
	}
	return err
}
