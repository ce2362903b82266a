# B742. Salvage preferred the logs of nodes that had been given up

**Found by:** a model that tested the operator's tools.

**How it showed.** A salvage of all six directories of a recovered cluster said that it had every write, and lacked the 1,000 sales since the recovery.

**Cause.** Salvage compared logs by term alone. The lost nodes had held more elections, and their own voters then proved their log.

**Fix.** A directory that the newest map has given up, or has never heard of, proves nothing. It is used only if no other log shows that its group has gone on. Leaving such directories out altogether would be simpler, but they may have the last copy of a group that stayed stopped. A recovery also skips 65,536 terms.

**Test:** `TestTheLogsOfNodesThatWereGivenUpLoseWhateverTheirTerm`.

**Cost.** A recovered group's term takes two more bytes in each message.
