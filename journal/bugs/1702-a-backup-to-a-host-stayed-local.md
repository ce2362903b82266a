# B1702: a backup to `-` or to `user@host:/path` stayed on the local machine

**Who found it.** A model that used the product as an operator would.

**How it showed.** `tappet backup URL backup@vault:/nightly` said "Saved" and exited 0, having made a local directory named `backup@vault:`. Its user would learn that on the day that the machine was lost.

**Cause.** Any text was taken for a path.

**Fix.** `backup` and `salvage` refuse `-`, a Windows share, and a name with a colon before its first slash, which is how scp, rsync, rclone and URLs name another machine. The error says to write `./NAME` if that is meant.
They also refuse a `~` or `$` that no shell has expanded, and quotes or a carriage return around the name, as the flags already did.

We first meant to take scp's rule as it is. But `date -Is` gives names such as `2027-01-09T22:40:53`, and nightly jobs use those, so a colon within a time of day is allowed.

**Test.** `backup.TestABackupGoesOnlyToWhatIsMeantAsALocalDirectory`.

**Cost.** A job that names its backups like `nightly:monday` must put `./` first.
