# Simulating a library's load

A change of the libraries had a model and tests on real processes, but no simulation. So nothing tried its real code in many orders of steps.

The main simulator has no addresses that run commands off their loop, and a change asks its groups from many goroutines. So [this one](../internal/libraries/simulation_test.go) is a test of its own, in the virtual time of `testing/synctest`.
It takes Raft as given, and runs the real senders, commands, states and movers of slots. Each draw depends only on the seed, the time and who draws, so the order in which goroutines run decides nothing.

Each edit adds its name to the source of one library. A call must then see all that an earlier call has seen, and all that has been acknowledged. Five seconds after the last fault, every slot must serve calls.

In 400 runs, 4,893 changes were acknowledged and 6,236 slots moved, and it found no bug. To see that it could, we broke one rule at a time:

| What we broke | The first seed that caught it |
|---|--:|
| L1: a group takes an older catalog | 0 |
| L3: slot 0 takes an edit of any catalog | 1 |
| L4: a catalog is released though a group has not answered | 3 |
| L5: a mover does not bring the catalog | 0 |
| L6: the list does not wait | 0 |
| L8: nobody finishes a change | 6 |

At first it missed L5, because every group had slots of its own, and so heard of every change. One group now begins with none. The other rows were measured before that. A run at format level 12, which does not stage a catalog, is a standing test that it still catches old code.
