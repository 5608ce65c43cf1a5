package backup

import (
	"context"
	"errors"
	"io"
	"time"
)

var errSilent = errors.New("it has fallen silent")

// alarm ends a transfer that has stood still. One that makes progress may take any time.
type alarm struct {
	timer  *time.Timer
	ctx    context.Context
	cancel context.CancelCauseFunc
}

// withAlarm returns the context for a transfer, which must end with a call of stop.
func withAlarm(ctx context.Context, patience time.Duration) (context.Context, *alarm) {
	ctx, cancel := context.WithCancelCause(ctx)
	return ctx, &alarm{time.AfterFunc(patience, func() { cancel(errSilent) }), ctx, cancel}
}

// stop returns the transfer's error, or errSilent if that is its cause.
func (a *alarm) stop(err error) error {
	defer a.cancel(nil)
	if a.timer.Stop(); err != nil && a.ctx.Err() != nil {
		return context.Cause(a.ctx)
	}
	return err
}

// watch returns a reader, each of whose reads puts the alarm off.
func (a *alarm) watch(r io.Reader, patience time.Duration) io.Reader {
	return readerFunc(func(into []byte) (int, error) {
		a.timer.Reset(patience)
		return r.Read(into)
	})
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(into []byte) (int, error) { return f(into) }
