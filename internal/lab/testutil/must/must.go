// Package must ends a test whose setup fails. Only tests import it.
package must

import "testing"

// Get returns value, or panics. It takes no testing.TB, so that it can wrap a call.
func Get[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Do fails the test if err is not nil.
func Do(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Succeed panics if err is not nil. It is Do for code that has no testing.TB, or is on another goroutine.
func Succeed(err error) {
	if err != nil {
		panic(err)
	}
}
