package main

import (
	"context"
	"os/signal"
	"syscall"
)

// untilHangup is for a command that must clean up when its terminal closes. That sends SIGHUP twice,
// so it stays caught until stop. Under nohup it stays ignored.
func untilHangup(ctx context.Context) (_ context.Context, stop context.CancelFunc) {
	if signal.Ignored(syscall.SIGHUP) {
		return context.WithCancel(ctx)
	}
	return signal.NotifyContext(ctx, syscall.SIGHUP)
}
