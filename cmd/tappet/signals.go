package main

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
)

// outliveHangups is for servers. A closing terminal sends SIGHUP, and so do hooks that rotate logs or renew certificates.
func outliveHangups(log *slog.Logger) {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	signal.Ignore(syscall.SIGPIPE) // or the next line of the log would end the process, once its reader had hung up
	go func() {
		for range hangups {
			log.Info("ignored SIGHUP; SIGTERM stops this process")
		}
	}()
}

// untilHangup is for a command that owns other processes, and must stop them when its terminal closes. It respects nohup.
func untilHangup(ctx context.Context) (context.Context, context.CancelFunc) {
	if signal.Ignored(syscall.SIGHUP) {
		return context.WithCancel(ctx)
	}
	return signal.NotifyContext(ctx, syscall.SIGHUP)
}
