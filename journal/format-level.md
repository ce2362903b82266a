# One format level, and a table of slots

## The problem

There were separate numbers for the peer port's hello (4), its streams (9) and the directory (7), and peers needed an exact match. So no two builds could
serve together, and a start raised the directory's format at once. Also, a slot's group was computed from the number of groups, so one more group would have
moved half of all slots.

## What was done

The map holds the cluster's level, and a build speaks a range. A hello carries that range, and a node turns away a caller whose range lacks the cluster's level.
A map at a level that the build does not speak gives its own error, which stops the start. Treating it as damage, as any other unreadable map is,
would have had an older build fetch it again and write over it.

The first level is 10, above all the old numbers. So a build from before levels refuses a newer directory by its own check, with no new code.

The map also holds a table of slot ranges. A stored map with no level gets the table that the old arithmetic gave, and a test compares the two.
In memory the table has an array of 16,384 owners, so a request is routed by one load. Versions of a map share it.

## Not done yet

There is only one level, so nothing chooses between two when it writes, and no command raises it. Those belong with the first test of a rolling upgrade.
