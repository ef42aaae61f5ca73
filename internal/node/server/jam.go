//go:build checked

package server

import (
	"os"
	"os/signal"
	"syscall"

	"github.com/shardline/shardline/internal/base/locks"
)

// The history check deadlocks a node by a signal: its state machines with SIGUSR1, and its Raft with SIGUSR2.
func init() {
	classes := map[os.Signal]string{syscall.SIGUSR1: "state.State", syscall.SIGUSR2: "consensus.replica"}
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGUSR1, syscall.SIGUSR2)
	go func() { locks.Jam(classes[<-signals]) }()
}
