# B735: Borrowed keys stay locked for as long as one node cannot reach another cell

A model that tested a record of requests against every promise found this on real processes of 0d1a02ad, and the lines of code below are those of that commit.
Its model-labelled class is "crash or hang", and it takes an ordinary fault.

Borrowed keys stay locked while one leader cannot reach another cell, and `tappet status` exits 0.

This is a hang, and takes a partial split.

Ten nodes form two cells. While journeys run, their home's leader loses its links to the other cell's five nodes. All other links work. After 25 s both groups take writes and `tappet status` exits 0, but a plain `MGET` of the second train's seats still gets `TRYAGAIN`. They come back only with the links. Three runs of three failed. The control, which spares the link to the lender's leader, passed.

A letter goes only to members of the group that it is for (internal/core/engine/post.go:82), and a node passes on only letters for its own groups (line 113). So no Return leaves, though the home's four followers reach the lender. Nothing makes that leader give way, or reports the old loan. I would also send letters by way of the sender's own followers, and have a group report a loan that is over 5 s old.

## State

It is open, and no fix has been tried yet. `open.TestLentKeyNeverComesBack` shows it, and is marked as expected to fail.
