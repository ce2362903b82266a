# B770. A single node named a sound file as the damaged one

**Found by:** a model that tested storage and restarts.

**How it showed.** With one log file cut short, it named the next. With a damaged snapshot after a reboot, it wrote although it said that nothing was changed.

**Cause.** A gap was blamed on the file in which it ended, and snapshots were read after the start's first writes.

**Fix.** A gap at the start of a file is blamed on the one before. A single node reads its snapshots first.

**Test:** `TestASingleNodeNamesTheLogFileThatIsCutShort`.

**Cost.** Nothing.
