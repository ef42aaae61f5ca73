package child

import (
	"bytes"
	"encoding/json"
	"errors"
	"net"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
)

func TestAPortWithAListenerIsNotFree(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	if CheckFree(l.Addr().(*net.TCPAddr).Port, 1) == nil {
		t.Errorf("%s counts as free", l.Addr())
	}
}

func TestAProbeIsNotInheritedByAChild(t *testing.T) {
	port, err := FreePorts(1)
	if err != nil {
		t.Fatal(err)
	}
	var starters sync.WaitGroup
	var started atomic.Int32
	defer starters.Wait()
	for range 4 {
		starters.Go(func() {
			for started.Add(1) < 400 {
				if err := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^$").Run(); err != nil {
					t.Error(err)
				}
			}
		})
	}
	for started.Load() < 400 {
		if err := CheckFree(port, 1); err != nil {
			t.Fatal(err)
		}
	}
}

// Two runs of 150 among all ports overlap once in 76 draws, so these 30 would nearly always share one.
func TestNoPortIsHandedOutTwice(t *testing.T) {
	const n, runs, asChild = 150, 15, "CHILD_TAKES_PORTS"
	var firsts []int
	for range runs {
		first, err := FreePorts(n)
		if err != nil {
			t.Fatal(err)
		}
		firsts = append(firsts, first)
	}
	if os.Getenv(asChild) != "" {
		_ = json.NewEncoder(os.Stdout).Encode(firsts)
		return
	}
	other := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	other.Env = append(os.Environ(), asChild+"=1")
	out, err := other.Output()
	var theirs []int
	if err := errors.Join(err, json.NewDecoder(bytes.NewReader(out)).Decode(&theirs)); err != nil || len(theirs) != runs {
		t.Fatalf("the other process printed %q: %v", out, err)
	}
	firsts = slices.Sorted(slices.Values(append(firsts, theirs...)))
	for i, first := range firsts[1:] {
		if first < firsts[i]+n {
			t.Errorf("the %d ports from %d and from %d overlap", n, firsts[i], first)
		}
	}
}
