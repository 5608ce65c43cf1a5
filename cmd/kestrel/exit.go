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

// gravest returns the first error that leaves an outcome open, or else the first of any kind.
func gravest(errs ...error) error {
	if i := slices.IndexFunc(errs, isUndecided); i >= 0 {
		return errs[i]
	}
	return cmp.Or(errs...)
}
