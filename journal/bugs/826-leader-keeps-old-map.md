# B826: A node that could not save the map went on leading by its old one

A model that tested power cuts, clocks and far links found this. One node of five could write its log, but could create no file. After idle groups had merged, a write across groups
got `UNCERTAIN` every time if that node led its first key. `tappet node remove` moved nothing, while every node answered 200 at `/readyz`.

## Cause

A node acts on a map only once it has saved it. It told nobody but its log that it could not, so it kept posting letters to retired groups.

## Fix

Until the map is saved, the engine counts its disk as full. That one fact already makes a node give up leading and tells its peers not to count on it.
It now also fails `/readyz`, and keeps groups from moving there ([B852](852-stuck-newcomer-is-ready.md), [B853](853-full-disk-stops-all-repairs.md)).

The report also suggested counting free inodes. We left that out, since some file systems report none, and the failed save covers quotas too.

## Tests

`cluster.TestAFailedSyncOfTheMapEndsTheNodeAndAFullDiskDoesNot` and `engine.TestAMapThatCannotBeSavedCountsAsAFullDisk`.

The tester's script can no longer set its case up, since no merge begins beside a full disk. We ran a copy that fills the disk once the first merges have been ordered. It fails on 0d1a02ad, and passes now.
A second copy, made later in the same way, gave the same results, and its control passes. `open.TestALeaderThatCannotSaveTheMap` plays a third.

## Cost

Such a node's groups have one node less to spare until it has room, although its log still works, and they are not merged meanwhile.
