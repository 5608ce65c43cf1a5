//go:build nextversion

package version

// Newest is a version that does not exist yet, so that tests can upgrade to it. It is behind a build
// tag because no release could read the data of a cluster raised to it. See journal/formats.md.
const Newest = 10
