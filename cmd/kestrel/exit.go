package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-perps/kestrel/client"
)

// undecidedError is client.ErrUnknown in other words. It has an exit status of its own, so that no script takes it for a failure.
type undecidedError string

func undecided(format string, args ...any) error { return undecidedError(fmt.Sprintf(format, args...)) }

func (e undecidedError) Error() string { return string(e) }

func (undecidedError) Is(target error) bool { return target == client.ErrUnknown }

func isUndecided(err error) bool { return errors.Is(err, client.ErrUnknown) }

// endedError says that an order was seen to end without reaching the state that was awaited.
type endedError struct{ error }

func isEnded(err error) bool { return errors.As(err, new(endedError)) }

// ofWait makes every other error of a command that waits undecided. Even a refusal says nothing of an order that an earlier run saved.
func ofWait(wait *client.State, err error) error {
	if wait == nil || err == nil || isEnded(err) {
		return err
	}
	return undecided("%v", err)
}

// gravest returns the first error that leaves an outcome open, or else the first of any kind.
func gravest(errs ...error) error {
	if i := slices.IndexFunc(errs, isUndecided); i >= 0 {
		return errs[i]
	}
	return cmp.Or(errs...)
}
