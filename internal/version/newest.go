//go:build !nextversion

package version

// Newest is the highest version that this build can follow.
const Newest = 9
