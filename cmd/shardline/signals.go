package main

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
)

// outliveTerminal keeps a node from ending, with no word, when its shell or the reader of its log goes away.
// The kernel also hangs up on a process that is paused when the shell of its job exits.
func outliveTerminal(log *slog.Logger) {
	signal.Ignore(syscall.SIGPIPE)
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	go func() {
		for range hangups {
			log.Warn("ignoring SIGHUP; SIGTERM stops a node")
		}
	}()
}

// untilHangup is for a command that must stop its nodes when its terminal closes, or quits it. It respects nohup.
func untilHangup(ctx context.Context) (context.Context, context.CancelFunc) {
	if signal.Ignored(syscall.SIGHUP) {
		return signal.NotifyContext(ctx, syscall.SIGQUIT)
	}
	return signal.NotifyContext(ctx, syscall.SIGHUP, syscall.SIGQUIT)
}
