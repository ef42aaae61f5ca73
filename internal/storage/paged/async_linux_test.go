package paged

import (
	"os"
	"os/exec"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

// io_submit is a raw system call, so one that waited would keep its thread's core, and stop every collection.
// A pipe stands for a disk that is slow. Its writer is a process, which no collection can hold up.
func TestAReadThatWouldWaitHoldsNoThread(t *testing.T) {
	trip := processAsync().take()
	if trip == nil {
		t.Skip("this system allows no asynchronous reads")
	}
	writer := exec.Command("sleep", "10")
	pipe, err := writer.StdoutPipe()
	if err == nil {
		err = writer.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = writer.Process.Kill(), writer.Wait() }()
	h := &handle{fd: pipe.(*os.File).Fd()}
	h.users.Store(1)
	if err := unix.SetNonblock(int(h.fd), false); err != nil {
		t.Fatal(err)
	}
	q, ended := &request{buffers: [][]byte{make([]byte, 8)}, size: 8}, make(chan struct{})
	trip.handles, trip.requests, trip.then = append(trip.handles, h), append(trip.requests, q), func() { close(ended) }
	runtime.LockOSThread() // for good, so the thread and its mask end with the test
	var preemption unix.Sigset_t
	preemption.Val[0] = 1 << (unix.SIGURG - 1) // it would end a wait for a pipe, unlike one for a disk
	if err := unix.PthreadSigmask(unix.SIG_BLOCK, &preemption, nil); err != nil {
		t.Fatal(err)
	}
	processAsync().submit(trip)
	<-ended
	ready := []unix.PollFd{{Fd: int32(h.fd)}}
	if _, _ = unix.Poll(ready, 0); q.done || ready[0].Revents&unix.POLLHUP != 0 {
		t.Error("the read was not declined before its writer had ended")
	}
}
