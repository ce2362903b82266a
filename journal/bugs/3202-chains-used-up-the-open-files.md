# B3202: chains of patches used up the open files

**How it showed.** A model that tested the core found it. With a limit of 1,024 open files, 32 threads and chains of 50 patches, starts failed with "too many open files", under a message that blamed a full disk.

**Cause.** A chain is read with all of its files open, and a start loaded one for each core. A backup that unloads its copies likewise kept a chain open for each group.

**Fix.** The disk is told the process's limit. A start loads only as many groups at once as would fill a quarter of it with the longest chains, which is four at 1,024 and no restriction at the 131,072 of the service file.
Copies may hold an eighth. One that finds no room stays in memory, and a backup tries to unload it again when its turn comes.

A semaphore for every file was suggested. But a start does not know a chain's length until it has opened it, so loaders that each held part of theirs could have waited for one another.

**Test.** `disk.TestChainsTakeOnlyAPartOfTheOpenFiles`.
