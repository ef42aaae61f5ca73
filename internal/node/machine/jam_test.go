package machine

import (
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// verdict judges real dumps, while a goroutine holds a lock during hold, and another waits for it.
func verdict(hold, release func()) (deadlocked bool) {
	var (
		mu   sync.RWMutex
		both sync.WaitGroup
		jam  Jam
	)
	defer both.Wait()
	defer release()
	mu.RLock()
	both.Go(func() { hold(); mu.RUnlock() })
	both.Go(func() { mu.Lock(); defer mu.Unlock() })
	buffer := make([]byte, 1<<20)
	dump := func() string { return string(buffer[:runtime.Stack(buffer, true)]) }
	for !strings.Contains(dump(), "[sync.RWMutex.Lock") {
		time.Sleep(time.Millisecond)
	}
	for range 4 * jamSamples {
		time.Sleep(5 * time.Millisecond)
		deadlocked = jam.Deadlocked(dump()) || deadlocked
	}
	return deadlocked
}

func TestOnlyADeadlockIsTakenForOne(t *testing.T) {
	var other sync.Mutex
	other.Lock()
	if !verdict(other.Lock, other.Unlock) {
		t.Error("a holder that waits for another lock is no deadlock")
	}
	var done atomic.Bool
	compute := func() {
		for !done.Load() {
			continue
		}
	}
	if verdict(compute, func() { done.Store(true) }) {
		t.Error("a holder that computes is a deadlock")
	}
	var pipe [2]int
	if err := syscall.Pipe(pipe[:]); err != nil {
		t.Fatal(err)
	}
	reader, writer := os.NewFile(uintptr(pipe[0]), "r"), os.NewFile(uintptr(pipe[1]), "w")
	defer reader.Close()
	if verdict(func() { _, _ = reader.Read(make([]byte, 1)) }, func() { _ = writer.Close() }) {
		t.Error("a holder that is in a call to the system is a deadlock")
	}
}
