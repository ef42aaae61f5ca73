package server_test

import (
	"fmt"
	"os"
	"os/exec"
	signals "os/signal"
	"strings"
	"syscall"
	"testing"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/node/local"
)

func wantLogged(t *testing.T, n local.Node, words string) {
	t.Helper()
	eventually(t, func() error {
		if log, err := os.ReadFile(n.LogFile()); err != nil || strings.Contains(string(log), words) {
			return err
		}
		return fmt.Errorf("%s does not say %q", n.LogFile(), words)
	})
}

func TestANodeOutlivesAHangupAndItsLogSaysWhyItEnds(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	t.Cleanup(func() { showLogs(t, dir) })
	cmd, nodes := up(t, dir, 3)
	for _, sig := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGHUP, syscall.SIGCONT} { // as when its shell exits
		check(t, syscall.Kill(nodes[0].PID, sig))
	}
	check(t, (&admin.Client{URL: nodes[0].URL()}).Check(t.Context(), "/health"))
	wantLogged(t, nodes[0], "ignoring SIGHUP")
	if group, err := syscall.Getpgid(nodes[0].PID); group != nodes[0].PID {
		t.Errorf("its pause could have others hung up: its group is %d, %v", group, err)
	}

	crash(t, nodes[1])
	wantLogged(t, nodes[1], "signal: killed")
	check(t, cmd.Process.Signal(syscall.SIGINT))
	check(t, cmd.Wait())
	wantLogged(t, nodes[0], `msg=stopped cause="terminated`)
}

func TestUpStopsItsNodesWhenItsTerminalCloses(t *testing.T) {
	t.Parallel()
	signals.Notify(make(chan os.Signal, 1), syscall.SIGHUP) // or up would inherit a nohup
	for _, sig := range []syscall.Signal{syscall.SIGHUP, syscall.SIGQUIT} {
		cmd, nodes := up(t, t.TempDir(), 1)
		check(t, cmd.Process.Signal(sig))
		if err := cmd.Wait(); running(nodes[0]) {
			t.Errorf("after the signal %q the node outlived up, which ended with %v", sig, err)
			crash(t, nodes...)
		}
	}
}

func TestANodeOutlivesTheReaderOfItsLog(t *testing.T) {
	t.Parallel()
	port := freePorts(t, 2)
	address := fmt.Sprint("127.0.0.1:", port)
	cmd := exec.Command(binary, "node", "--dir", t.TempDir(), "--http", address, "--listen", fmt.Sprint("127.0.0.1:", port+1))
	reader, log, err := os.Pipe()
	check(t, err)
	defer log.Close()
	check(t, reader.Close())
	cmd.Stderr = log
	check(t, cmd.Start())
	defer func() { _ = cmd.Process.Kill() }()
	ended := make(chan error, 1)
	go func() { ended <- cmd.Wait() }()
	eventually(t, func() error {
		if len(ended) > 0 {
			t.Fatal(<-ended)
		}
		if err := (&admin.Client{URL: "http://" + address}).Check(t.Context(), "/health"); !strings.Contains(fmt.Sprint(err), "waiting") {
			return err
		}
		return nil
	})
	check(t, cmd.Process.Signal(syscall.SIGTERM))
	check(t, <-ended)
}
