# B3037: one node without its mount stopped the whole archive

A model that tested the archive took the mount from one node of three. That node went on leading, so no cut was sealed, and 30 s later none of 100 sales was in the archive.

**Cause.** Only a group's leader stored its pieces and bases, and only the leader of group 0 wrote manifests, each by its own way to the place.

**Fix.** Rule A13 of [the specification](../../spec/archive.md). A node whose own way has failed makes the same calls through another node. `tappet status` still names the node and its error. All three options were weighed by reasoning alone.

| Option | Verdict |
|---|---|
| The node gives up its leaderships. | The place would then steer the store. Each outage would move leaders as the nodes noticed it one by one, and one node that could write would get all the load. |
| Followers ship for a leader that is late. | It does nothing for bases or manifests. In an outage every replica would fill its spool with the same entries. |
| **Make the calls through another node.** | Chosen. One mechanism covers pieces, bases, manifests and pruning, and the store does not notice. |

Two things had to change with it. A node that lacked credentials did not parse the key, so its pieces would have gone through the other node unencrypted. And a call to a mount that hangs never returned, so it never counted as a failure. It is now given up at its deadline, and at most 16 such calls are left waiting.

**Cost.** A new message between nodes, at format level 13. Until `tappet upgrade finish`, the bug remains. A detour takes a connection and one more read of the label for each call. Nothing changes on the path of requests.

**Tests.** `archiving.TestOneNodeThatCanWriteKeepsTheArchiveGoing` and `archiver.TestAPlaceThatHangsFailsItsCallsAndHoldsOnlyAFew`.
