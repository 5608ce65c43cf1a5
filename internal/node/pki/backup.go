package pki

// Backup is the role of `kestrel backup`. It may read a store's whole state and log, and change nothing.
const Backup Role = "backup"
