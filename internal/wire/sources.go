package wire

// SourceFailing means that orders wait for a source of appended bytes.
const SourceFailing WarningKind = "source_failing"
