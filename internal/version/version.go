// Package version numbers the formats of the log, the state on disk and the messages between nodes.
// They change together.
//
// A cluster runs at one version, which its ledger holds. A build serves a cluster at any version
// from Oldest to Newest, and uses nothing newer than the cluster's, so it can run beside the build
// before it. docs/upgrade.md says what a change of format needs.
package version

// Oldest is the version at which this build runs an existing cluster until an operator raises it. A new one
// starts at Newest. Nothing trades below Oldest, and nodes of older builds cannot connect.
const Oldest = 7
