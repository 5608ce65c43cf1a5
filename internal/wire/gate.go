package wire

// LostCommits names a store that came back after an outage with commits that the others lack.
const LostCommits WarningKind = "lost_commits"
