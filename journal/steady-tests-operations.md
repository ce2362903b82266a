# Chance failures in the tests of operations

This covers 13 packages below `internal/lab/e2e`: `names`, `disks`, `tools`, `founding`, `splits`, `members`, `backups`, `growth`, `nameservers`, `releases`, `repairs`, `rescue` and `salvage`.
`cmd` and `deploy` have no tests of their own. The aim was that all together fail in under 1 run of 100. **That has not been shown**, since we ran each package only 14 to 29 times.
So we made races likelier, with altered builds and by stopping processes.

## What we ran

Three to five packages ran at once on four cores, with `GOMAXPROCS=32`. The cores were 70 to 100% busy, which is far more crowded than CI.

| Conditions | Runs of a package | What failed |
|---|---|---|
| Only crowded | 77 | Nothing |
| The test and all its nodes stopped for 1 s, every 4 to 13 s | 50 | A stopped cell's status, and a backup after a restart |
| A random process and its parent stopped for up to 0.3 s, about once a second | 25 | Nothing |
| The test up to 0.7 s late at half of its waits | 11 | Nothing |
| A third of the nodes up to 1 s late to listen, or to read their disks | 16 | Nothing |
| Each node's view, status, saved map and controller up to 0.3 s late | 25 | Stock clients during a split, twice |
| Every leader handing over about once a second. Tests that wait for settled leaders were skipped | 21 | A repair that waits for room. Also, three times, the test that `dev` settles its leaders, which cannot pass on that build |

## Causes that were removed

| Test | Cause | Change |
|---|---|---|
| `TestARepairWaitsForRoomAndSaysSo` | A bug in the store, [B560](bugs/560-a-group-without-a-leader-took-no-room.md) | A group keeps its size between leaders |
| `TestAStoppedCellIsShownAsItIs` | Nearly every founding is followed by hand-overs 2 s later. `tappet status` caught one, and showed a fourth stopped group | The test lets leaders settle before its kills |
| `TestThreeNodesOfOneCellAreLost` | It took a backup through a node that was still starting | It waits for that node |
| `TestBackupAndRestore`, found by reading | `IncrementOnce` asked each node once, and could miss a leader that moved | It follows `MOVED` for a second round |

## What is left

We changed none of these limits.

| Test | Measured | Limit |
|---|---|---|
| `TestStockClientsNoticeNothing` | The taker of a slot sends clients back to the giver until its view has been refreshed. With late views it failed 16 runs of 20. The real build passed all of 65, and 40 of those allowed one redirection less | go-redis gives up after about 0.1 s |
| `TestSignalsShowFullDisksInAnIdleCluster` | Up to 24 s, since a node that has given way rests for 25 s. A relapse would double that, but we saw none in about 60 runs | 30 s |
| `TestAStreamOfManyKeysKeepsToItsMemory` | 163 MiB on average, and 169 at most | 200 MiB |
| `TestANodeAtANewAddressIsNotTakenForACopy` | About 2.5 s, and 3.6 s with freezes | 5 s |
| The slowest request in `bench --event restart` | 1.6 s on average, and 3.8 s with freezes | 5 s |

## Suspicions that came to nothing

- **Ports.** Each is claimed from `lab.FreeAddr`, or chosen by the kernel. The commands that are given no port are refused before they listen, and `nameservers` has a network of its own.
  A child that is forked while `FreeAddr` tries a port holds that port until its exec. That lasted 10 ms at most in 665 cases, while `tappet version` took 56 ms on the same cores.
- **Paths.** Only `tappet dev` and a few refused commands use the default witness directory. All our runs shared it, and one network.
- **Git and the date.** No test reads a tag, a branch or the version, and our builds had none stamped on them. Certificates and fresh tokens are made as the tests run, and the holds in old releases' files go by their log's clock.
