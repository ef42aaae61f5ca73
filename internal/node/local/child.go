package local

import (
	"errors"
	"log/slog"
	"os"
	"os/exec"
)

// Child is a process that this one has started, and waits for.
type Child struct {
	*os.Process
	ended chan struct{}
}

// StartChild starts a command, whose output it appends to a log file. If a signal ends it, the log says so.
func StartChild(cmd *exec.Cmd, logFile string) (*Child, error) {
	log, err := os.OpenFile(logFile, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	cmd.Stdout, cmd.Stderr = log, log
	if err := cmd.Start(); err != nil {
		return nil, errors.Join(err, log.Close())
	}
	c := &Child{cmd.Process, make(chan struct{})}
	go func() {
		defer close(c.ended)
		defer log.Close()
		if exit, ok := errors.AsType[*exec.ExitError](cmd.Wait()); ok && !exit.Exited() { // it had no chance to say so
			slog.New(slog.NewTextHandler(log, nil)).Error("the process was ended from outside", "cause", exit)
		}
	}()
	return c, nil
}

// Ended is closed once the process has ended.
func (c *Child) Ended() <-chan struct{} { return c.ended }

// Running reports false for nil too.
func (c *Child) Running() bool {
	if c == nil {
		return false
	}
	select {
	case <-c.ended:
		return false
	default:
		return true
	}
}
