# B1062: one hung disk stopped the replacement of a dead node

A model that tested the fix of [B853](853-full-disk-stops-all-repairs.md) found this, with a frozen file system. Two groups set out for the hung node and stuck, and three more never began.

## The cause and the fix

A node told the controller only that its disk was full. It now says the same of a disk that has stored nothing for 10 s.
`cluster.TestADiskTakesNoGroupWhileItHasLongBeenHung` fails without that, and the tester's script passes with it.

## The cost

A repair begins again elsewhere if its target's disk stalls for 10 s.
