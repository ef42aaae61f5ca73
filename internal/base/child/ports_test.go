package child

import (
	"net"
	"os/exec"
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
	var starters sync.WaitGroup
	var started atomic.Int32
	defer starters.Wait()
	for range 4 {
		starters.Go(func() {
			for started.Add(1) < 400 {
				if err := exec.CommandContext(t.Context(), "true").Run(); err != nil {
					t.Error(err)
				}
			}
		})
	}
	for started.Load() < 400 {
		port, err := FreePorts(1)
		if err == nil {
			err = CheckFree(port, 1)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}
