package wire

// BackupLate means that a shard has had commits for some time which its backup lacks, or that its bases or its pruning keep failing.
const BackupLate WarningKind = "backup_late"

// ArchiveFailing means that the backup cannot bring the archive up to date.
const ArchiveFailing WarningKind = "archive_failing"
