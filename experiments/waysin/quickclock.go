package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

// quickClock is the wall clock of nodes that were built by buildWithQuickClock. It is ahead of the machine's by the
// number in a shared file. Their monotonic clocks run as ever, so no timeout passes sooner.
type quickClock struct{ ahead *atomic.Int64 }

// set moves the clock to a time, from which it runs on.
func (c quickClock) set(t int64) { c.ahead.Store(t - time.Now().UnixNano()) }

// clockVariable names the shared file. If the source did, each run would compile the whole program anew.
const clockVariable = "WAYSIN_CLOCK"

const quickClockSource = `package sched

import (
	"os"
	"sync/atomic"
	"syscall"
	"unsafe"
)

var ahead = func() *atomic.Int64 {
	fd, err := syscall.Open(os.Getenv(%q), syscall.O_RDONLY, 0)
	if err != nil {
		panic(err)
	}
	shared, err := syscall.Mmap(fd, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		panic(err)
	}
	return (*atomic.Int64)(unsafe.Pointer(&shared[0]))
}()
`

// quickEdits give a node the quick clock, and have it look for missing levels after each seal, as it has time to in a real week.
var quickEdits = []struct{ file, old, new string }{
	{"internal/base/sched/sched.go", "{ return time.Now() }", "{ return time.Now().Add(time.Duration(ahead.Load())) }"},
	{"internal/storage/sides/run.go", "lookEvery = time.Second", "lookEvery = 10 * time.Millisecond"},
}

// buildWithQuickClock builds the program of a checkout in dir. It changes nothing in the checkout.
func buildWithQuickClock(ctx context.Context, checkout, dir string) (program string, clock quickClock, err error) {
	if checkout, err = filepath.Abs(checkout); err != nil {
		return "", clock, err
	}
	clockFile := filepath.Join(dir, "clock")
	if clock, err = shareClock(clockFile); err != nil {
		return "", clock, err
	}
	if err := os.Setenv(clockVariable, clockFile); err != nil {
		return "", clock, err
	}
	sources := map[string]string{"internal/base/sched/ahead.go": fmt.Sprintf(quickClockSource, clockVariable)}
	for _, edit := range quickEdits {
		text, err := os.ReadFile(filepath.Join(checkout, edit.file))
		if err != nil {
			return "", clock, err
		}
		if strings.Count(string(text), edit.old) != 1 {
			return "", clock, fmt.Errorf("%s does not have %q once", edit.file, edit.old)
		}
		sources[edit.file] = strings.Replace(string(text), edit.old, edit.new, 1)
	}
	overlay, err := writeOverlay(checkout, dir, sources)
	if err != nil {
		return "", clock, err
	}
	program = filepath.Join(dir, "shardline")
	out, err := exec.CommandContext(ctx, "go", "build", "-C", checkout, "-overlay", overlay, "-o", program, "./cmd/shardline").CombinedOutput()
	if err != nil {
		return "", clock, fmt.Errorf("go build: %w: %s", err, out)
	}
	return program, clock, nil
}

func shareClock(name string) (quickClock, error) {
	file, err := os.Create(name)
	if err != nil {
		return quickClock{}, err
	}
	defer file.Close()
	if err := file.Truncate(8); err != nil {
		return quickClock{}, err
	}
	shared, err := syscall.Mmap(int(file.Fd()), 0, 8, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		return quickClock{}, err
	}
	return quickClock{(*atomic.Int64)(unsafe.Pointer(&shared[0]))}, nil
}

// writeOverlay returns a file for go build's -overlay, which puts sources in place of the checkout's.
func writeOverlay(checkout, dir string, sources map[string]string) (string, error) {
	replace := map[string]string{}
	for file, text := range sources {
		edited := filepath.Join(dir, filepath.Base(file))
		if err := os.WriteFile(edited, []byte(text), 0o600); err != nil {
			return "", err
		}
		replace[filepath.Join(checkout, file)] = edited
	}
	text, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	overlay := filepath.Join(dir, "overlay.json")
	return overlay, os.WriteFile(overlay, text, 0o600)
}
