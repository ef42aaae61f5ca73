//go:build linux

package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
)

// address returns a node's port for clients (0) or for other nodes (1).
func (m *Machine) address(node, which int) string {
	return net.JoinHostPort(m.Machines[node], strconv.Itoa(m.Port+2*node+which))
}

func (m *Machine) token() string { return fmt.Sprintf("%x", sha256.Sum256([]byte(m.Secret))) }

func (m *Machine) operator(node int) *admin.Client {
	return &admin.Client{URL: "http://" + m.address(node, 0), Token: m.token(), HTTP: &http.Client{Timeout: time.Minute}}
}

func (m *Machine) nodeDir(stage string) string {
	return filepath.Join(m.Dir, stage, fmt.Sprint("node-", m.Index))
}

// command returns one that runs on this machine's cores, and ends with this program.
func (m *Machine) command(ctx context.Context, argv ...string) *exec.Cmd {
	if m.cores != "" {
		argv = append([]string{"taskset", "--cpu-list", m.cores}, argv...)
	}
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	cmd.Env = append(os.Environ(), "SHARDLINE_SECRET="+m.Secret, "SHARDLINE_ADMIN_TOKEN="+m.token(),
		"SHARDLINE_WRITE_TOKEN="+m.token()[:32], "SHARDLINE_PLAIN_HTTP=true")
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

// withNode runs this machine's node during do. Memory and cache are in proportion to its cores.
func (m *Machine) withNode(ctx context.Context, dir string, do func(context.Context, *os.Process) error) error {
	name := fmt.Sprint("node-", m.Index)
	domain := name
	if zones := m.full().zones; zones > 0 {
		domain = fmt.Sprint("zone-", m.Index%zones)
	}
	logFile, err := os.Create(filepath.Join(m.Out, name+".log"))
	if err != nil {
		return err
	}
	defer logFile.Close()
	cmd := m.command(context.WithoutCancel(ctx), append([]string{
		m.Binary, "node", "--dir", dir, "--name", name, "--failure-domain", domain, "--http", m.address(m.Index, 0), "--listen", m.address(m.Index, 1),
		"--seed", m.address(0, 1) + "," + m.address(1, 1),
		fmt.Sprint("--cores=", m.Cores), fmt.Sprintf("--memory=%dGiB", 2*m.Cores), fmt.Sprintf("--cache=%dMiB", 16*m.Cores),
	}, m.NodeFlag...)...)
	cmd.Stdout, cmd.Stderr = logFile, logFile
	if err := cmd.Start(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	ended := make(chan struct{})
	go func() {
		cancel(errors.Join(fmt.Errorf("%s has ended; see %s", name, logFile.Name()), cmd.Wait()))
		close(ended)
	}()
	err = do(ctx, cmd.Process)
	_ = cmd.Process.Signal(syscall.SIGTERM) // it may have ended
	<-ended
	return err
}

// copyNode copies a stopped node's directory. Files that never change are only linked.
func copyNode(from, to string) error {
	return filepath.WalkDir(from, func(path string, entry fs.DirEntry, err error) error {
		twin := to + strings.TrimPrefix(path, from)
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(twin, 0o700)
		case filepath.Ext(path) == ".slice" || filepath.Ext(path) == ".side":
			return os.Link(path, twin)
		}
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		return os.WriteFile(twin, content, 0o600)
	})
}
