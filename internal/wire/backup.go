package wire

// BackupLate means that a shard has had commits for some time which its backup lacks.
const BackupLate WarningKind = "backup_late"
