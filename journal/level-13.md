# Moving finished work to format level 13

## The problem

A large piece of work was written while level 12 was still open, and it added forms to that level. Then `cba22a2e`, which has none of them, became release 1.2.0.
So "level 12" named two formats, and a rolling upgrade would have sent the new forms to nodes that could not read them.

Seven forms already had a predicate in [features.go](../internal/format/features.go), and moving those was one word each. The danger was in forms that had none, because their authors could change level 12 freely.
The test of upgrades could not find them, since it began with release 1.1.0, whose level has no functions, burdens or archive. We read the whole difference from `cba22a2e` for changes to any encoding, and found four.

| Form | What would have happened | Now |
|---|---|---|
| One more number in a node's report of its burden | Each release would have misread the rest of every greeting from the other. | A third kind of report, as long as the second, which is sent only at level 13. |
| A staged catalog of functions had an odd version | Release 1.2.0 counts versions by one, so half of its catalogs looked staged. Calls would have waited, and only a cluster of new nodes could have released them. | See below. |
| The nodes' addresses in the archive's manifests | Nothing, since 1.2.0 ignores the field. | It is written only at level 13, so that a level has one meaning. |
| Backups with tallies, or fields that expire | Release 1.2.0 would have taken a sound backup for a damaged one. | They have format 7, or 8 if they are encrypted, which it refuses by name. |

Numbered batches stay as they were. A node offers them in its greeting, for one connection, and nothing of them is stored.

## Telling a staged catalog from one of 1.2.0

| Option | Why not |
|---|---|
| Keep the odd versions, and set a high bit from level 13 on | A recovered group stages the catalog that it has, and that must not sort after a later one elsewhere. With a high bit, a staged catalog from before the upgrade would. |
| Have each node release the odd catalogs when the level is raised | Backups and archives of 1.2.0 have them too, so every reader would have needed the level. |
| **Put eight zero bytes before half of the hash** | Chosen. It sorts just before the released form, tells two changes of one version apart by 64 bits, and 1.2.0 refuses it. Versions count by one again. |

A proxy has no map, so it learns the level from a third item in each group's answer, which 1.2.0 ignores. `FUNCTION LIST` asked with a word that 1.2.0 takes for another, and now uses that word only once it has seen a staged catalog.

## What it costs

The new work replaced the witnesses of 1.2.0 with tallies, and tallies need level 13. So from the first restart until `upgrade finish`, nothing guards against a write that is resent at another plain address because its node was killed.
To keep the witnesses for that time would have meant about 700 lines that serve only during an upgrade. The changelog says so.

This build still serves at level 11, although the rule since [level 10 ended](ending-level-10.md) is two levels. Most of the simulator's scenarios run at the oldest level, so ending it gives every seed another run, and that is a change of its own.

## Tests

`releases.TestAClusterOfTheLastReleaseIsUpgradedUnderLoad` takes a real build of 1.2.0 to this one, back, and there again under checked load.
`releases.TestTheLastReleasesFunctionsAndArchiveOutlastTheUpgrade` changes a function at each step, and restores each of those moments from one archive that both releases wrote.
The fixture `level-12` has directories and a backup of 1.2.0.
