# Giving back any pop, and those of a dead forwarder

[At first](pops-in-an-outage.md) only a blocking pop was given back, and only by the process that spoke to its client. The rule is now that an item comes back if some process knows that its reply was never written. [The specification](../spec/giving_back.md) has the details.

## Who pushes

We wanted the group to do all of it from its retry records, so that the forwarder's errands could go. That fails in three places.

- A pop at a cluster address has no record. To give it one would log each item twice.
- A slow reader can lose its reply long after the forwarder has confirmed it. To confirm later would keep the items of every busy queue for that long.
- A cluster that has not finished its upgrade needs the errands anyway.

So the holder of a reply still pushes, and the group decides only where there may be several holders.

## A client that hangs up at once

The end of its input does not say whether it still reads. A reset after the whole reply proves nothing, since a client may read that and then reset. After only the first byte, it proves that no client has the item.
A client that has only stopped sending now waits for one acknowledgement. The rule of 150 ms stays for waits, because a load balancer acknowledges that byte for a client that has gone.

## A forwarder that has died

A leader that could not send a reply does not know whether the forwarder is alive, and has fetched it by another attempt. We tested each design with 30 workers that sent all kinds of pops to all kinds of address, and hung up at random.
Both followers were paused, and the proxy was killed before they went on. Each figure is the items lost in one run with three such kills. No item went to two clients in any run.

| Design | Pauses of 0.3 s | 1.2 s | 2.5 s |
|---|---|---|---|
| The first repeat or report leaves a claim, and the other gets nothing | 0 | 38 | 17 |
| The group counts repeats, and each report takes one off | 3 | 47 | 52 |
| A plain address that a batch has come round by reports too | 0 | 0 | 15 |

We guessed that the repeats which spoilt the first design were waiting at the leader. Most had come round by another node, which got the reply and could not pass it on. Our first runs also showed no gain at all, because the script woke the followers before the proxy had died.
The count stops at three, since each counted repeat needs a commit, and on slow disks none might get one in time. We did not trace the last 15. Earlier traces of such pauses had tokens with three repeats.

With ten pauses of nodes or the proxy and no kill, the same workers lost 24 items before this work, and none after.

## What no survivor knows

If the holder itself dies, the others cannot tell whether it had written the reply.

| Idea | Why it was not built |
|---|---|
| The forwarder claims the item from the group before it writes the reply | Each pop would take two commits, and the forwarder can still die after the second. |
| The group moves the items of replies that nobody confirms to a key for operators | A forwarder confirms 50 ms after it has delivered, so after a kill nearly all of those jobs would have run. A confirmation that is lost in a change of leader would add more. |
| A proxy that is stopped tells the leader on its way out | In the cut that causes the loss, that does not arrive either. It logs how to fetch the reply instead. |
| A leader writes its doubtful pops to its disk, and gives them back when it starts again | That saves only those for which it had answered `UNCERTAIN`, and adds a stored form. |

## Cost

Each pop now looks up two trails, and its reply to a forwarder is about 25 bytes longer. The first three repeats of a pop each wait for a commit.

These are `LPOP`s a second from one list, with 50 clients of `valkey-benchmark`. Three nodes and a proxy shared three cores of a busy machine, and the builds ran in turns. The noise is larger than any difference.

| | Before | After |
|---|---|---|
| Proxy | 23,800, 19,600, 18,000 | 21,300, 20,600, 24,400 |
| Proxy, 16 at a time | 201,000, 154,000, 162,000 | 156,000, 129,000, 204,000 |
| Cluster address | 19,700, 21,200, 26,800 | 26,900, 24,000, 30,900 |
| Cluster address, 16 at a time | 168,000, 239,000, 242,000 | 225,000, 204,000, 199,000 |

We did not measure pops from many keys, each of which logs a trail.
