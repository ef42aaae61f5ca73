//go:build linux

package main

import (
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/api/admin"
)

// onAMachine plays one part. The machines tell each other how far they are through series in the cluster itself.
func onAMachine(empty bool) {
	names := strings.Split(*machines, ",")
	s := &site{farmland: newFarmland(), token: os.Getenv("SHARDLINE_ADMIN_TOKEN"), generator: *index - *nodes, generators: len(names) - *nodes}
	if s.generators < 1 || *index < 0 || *index >= len(names) || s.token == "" || os.Getenv("SHARDLINE_SECRET") == "" {
		log.Fatal("give more -machines than -nodes, an -index among them, and the same secret and tokens to all")
	}
	address := func(node, which int) string { return net.JoinHostPort(names[node], strconv.Itoa(*port+2*node+which)) }
	for node := range *nodes {
		s.urls = append(s.urls, "http://"+address(node, 0))
	}
	must(os.MkdirAll(*dir, 0o750))
	if s.generator < 0 {
		s.serve(empty, "--http", address(*index, 0), "--listen", address(*index, 1), "--seed", address(0, 1)+","+address(1, 1))
		return
	}
	for node := range *nodes {
		for s.operator(node).Check(ctx, "/ready") != nil {
			time.Sleep(300 * time.Millisecond)
		}
	}
	if empty {
		s.load()
		s.tell("loaded", int64(s.generator), 1)
	}
	if s.generator == 0 {
		s.hear("loaded", 0, s.generators)
		s.prepare()
		s.tell("start", s.lead().Add(5*time.Second).UnixNano(), 1)
	}
	s.generate(s.awaitStart())
	for node := range *nodes { // or a next run would take these nodes for its own
		for s.operator(node).Listening(ctx) == nil {
			time.Sleep(300 * time.Millisecond)
		}
	}
}

func (s *site) serve(empty bool, flags ...string) {
	name, nodeDir := fmt.Sprint("node-", *index), filepath.Join(*dir, "node")
	cmd := exec.CommandContext(ctx, flag.Arg(0), append([]string{
		"node", "--dir", nodeDir, "--name", name, "--failure-domain", name,
		"--cores", fmt.Sprint(*cores), "--memory", fmt.Sprint(*cores, "GiB"), "--dead-after", deadAfter.String(),
	}, flags...)...)
	logFile := get(os.Create(filepath.Join(*dir, "node.log")))
	defer logFile.Close()
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = logFile, logFile, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(cmd.Start())
	for empty && *index == 0 && s.operator(0).Create(ctx, admin.Creation{Nodes: *nodes, Groups: *groups, PlaceBy: *placeBy}) != nil {
		time.Sleep(time.Second)
	}
	start := s.awaitStart()
	s.suffer(start, nodeDir, cmd.Process.Signal)
	s.hear("ended", start.UnixNano(), 1)
	time.Sleep(3 * time.Second)             // for the others to hear it
	_ = cmd.Process.Signal(syscall.SIGTERM) // it may have been lost
	_ = cmd.Wait()
}

// tell stores values from a time on.
func (s *site) tell(what string, at int64, values ...float64) {
	points := client.Points{Series: client.Series{Name: what, Labels: map[string]string{"of": "cells"}}, V: values}
	for i := range values {
		points.T = append(points.T, at+int64(i))
	}
	c := s.connect(0, 1, time.Minute)
	defer c.Close()
	get(c.WriteBulk(ctx, []client.Points{points}))
}

// hear waits until so many values were told from a time on.
func (s *site) hear(what string, from int64, count int) client.Line {
	c := s.connect(*index%(*nodes/2), *nodes/2, time.Second)
	defer c.Close()
	req := &client.ChartRequest{Points: max(3, count)}
	req.Series, req.Start, req.End = []client.Series{{Name: what, Labels: map[string]string{"of": "cells"}}}, client.Nanos(from), client.At(time.Now().AddDate(0, 0, 1))
	for ; ; time.Sleep(time.Second) {
		if answer, err := c.Chart(ctx, req); err == nil && len(answer.Lines[0].T) >= count {
			return answer.Lines[0]
		}
	}
}

func (s *site) awaitStart() time.Time {
	return time.Unix(0, s.hear("start", time.Now().UnixNano(), 1).T[0])
}
